#!/usr/bin/env python3
"""Soon after a restore, a backup is taken and a script adds 50 versions of a dataset. 35 s after the first restore that backup is restored.
Right (queue.md): the next version has a number that was never used. CONTROL=1 leaves out the first restore."""

from hand_lib import *


def case():
    with Hand(NEW, 1, "2s", caches=1, relays=1, stores=2) as g:
        m, used = g.role("matchmaker")[0], {}

        def back(backup):
            m.kill(), m.wipe()
            g.ok("admin", "restore", backup, "--dir", m.dir, "--address", m.address)
            m.start()
            g.ok("grid")

        def add(name):
            (g.archive / name).write_text(name)
            return g.ok("dataset", "add", "a", name).text.split()[0]

        time.sleep(2)
        add("first"), g.ok("admin", "backup", "b0")
        CONTROL or back("b0")
        began = time.monotonic()
        g.ok("admin", "backup", "b1")
        for i in range(50):
            used[add(f"f{i}")] = f"f{i}"
        time.sleep(max(0, began + 35 - time.monotonic()))
        back("b1")
        if (version := add("other")) in used:
            raise Bug(f"{version} was the version with {used[version]}, and is now the one with `other`")
        return f"{version} follows {max(used)}"


main(case)
