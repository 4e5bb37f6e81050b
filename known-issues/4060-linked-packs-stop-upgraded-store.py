#!/usr/bin/env python3
"""A store of 0.7.0 ($TESS_07) has objects/packs as a link to another disk. Right: it starts after the upgrade. CONTROL=1: no link."""

from operator_lib import *


def case():
    path = os.environ["PATH"]
    os.environ["PATH"] = os.path.dirname(os.environ["TESS_07"]) + ":" + path
    with grid("--regions", 1, "--pilots", 1, "--caches", 1, "--slots", 4, "--lease", "3s") as g:
        s = g.role("store")[0]
        if not CONTROL:
            s.kill()
            (s.dir / "objects/packs").rename(g.work / "big")
            (s.dir / "objects/packs").symlink_to(g.work / "big")
            s.start()
        task = g.admin.ok("submit", "--count", 12, "--wait", "--", "echo", "hi").text
        assert check(g, 15)[0] and s.alive()
        for n in g.role("store"):
            upgrade(n)
        time.sleep(5)
        if not s.alive():
            raise Bug("the upgraded store exits: " + log_of(g, s).splitlines()[-1])
        g.admin.ok("get", task, g.work / "out")
        return "the upgraded stores serve"


main(case)
