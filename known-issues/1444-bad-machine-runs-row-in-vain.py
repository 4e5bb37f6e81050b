#!/usr/bin/env python3
"""Confirming a failure costs a job a move and "one step run in vain" (fix 708), not a run for each of its entries on a bad machine.

Two sites have one machine each, and every run on the second exits 1 after a second. A job reads four files of 100 entries with --entries, and entry 30 of each is bad.
Right: each such job commits within 45 s (sound machines need a few). It is a race, so up to six are tried. CONTROL=1 has no bad machine. Needs $TESS_SRC for a small ROOT file.
"""

from skip_lib import *


def case():
    with machines(2, bad=[] if CONTROL else [1]) as (g, sound):
        a = g.admin
        for name in "abcd":
            shutil.copy(
                Path(os.environ["TESS_SRC"], "internal/site/entries/testdata/zlib.root"),
                g.dir / "archive" / f"{name}.root",
            )
        a.ok("dataset", "add", "d", "*.root")
        for _ in range(6):
            t = a.ok(
                "submit",
                "--dataset",
                "d",
                "--files-per-job",
                4,
                "--entries",
                "Events",
                "--skip-failed",
                4,
                *MERGE,
                "--",
                "sh",
                "-c",
                sound.replace("sleep .3", "sleep 1")
                + ": {input}; sleep .1; [ {first} -le 30 -a {last} -gt 30 ] && exit 3; echo {first} {last} > o",
            ).text
            if results(g, t, "45s", most=6)[0] == 75:
                last = attempts(a, t + ".0")[-1]
                print(a.ok("why", t + ".0").text)
                return (
                    False,
                    f"after 45 s the job is not done; its last attempt is on {last['pilot']}, and the bad machine is {g.bad}",
                )
        return True, "each job ended in time"


verdict(case)
