#!/usr/bin/env python3
"""One task's faults take no pilots from other users (CHANGELOG.md, docs/promises.md).

One user's task has --skip-failed, and one bad step in each job. Every machine is sound.
Right: no pilot is rested or named as spoiling jobs. CONTROL=1 has no bad step.
"""

from steps_lib import *


def case():
    with grid("--regions", 1, "--pilots", 3, "--slots", 1, "--lease", "20s", "--cache-size", "64MB") as g:
        first = g.user("first")
        t = first.ok(
            "submit",
            "--count",
            40,
            "--slices",
            2,
            "--skip-failed",
            "50%",
            "--output",
            "o",
            "--merge",
            "sh -c 'cat {parts} > {output}'",
            "--",
            "sh",
            "-c",
            f"sleep .05; [ {{slice}} != {9 if CONTROL else 1} ] && echo {{slice}} > o",
        ).text
        began, problems = time.monotonic(), set()
        while first.once("wait", t, "--timeout", "1s").code == 75 and time.monotonic() - began < 100:
            problems |= {s["problem"] for s in g.admin.ok("grid", "--json").rows()[0]["sites"] if s["problem"]}
        print(f"after {time.monotonic() - began:.0f} s")
        show(first, "status", t)
        print(problems)
        rests = re.findall(r"resting a pilot.*pilot=(\S+) seconds=(\d+)", logs_of(g, "matchmaker"))
        print(rests)
        return (
            not rests and not problems,
            f"sound pilots were rested {len(rests)} times, for {sum(int(s) for _, s in rests)} s in all",
        )


verdict(case)
