#!/usr/bin/env python3
"""Just after a cut begins, a slot comes free in the leader's eyes, since a user cancels a job. The leader binds a stocked job to it, and that binding never arrives.
A relay later hands out the same job, which has run for eight leases when the link returns. The grid has no other region.

Right is: the job goes on in the only attempt that ever ran. CONTROL=1 leaves out the cancellation."""

from regions_lib import *

LEASE = setting("LEASE", 3)


def main():
    with Grid(f"{LEASE:g}s") as g:
        g.start()
        g.pilot("r0pilot", "s0", 1)
        other = g.user("bob")
        first = other.ok("submit", "--", "sleep", 3 * LEASE + 2).text
        until(lambda: g.counts(first).get("running") == 1, 60, "the first job runs")
        task = g.submit("--estimate", "30m", "--", "sh", "-c", f"date +%s; sleep {8 * LEASE + 15:g}")
        g.each_relay("r0", "stock_jobs", 1)
        rules = g.cut("r0")
        note("cut")
        if not CONTROL:
            other.ok("cancel", first)
        until(lambda: g.handouts("r0"), 60 + 4 * LEASE, "a relay starts the job")
        note("handed out")
        time.sleep(8 * LEASE)
        g.heal(rules)
        healed = time.time()
        note("healed")
        until(
            lambda: g.counts(task).get("committed") or any(a.get("outcome") == "stopped" for a in g.attempts(task, 0)),
            60 + 10 * LEASE,
            "the job ends or is stopped",
        )
        time.sleep(3)
        g.story(task)
        if not g.counts(task).get("committed") or int(g.stdout(task)) >= int(healed):
            return "the attempt that had run for eight leases was stopped for one that had never begun, and the job started again from nothing"


isolate()
verdict(main)
