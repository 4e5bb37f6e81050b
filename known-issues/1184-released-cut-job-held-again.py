#!/usr/bin/env python3
"""`tess release TASK.JOB` lets one job of a held task run, here one that the grid had cut into pieces before the hold.

Right: with no fault, the job runs to its end and commits. CONTROL=1 holds the job, and not its task.
"""

from steps_lib import *


def case():
    with grid("--regions", 1, "--pilots", 2, "--slots", 2, "--lease", "3s", "--cache-size", "64MB") as g:
        a = g.admin
        pilots_up(g, 2)
        t = a.ok("submit", "--slices", 24, "--", "sh", "-c", "sleep 1.5; echo {slice}").text
        until(lambda: len(attempts(a, f"{t}.0")) >= 4, 40, "four pieces")
        time.sleep(3)
        show(a, "hold", f"{t}.0" if CONTROL else t)
        time.sleep(2)
        show(a, "release", f"{t}.0")
        state = lambda: a.ok("jobs", t, "--json").rows()[0]["state"]
        until(lambda: state() in ("committed", "held"), 60)
        print(a.ok("show", f"{t}.0").text)
        show(a, "why", f"{t}.0")
        return state() == "committed", f"on an idle grid with no fault, the released job is {state()}"


verdict(case)
