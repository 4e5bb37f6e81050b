#!/usr/bin/env python3
"""After a backup the key is rotated and the old one retired. The backup is restored while the other servers run on.
Right: a token of the retired key stays refused. CONTROL=1 takes the backup between the rotation and the retirement."""

from known_lib import *


def main():
    with small() as g:
        a, bob, backup = g.admin, g.user("bob"), g.work / "grid.backup"
        CONTROL or a.ok("admin", "backup", backup)
        a.ok("admin", "key", "rotate")
        a.ok("admin", "token", "issue", "admin", "admin", "--save", a.config)
        CONTROL and a.ok("admin", "backup", backup)
        until(lambda: a.once("admin", "key", "retire").code == 0, 60, "the old key is retired")
        time.sleep(5)
        members = g.role("matchmaker")
        for m in members:
            m.kill()
            m.wipe()
        first = members[0]
        a.config.unlink()
        a.ok(
            "admin",
            "restore",
            backup,
            "--dir",
            first.dir,
            "--name",
            first.name,
            "--address",
            first.address,
            "--save",
            a.config,
        )
        first.start()
        a.ok("grid")
        time.sleep(10)
        failed("a token of the retired key works again") if bob.once("status").code == 0 else passed("it stays refused")


case(main)
