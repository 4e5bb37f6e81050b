#!/usr/bin/env python3
"""A job gives the same result whether or not the grid cuts it into pieces (docs/jobs.md).

A program that stays up takes 3 s to start and 0.1 s for each of 32 steps, so about 6 s in all. It has --time 15s --hard-time.
Right: it commits on an idle grid of eight slots. CONTROL=1 has one slot, so the job is not cut.
"""

from steps_lib import *

PROGRAM = """sleep 3
while echo >"$TESS_ASK" && read -r job slice first last input <"$TESS_STEP"; do sleep .1; echo $slice > o; done"""


def case():
    with grid(
        "--regions", 1, "--pilots", 1, "--slots", 1 if CONTROL else 8, "--lease", "6s", "--cache-size", "64MB"
    ) as g:
        a = g.admin
        (g.work / "run.sh").write_text(PROGRAM)
        t = a.ok(
            "submit",
            "--slices",
            32,
            "--stay-up",
            "--time",
            "15s",
            "--hard-time",
            "--send",
            g.work / "run.sh",
            "--output",
            "o",
            "--merge",
            "sh -c 'sleep .1; cat {parts} > {output}'",
            "--",
            "sh",
            "run.sh",
            "{slice}",
        ).text
        began, r = time.monotonic(), a.once("wait", t, "--timeout", "60s")
        if r.code == 75:
            raise Broken("the job did not end")
        print(Counter(x["outcome"] for x in attempts(a, f"{t}.0")))
        return r.code == 0, f"after {time.monotonic() - began:.0f} s: " + (
            a.ok("jobs", t, "--json").rows()[0]["reason"] or "committed"
        )


verdict(case)
