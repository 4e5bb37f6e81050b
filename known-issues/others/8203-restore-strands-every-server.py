#!/usr/bin/env python3
"""A grid whose key has been changed once before is backed up, has its key rotated again, and goes back to that backup.
Right: its servers come back by themselves, as they do after a grid's first rotation. CONTROL=1 leaves out the earlier change of key."""

from operator_lib import *


def rotate(g):
    g.admin.ok("admin", "key", "rotate")
    g.admin.ok("admin", "token", "issue", "admin", "admin", "--save", "admin.yaml")
    g.admin = Client("admin", g.work / "admin.yaml", g.record)


def case():
    with grid("--regions", 1, "--pilots", 1, "--caches", 1, "--lease", "3s") as g:
        os.chdir(g.work)
        g.admin.ok("submit", "--wait", "--", "true")
        if not CONTROL:
            rotate(g)
            require(until(lambda: g.admin.once("admin", "key", "retire").code == 0, 40), "set-up", "cannot retire")
        g.admin.ok("admin", "backup", "backup")
        rotate(g)
        time.sleep(5)

        first, *others = g.role("matchmaker")
        for n in first, *others:
            n.kill()
            n.wipe()
        where = ("--dir", first.dir, "--address", first.address, "--save", "restored.yaml")
        g.admin.ok("admin", "restore", "backup", *where, "--backup-only")
        g.admin = Client("admin", g.work / "restored.yaml", g.record)
        first.start()
        for n in others:
            g.admin.ok("admin", "token", "issue", "matchmaker", n.name, "--save", f"{n.name}.token")
            n.argv[n.argv.index("--join") + 1] = f"@{g.work}/{n.name}.token"
            n.start()
        ok, said = check(g, 45)
        if not ok:
            raise Bug(f"after 15 leases: {said}")
        return "the check passes"


main(case)
