#!/usr/bin/env python3
"""One store of a grid with one matchmaker is gone. After a power cut the operator declares it lost, and is told that nobody waits for it any more.
Right: after the next power cut the grid goes on by itself. CONTROL=1 restarts only the matchmaker the second time."""

import time

from history_lib import CONTROL, NetGrid, isolate, verdict


def main():
    isolate()
    with NetGrid() as g:
        m0 = g.init()
        g.rest(pilots=0)
        time.sleep(5)
        ann, (gone, *others) = g.user("ann"), g.role("store")

        def reboot(hosts):
            for host in hosts:
                host.kill()
            for host in hosts:
                host.start()
            time.sleep(5)

        gone.kill()
        reboot([m0, *others])
        print(g.admin.ok("admin", "quorum", "lost", gone.name))
        ann.ok("submit", "--", "true")
        time.sleep(2)
        reboot([m0] if CONTROL else [m0, *others])
        if (reply := ann.once("submit", "--", "true", timeout=90)).code:
            return f"a submission gives {reply.code}: {reply.err[-400:]}"


verdict(main)
