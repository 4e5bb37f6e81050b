#!/usr/bin/env python3
"""A region with long jobs is cut off for six leases, and the leader rightly leaves them to it, though another region has idle slots.
Its relays are restarted, one after the other, just before the link returns.

Right is: every job goes on in its first attempt, since its pilot called a relay all the time and no other region took it.
CONTROL=1 leaves out the restarts. RELAYS=1 restarts only one of the two. LEASE=60 is the default lease, and takes seven minutes."""

from regions_lib import *

LEASE, JOBS = setting("LEASE", 4), 24


def main():
    with Grid(f"{LEASE:g}s", regions=2) as g:
        g.start(regions=2)
        for i in range(8):
            g.pilot(f"r0pilot{i}", "s0", JOBS // 8)
        task = g.submit("--count", JOBS, "--estimate", "6h", "--", "sleep", 21600)
        until(
            lambda: (
                g.counts(task).get("running") == JOBS
                and all(g.metrics(r).get("tess_relay_stock_jobs") == 0 for r in g.role("relay"))
            ),
            60,
            "the jobs run",
        )
        g.pilot("r1pilot", "s1", JOBS + 1)
        g.submit("--site", "s1", "--estimate", "12h", "--", "sleep", 43200)  # so the night is not over
        time.sleep(min(LEASE, 10))
        rules = g.cut("r0")
        note("cut")
        time.sleep(5.5 * LEASE + 3)
        assert all(len(g.attempts(task, j)) == 1 for j in range(JOBS)), "the leader moved a job during the cut"
        for relay in g.role("relay")[: 0 if CONTROL else int(setting("RELAYS", 2))]:
            relay.kill(15)
            relay.start()
            note("restarted", relay.name)
            until(lambda: g.metrics(relay), 30, "the relay serves")
        g.heal(rules)
        note("healed")
        time.sleep(min(LEASE, 25) + 8)
        again = [j for j in range(JOBS) if len(g.attempts(task, j)) > 1]
        g.story(task, (again or [0])[0])
        g.say("grid", "--check", lines=6)
        if again:
            return f"{len(again)} of {JOBS} jobs were stopped under living pilots and began again from nothing, just after their region came back"


isolate()
verdict(main)
