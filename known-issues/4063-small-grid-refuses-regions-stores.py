#!/usr/bin/env python3
"""One matchmaker; the central stores are down, and two in a region are up. Right: work goes on. CONTROL=1: none is down."""

from operator_lib import *


def case():
    with grid("--pilots", 1, "--caches", 1, "--lease", "3s", "--regions", 1, "--stores", 2) as g:
        g.settle()
        _only, *others = g.role("matchmaker")
        for n in others:
            g.admin.ok("admin", "node", "drain", n.name)
            assert until(lambda: g.admin.once("admin", "node", "remove", n.name).code == 0, 20)
            n.kill()
        g.admin.ok("submit", "--wait", "--", "true")
        for n in g.role("store"):
            if not n.region and not CONTROL:
                n.kill()
        time.sleep(6)
        if show(g.admin, "submit", "--estimate", "1s", "--", "true", timeout=36).code:
            raise Bug("with a leader and at least two stores up, the grid takes no work")
        return "the grid takes work"


main(case)
