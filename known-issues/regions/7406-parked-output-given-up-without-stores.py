#!/usr/bin/env python3
"""Four jobs finish in a cut and park their outputs. The region then reaches the matchmakers again, and the stores only twelve leases later. The grid has no other region.

Right is: each job commits the output that it made, since outputs wait for the stores for max_wait, and no pilot could store a new one either.
CONTROL=1 never cuts the region from the matchmakers, so that the pilots hold the outputs for just as long."""

from regions_lib import *

LEASE, JOBS = setting("LEASE", 3), 4


def main():
    with Grid(f"{LEASE:g}s") as g:
        g.start()
        for i in range(JOBS):
            g.pilot(f"r0pilot{i}", "s0", 1)
        task = g.submit("--count", JOBS, "--", "sh", "-c", "date +%s; sleep 5")
        until(lambda: g.counts(task).get("running") == JOBS, 60, "the jobs run")
        time.sleep(2)
        from_stores, down = g.split(g.region("r0"), g.role("store")), time.time()
        if CONTROL:
            time.sleep(10)
        else:
            from_leader = g.split(g.region("r0"), g.role("matchmaker"))
            g.each_relay("r0", "kept_reports", JOBS, 60 + 3 * LEASE)
            note("all outputs are parked")
            g.heal(from_leader)
        time.sleep(12 * LEASE)
        g.heal(from_stores)
        note("the stores are in reach")
        until(lambda: g.counts(task).get("committed") == JOBS, 60 + 5 * LEASE, "the task ends")
        again = [j for j in range(JOBS) if int(g.stdout(task, j)) > down]
        g.story(task, (again or [0])[0])
        if again:
            return f"{len(again)} of {JOBS} finished jobs were given up, and ran again from their start"


isolate()
verdict(main)
