#!/usr/bin/env python3
"""One region has one idle steady slot, and another eight idle reclaimable ones. Six jobs are submitted, with an --estimate of 20 minutes.
Right: one takes the steady slot, and the others the reclaimable ones, within a lease.
CONTROL=1 makes the single slot reclaimable too. LEASE names another lease, and WAIT the patience."""

from hand_lib import *

LEASE, WAIT = int(os.environ.get("LEASE", 60)), int(os.environ.get("WAIT", 70))


def case():
    with Hand(NEW, 1, f"{LEASE}s", regions=("eu", "us"), caches=1, relays=1, pilots=0) as g:
        for name, region, slots, reclaimable in (
            ("spot", "eu", 8, "true"),
            ("steady", "us", 1, "true" if CONTROL else "false"),
        ):
            d = g.work / "nodes" / name
            words = [
                "pilot",
                "--dir",
                d,
                "--join",
                f"@{g.work}/{region}-site.token",
                "--name",
                name,
                "--slots",
                slots,
                "--idle-exit",
                0,
            ]
            g.run(Node(name, "pilot", region, 0, "", d, [g.tess, *map(str, words), f"--reclaimable={reclaimable}"]))
        time.sleep(5)
        task, began = (
            g.ok("submit", "--memory", "100MB", "--estimate", "20m", "--count", 6, "--", "sleep", 3000).text,
            time.monotonic(),
        )
        running = lambda: g.ok("status", task, "--json").rows()[0]["running"]
        if not until(lambda: running() == 6, WAIT, 1):
            raise Bug(f"{running()} of 6 run after {WAIT} s; why: {g.ok('why', task + '.5').text}")
        return f"all ran after {time.monotonic() - began:.0f} s"


main(case)
