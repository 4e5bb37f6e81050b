#!/usr/bin/env python3
"""The matchmaker's disk is lost in a power cut, which restarts the stores. After the restore a user repeats her task, of 50,000 jobs with seeds.
Right: it is accepted, as before the restore. CONTROL=1 leaves the stores running."""

import subprocess
import time

from history_lib import CONTROL, NetGrid, isolate, verdict


def main():
    isolate()
    with NetGrid() as g:
        m0 = g.init()
        g.rest(pilots=0)
        time.sleep(5)
        ann, stores = g.user("ann"), g.role("store")
        task = ("submit", "--count", "50000", "--", "echo", "{seed}")
        ann.ok("cancel", ann.ok(*task).text)
        g.admin.ok("admin", "backup", g.work / "backup")
        m0.kill()
        m0.wipe()
        if not CONTROL:
            for store in stores:
                store.kill()
                store.start()
        restore = ["tess", "admin", "restore", g.work / "backup", "--dir", m0.dir, "--name", m0.name]
        subprocess.run([*restore, "--address", m0.address], check=True)
        m0.start()
        ann.ok("submit", "--", "true")
        time.sleep(3)
        if (reply := ann.once(*task, timeout=60)).code:
            return f"the same task now gives {reply.code}: {reply.err[-300:]}"


verdict(main)
