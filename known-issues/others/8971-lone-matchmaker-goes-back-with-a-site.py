#!/usr/bin/env python3
"""A restore has missed a store's log (6411). That store's site, with the sole matchmaker and another store, has a snapshot taken.

The operator clears the store while the other site's is paused. The site confirms Ann's task by itself, and goes back.
Right: Bob does not get her number. CONTROL=1 leaves the site's other store as it was."""

import shutil
import signal
import subprocess
import time

from history_lib import CONTROL, NetGrid, isolate, until, verdict


def submit(user, name):
    spec = {"name": name, "count": 1, "program": {"command": ["true"]}}
    status, answer = user.post("Tasks/Submit", {"key": name, "spec": spec}, 0, 2)
    return status == 200 and answer["task"]


def main():
    isolate()
    with NetGrid() as g:
        m0 = g.init()
        gone, twin, far = [g.server("store", f"store{i}", ("--site", f"c{i}")) for i in range(3)]
        ann, bob = g.user("ann"), g.user("bob")
        time.sleep(5)
        ann.ok("submit", "--", "true")
        g.admin.ok("admin", "backup", g.work / "backup")
        twin.kill()
        far.kill()
        unknown = g.server("store", "store3", ("--site", "c1"))
        time.sleep(3)
        for store in twin, far:
            until(lambda s=store: g.admin.once("admin", "quorum", "lost", s.name).code == 0, 20, "it is declared lost")
        ann.ok("submit", "--", "true")
        for host in m0, unknown, gone:
            host.kill()
        m0.wipe()
        twin.start()
        far.start()
        where = ["--dir", m0.dir, "--name", m0.name, "--address", m0.address]
        subprocess.run(["tess", "admin", "restore", g.work / "backup", "--without", gone.name, *where], check=True)
        m0.start()
        ann.ok("submit", "--", "true")
        until(lambda: g.admin.once("admin", "node", "remove", gone.name).code == 0, 40, "the lost store is removed", 1)
        unknown.start()
        time.sleep(4)
        ann.ok("submit", "--", "true")
        time.sleep(2)
        old = [m0, unknown] if CONTROL else [m0, unknown, twin]
        for host in old:
            host.copy_disk(g.work / f"image-{host.name}")
        unknown.kill()
        shutil.rmtree(unknown.dir / "tail")
        (unknown.dir / "history").unlink(missing_ok=True)
        far.signal(signal.SIGSTOP)
        unknown.start()
        task = until(lambda: submit(ann, "thesis"), 20, "the site confirms by itself", 1)
        for host in m0, unknown, twin, far:
            host.kill()
        for host in old:
            host.put_disk(g.work / f"image-{host.name}")
        for host in unknown, twin, far, m0:
            host.start()
        other, deadline = None, time.monotonic() + 12
        while time.monotonic() < deadline and not (other := submit(bob, "bobs")):
            time.sleep(2)
        if other == task:
            return f"Ann's task was {task}, and Bob's is {other}"


verdict(main)
