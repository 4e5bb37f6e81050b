#!/usr/bin/env python3
"""On a grid of two regions, Ann has a large task of narrow jobs for each site. She then submits jobs of four cores with --priority 10.
Bob runs six short jobs, which break up the machines once.

Right: the wide jobs go first (Q18), so they have at least a quarter of the core-seconds. With CONTROL=1 the narrow jobs name no site."""

from known_lib import *


def begun(client, *tasks):
    return sum(s.get("running", 0) + s.get("committed", 0) for s in client.ok("status", *tasks, "--json").rows())


def main():
    with small(regions=2, slots=4) as g:
        ann, bob = g.user("ann"), g.user("bob")
        job = ["--memory", "64MiB", "--disk", "10MB", "--", "sh", "-c", "sleep 2.$(($$ % 10))"]
        sites = [[] if CONTROL else ["--site", s] for s in ("r0-s0", "r1-s0")]
        low = [ann.ok("submit", *site, "--count", 3000, *job).text for site in sites]
        until(lambda: begun(ann, *low) > 24, 90, "the narrow jobs run")
        high = ann.ok("submit", "--priority", 10, "--cores", 4, "--count", 200, *job).text
        until(lambda: begun(ann, high) >= 6, 60, "the first wide jobs, which are scouts, run")
        for site in ("r0-s0", "r1-s0"):
            bob.ok("submit", "--site", site, "--count", 3, *job)
        time.sleep(15)
        before = begun(ann, *low), begun(ann, high)
        time.sleep(float(os.environ.get("WATCH", "35")))
        a, b = begun(ann, *low) - before[0], begun(ann, high) - before[1]
        print(ann.once("why", high).text)
        said = f"{before[1]} wide jobs had started by 15 s after Bob came, and then {b}, beside {a} narrow ones of lower priority"
        (broken if a + 4 * b < 20 else passed if 4 * b >= (a + 4 * b) / 4 else failed)(said)


case(main)
