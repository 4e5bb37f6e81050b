#!/usr/bin/env python3
"""Release 0.9.0 ($TESS_OLD) delivers a task to an XRootD server through store-1, and removes it. After the upgrade the server's disk is not mounted and store-1 is down
when a task is delivered with --drop-copies. Right: it waits. CONTROL=1 removes the first task after the upgrade. Needs root and xrootd."""

import operator_lib
from known_lib import *


def main():
    only_loopback()
    with operator_lib.old_grid("--regions", 1, "--pilots", 1, "--slots", 2, "--lease", "3s") as g:
        a, point, store = g.admin, g.work / "root/out", g.role("store")[0]
        layout = a.ok("admin", "layout").text

        def empty_folder():
            point.mkdir(parents=True)
            shutil.chown(point, "nobody")

        def place(more):
            text = f'destinations:\n  - {{name: eos, url: "http://localhost:1094/out", durable: true{more}}}\n'
            (g.work / "grid.yaml").write_text(f"{layout}\n{text}")
            a.ok("admin", "apply", g.work / "grid.yaml")

        def deliver(folder, *more):
            task = a.ok("submit", "--deliver", f"eos:{folder}", *more, "--", "sh", "-c", "echo >out").text
            return task, show(a, "wait", task, "--timeout", "20s").code

        empty_folder()
        with xrootd(g.work, "door", 1094, g.work / "root", more=["all.export /out r/w"]):
            place(f", stores: [{store.name}]")  # only so that it is known which store has been there
            task, code = deliver("early")
            code and broken("the early delivery")
            CONTROL or a.ok("rm", task)
            for node in g.nodes:
                operator_lib.upgrade(node)
            g.settle()
            time.sleep(8)
            CONTROL and a.ok("rm", task)
            place("")
            point.rename(g.work / "disk")  # what umount leaves
            empty_folder()
            store.kill()
            if not deliver("late", "--drop-copies")[1]:
                failed("the task's only copies lie under the mount point")
            passed("the delivery waits")


case(main)
