#!/usr/bin/env python3
"""Ann queues 4,800 jobs with an environment of 240 KB on a region of 100 simulated pilots. Bob then queues 20 plain jobs. The region is cut off, and all its jobs finish.

Right is, by Q15: Bob's small task is among what the relay starts, so some of its jobs commit from handouts.
CONTROL=1 gives Ann a small environment. It takes 3 GB. Run it from the repository's root, or set CROWD to a build of testdata/crowd.go."""

from regions_lib import *

LEASE = 10


def main():
    with Grid(f"{LEASE}s") as g:
        g.start(twins=1)
        crowd, ann, bob = Crowd(g, "-length", 20_000), g.user("ann"), g.user("bob")
        env = [word for i in range(4) for word in ("--env", f"LIST{i}=" + "x" * (10 if CONTROL else 60_000))]
        ann.ok("submit", "--count", 100, "--estimate", "20s", "--", "analyse")
        crowd.tell("add", 100)
        until(lambda: crowd.totals["computing"] >= 100, 60, "the pilots are busy")
        ann.ok("submit", "--count", 4800, "--estimate", "20s", *env, "--", "analyse")
        tickets, last = lambda: g.metrics(g.role("relay")[0]).get("tess_relay_stock_jobs", 0), 0
        while time.sleep(LEASE) or not last or tickets() > last:
            note("Ann's tickets:", last := tickets())
        task = bob.ok("submit", "--count", 20, "--estimate", "20s", "--", "analyse").text
        time.sleep(2.5 * LEASE)
        note("tickets:", g.metrics(g.role("relay")[0]).get("tess_relay_stock_jobs"))
        rules = g.split(g.role("relay"), g.role("matchmaker"))
        time.sleep(1.5 * LEASE)
        for _ in range(2):
            crowd.tell("finish", 1)
            time.sleep(5)
        g.heal(rules)
        time.sleep(1.5 * LEASE)
        handed = sum(any(a["id"].get("handout") for a in g.attempts(task, j)) for j in range(20))
        note(f"the relay started {crowd.totals['handouts']:.0f} jobs, {handed} of them Bob's")
        assert crowd.totals["handouts"] >= 100
        if not handed:
            return "none of Bob's jobs had a ticket, since Ann's had taken all the relay's room"


isolate()
verdict(main)
