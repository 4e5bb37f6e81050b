#!/usr/bin/env python3
"""After a backup the key is rotated and the old one retired. The backup is restored, and then restored again.
Right: the retired key's token is refused, or `tess grid --check` fails "until you rotate and retire once more"
(replication.md). CONTROL=1 restores once. HOW=fresh restores a backup that was taken after the first restore."""

from operator_lib import *


def case():
    with grid("--regions", 1, "--pilots", 1, "--caches", 1) as g:
        a, bob, backup, members = g.admin, g.user("bob"), g.work / "grid.backup", g.role("matchmaker")
        a.ok("admin", "backup", backup)
        a.ok("admin", "key", "rotate")
        a.ok("admin", "token", "issue", "admin", "admin", "--save", a.config)
        assert until(lambda: a.once("admin", "key", "retire").code == 0, 60)
        time.sleep(5)
        assert bob.once("status").code
        for _ in range(1 if CONTROL else 2):
            for m in members:
                m.kill()
                m.wipe()
            a.config.unlink()
            m = members[0]
            a.ok(
                "admin", "restore", backup, "--dir", m.dir, "--name", m.name, "--address", m.address, "--save", a.config
            )
            for m in members:
                m.start()
            a.ok("grid")
            time.sleep(8)
            if os.environ.get("HOW") == "fresh":
                a.ok("admin", "backup", backup)
        passes, said = check(g, 15)
        if passes and bob.once("status").code == 0:
            raise Bug("a token of the retired key works, and the check says ok")
        return said


main(case)
