#!/usr/bin/env python3
"""One matchmaker of three has been upgraded from 0.5.0, and leads. Something else takes 93% of its disk.
Right: it hands over, and submissions go on. CONTROL=1 upgrades all three. Needs root, and TESS_05, a build of 0.5.0."""

import os
import subprocess
import time

from history_lib import CONTROL, NetGrid, isolate, until, verdict


def main():
    path = os.environ["PATH"]
    old = f"{os.path.dirname(os.environ['TESS_05'])}:{path}"
    os.environ["PATH"] = old
    with NetGrid(small_disks=True) as g:
        g.init(), g.grow(3), g.rest(stores=2), g.settle()
        members = g.role("matchmaker")
        low = members[0]

        def restart(m):
            m.kill(15)
            os.environ["PATH"] = path if CONTROL or m is low else old
            m.start()
            os.environ["PATH"] = path
            g.settle()

        for m in members if CONTROL else [low]:
            restart(m)
        while (leader := until(g.leader, 30, "a leader")) is not low:
            restart(leader)
        disk = os.statvfs(low.disk)
        junk = (disk.f_bavail - disk.f_blocks * 7 // 100) * disk.f_bsize
        subprocess.run(["fallocate", "-l", str(junk), low.disk / "junk"], check=True)
        time.sleep(10)
        if (reply := g.admin.once("submit", "--", "true", timeout=120)).code:
            return f"{g.leader().name} still leads, and nobody can submit: {reply.err[-300:]}"


isolate()
verdict(main)
