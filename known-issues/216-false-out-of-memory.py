#!/usr/bin/env python3
"""--memory counts what all the job's processes hold (docs/jobs.md), so a job that stays under it is not killed.

A Python program holds 200 MB of its 250, and runs `true` over and over with subprocess, for 45 s.
Its pilot has one core, as on a machine whose cores are all busy.
Right: it commits at its first attempt. CONTROL=1 sleeps instead of running `true`.
"""

from steps_lib import *

PROGRAM = f"""
import os, subprocess, time
held, end = b"x" * 200_000_000, time.monotonic() + (45 if os.environ['TESS_ATTEMPT'] == '1' else 0)
while time.monotonic() < end:
    {"time.sleep(.01)" if CONTROL else 'subprocess.run(["true"])'}
"""


def case():
    with grid("--regions", 1, "--pilots", 1, "--slots", 1, "--lease", "6s", "--cache-size", "64MB") as g:
        a, (pilot,) = g.admin, g.role("pilot")
        pilot.argv = ["taskset", "-c", str(random.choice(sorted(os.sched_getaffinity(0)))), *pilot.argv]
        relaunch(pilot)
        time.sleep(1)
        pilots_up(g, 1)
        t = a.ok("submit", "--memory", "250MB", "--", "python3", "-c", PROGRAM).text
        a.ok("wait", t, "--timeout", "90s")
        ends = [
            f"{x['outcome']} after {x['usage']['wall_s']:.1f} s, with a peak of {x['usage']['peak_memory_bytes'] / 1e6:.0f} MB"
            for x in attempts(a, f"{t}.0")
        ]
        return len(ends) == 1, "; ".join(ends)


verdict(case)
