#!/usr/bin/env python3
"""Right: an --auto-save job waits ten leases for a machine of its class if the grid has none left, under a new leader too.

The job stores an image every 3 s on a reclaimable machine, and the grid has a steady one of another class. After 20 s the first is reclaimed, the matchmakers
are restarted, and two leases later a machine like the first joins. With CONTROL=1 they are not restarted. Needs root.
"""

from saving_lib import *


def body():
    with Grid(lease="2s") as g:
        desk = Desk()
        first = g.pilot(before=on_host("spot"))
        task = g.ok("submit", "--estimate", "10m", "--auto-save", "--save-every", "3s", "--", *desk.command(600))
        until(lambda: desk.reached() > 10, 60, "the job has run for 10 s")
        g.pilot("--reclaimable=false", before=on_host("steady") + another_class(g))
        until(lambda: desk.reached() > 20, 60, "the job has run for 20 s")
        first.reclaim()
        for node in [] if CONTROL else g.role("matchmaker"):
            g.signal(node, signal.SIGKILL)
            time.sleep(0.3)
            g.start(node)
        time.sleep(4)
        g.pilot(before=on_host("spare"))
        time.sleep(4)
        print(g.ok("why", f"{task}.0"))
        desk.ticks.clear()
        until(lambda: len(desk.ticks) > 4, 60, "the job runs again")
        print(g.ok("show", f"{task}.0").split("\nJob ")[-1])
        if desk.reached() < 14:
            failed(f"the job gave up an image of 20 s after about one lease, and is at {desk.reached()} s")
        passed(f"the job is at {desk.reached()} s")


case(body)
