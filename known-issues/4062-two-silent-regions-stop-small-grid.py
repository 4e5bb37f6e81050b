#!/usr/bin/env python3
"""One matchmaker restarts while the single stores of two regions are silent. Right: work goes on. CONTROL=1: no restart."""

from operator_lib import *


def case():
    with grid("--pilots", 1, "--caches", 1, "--lease", "3s", "--regions", 2, "--stores", 1) as g:
        g.settle()
        only, *others = g.role("matchmaker")
        for n in others:
            g.admin.ok("admin", "node", "drain", n.name)
            assert until(lambda: g.admin.once("admin", "node", "remove", n.name).code == 0, 20)
            n.kill()
        g.admin.ok("submit", "--wait", "--", "true")
        for n in g.role("store"):
            if n.region:
                n.kill()
        if not CONTROL:
            stop(only)
            only.start()
        time.sleep(6)
        if show(g.admin, "submit", "--estimate", "1s", "--", "true", timeout=36).code:
            raise Bug("with a leader and at least two stores up, the grid takes no work")
        return "the grid takes work"


main(case)
