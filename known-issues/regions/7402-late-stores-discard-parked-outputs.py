#!/usr/bin/env python3
"""The centre loses its power. Four running jobs finish, park their outputs, and their pilots are reclaimed. The matchmakers come back four leases before the stores.

Right is: each job commits the output that it parked, and none runs again. Both relays have its report all the time.
CONTROL=1 brings the stores back with the matchmakers. LEASE=60 is the default lease, and takes eight minutes."""

from regions_lib import *

LEASE, JOBS = setting("LEASE", 4), 4


def main():
    with Grid(f"{LEASE:g}s") as g:
        g.start()
        busy = [g.pilot(f"r0pilot{i}", "s0", 1) for i in range(JOBS)]
        task = g.submit("--count", JOBS, "--", "sh", "-c", "date +%s; sleep 8")
        until(lambda: g.counts(task).get("running") == JOBS, 60, "the jobs run")
        g.pilot("r0idle", "s0", JOBS)
        time.sleep(3)
        for h in g.role("matchmaker") + g.role("store"):
            h.kill()
        down = time.time()
        note("the centre is down")
        g.each_relay("r0", "kept_reports", JOBS, 60 + 3 * LEASE)
        note("all outputs are parked")
        for h in busy:
            h.kill(15)
        for h in g.role("matchmaker"):
            h.start()
        time.sleep(0 if CONTROL else 4 * LEASE)
        for h in g.role("store"):
            h.start()
        note("the stores are back")
        until(lambda: g.counts(task).get("committed") == JOBS, 60 + 5 * LEASE, "the task ends")
        again = [j for j in range(JOBS) if int(g.stdout(task, j)) > down]
        g.story(task, (again or [0])[0])
        if again:
            return f"{len(again)} of {JOBS} finished jobs were given up, and ran again from their start"


isolate()
verdict(main)
