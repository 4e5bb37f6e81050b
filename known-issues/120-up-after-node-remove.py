#!/usr/bin/env python3
"""On a grid of `tess up`, a store is drained and removed as operating.md says. Then `tess down` and `tess up`.
Right: the same folder brings back the queue and the outputs. CONTROL=1 leaves out the removal."""

from operator_lib import *


def case():
    with grid("--regions", 1, "--pilots", 1, "--lease", "3s", "--caches", 1) as g:
        a = g.admin
        task = a.ok("submit", "--count", 4, "--wait", "--", "echo", "hi").text
        if not CONTROL:
            a.ok("admin", "node", "drain", "store-2")
            assert check(g)[0]
            a.ok("admin", "node", "remove", "store-2")
        try:
            a.ok("down", "--dir", g.dir)
            for _ in range(2):
                up = show(a, "up", "--dir", g.dir, "--detach")
                if up.code == 0:
                    a.ok("get", task, g.work / "out")
                    return "the grid came back with its outputs"
            raise Bug(f"`tess up` exits {up.code} each time, and stops the whole grid: {up.err.splitlines()[-1]}")
        finally:
            a.once("down", "--dir", g.dir)


main(case)
