#!/usr/bin/env python3
"""Right: merges that wait for a large task which has failed do not hold up other users' commands.

A task of 2 million jobs, the size of one night, fails, while MERGES merges with --skip-failed 1% wait for it. (Its jobs fit no machine,
and max_wait is short, only so that it fails quickly.) Another user submits all the while. With CONTROL=1 the merges have --skip-failed 20000.
"""

from design_lib import *

JOBS, MERGES = int(os.environ.get("JOBS", 2_000_000)), int(os.environ.get("MERGES", 20))


def body():
    with Grid("--regions", 1, "--pilots", 1, "--slots", 2) as g:
        alice, bob = g.user("alice"), g.user("bob")
        task = g.ok("submit", "--count", JOBS, "--cores", 64, "--output", "h*.txt", "--", "true", config=alice)
        [
            g.ok(
                "merge",
                task,
                "--output",
                f"h{i}.txt",
                "--skip-failed",
                20000 if CONTROL else "1%",
                "--",
                "cat",
                "{parts}",
                "{output}",
                config=alice,
            )
            for i in range(MERGES)
        ]
        g.settings(max_wait="20s")
        worst, end, failed_at = 0, time.monotonic() + 200, None
        while time.monotonic() < end:
            began = time.monotonic()
            r = g.once("submit", "--count", 1, "--", "true", config=bob, timeout=150)
            took = time.monotonic() - began
            if (worst := max(worst, took)) and took > 1:
                print(
                    f"bob's submission took {took:.1f} s, and exited {r.returncode} {r.stderr.strip()[:150]}",
                    flush=True,
                )
            if not failed_at and g.status(task)["state"] == "failed":
                failed_at, end = time.monotonic(), time.monotonic() + 60
            if worst > 5 and failed_at:
                break
            time.sleep(0.5)
        if not failed_at:
            broke("the large task did not fail")
        if worst > 5:
            bug(f"another user's submission waited {worst:.0f} s while the matchmakers applied one sweep")
        right(f"the slowest submission took {worst:.1f} s")


case(body)
