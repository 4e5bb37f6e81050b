#!/usr/bin/env python3
"""On a grid of two regions, Ann has a large task for each region's site.

Right: Bob, who came later with jobs that can run anywhere and has used nothing, gets at least a quarter of the starts (Q17). CONTROL=1 names no site."""

from known_lib import *


def begun(client, *tasks):
    return sum(s.get("running", 0) + s.get("committed", 0) for s in client.ok("status", *tasks, "--json").rows())


def main():
    with small(regions=2, slots=6) as g:
        ann, bob = g.user("ann"), g.user("bob")
        job = ["--count", 3000, "--memory", "64MiB", "--disk", "10MB", "--", "sleep", 2]
        hers = [ann.ok("submit", *([] if CONTROL else ["--site", s]), *job).text for s in ("r0-s0", "r1-s0")]
        until(lambda: begun(ann, *hers) > 40, 90, "Ann's jobs run")
        his = bob.ok("submit", "--count", 3000, "--memory", "64MiB", "--disk", "10MB", "--", "sleep", 2).text
        time.sleep(10)
        before = begun(ann, *hers), begun(bob, his)
        time.sleep(30)
        a, b = begun(ann, *hers) - before[0], begun(bob, his) - before[1]
        said = f"in 30 s Ann started {a} jobs, and Bob {b}"
        (broken if a + b < 30 else passed if b >= (a + b) / 4 else failed)(said)


case(main)
