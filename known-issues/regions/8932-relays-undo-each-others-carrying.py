#!/usr/bin/env python3
"""A region has parked outputs that take 30 s on its link. Its two relays lose the matchmakers in turn, for 0.7 leases each, and both still reach the stores.

Right is: the outputs commit within 75 s. CONTROL=1 cuts neither."""

from regions_lib import *

LEASE, JOBS = 8, 8


def main():
    with Grid(f"{LEASE}s") as g:
        g.start()
        for i in range(4):
            g.pilot(f"r0pilot{i}", "s0", JOBS // 4)
        link = Link(400e3, 0.02, queue=0.3)
        link.between(g.region("r0"), [h for h in g.hosts if h not in g.region("r0")])
        task = g.submit("--count", JOBS, "--output", "o", "--", "sh", "-c", "sleep 8; head -c 1500000 /dev/urandom > o")
        until(lambda: g.counts(task).get("running") == JOBS, 60, "the jobs run")
        time.sleep(2)
        cut = g.cut("r0")
        g.each_relay("r0", "kept_reports", JOBS)
        g.heal(cut)
        began, turn = time.monotonic(), 0
        while (committed := g.counts(task).get("committed", 0)) < JOBS:
            if time.monotonic() > began + 75:
                return f"only {committed} of {JOBS} outputs have committed after 75 s"
            time.sleep(1)
            if not CONTROL:
                cut = g.split([g.role("relay")[turn % 2]], g.role("matchmaker"))
                time.sleep(0.7 * LEASE)
                g.heal(cut)
            turn += 1
        note("all have committed after", round(time.monotonic() - began), "s")
    return None


isolate()
verdict(main)
