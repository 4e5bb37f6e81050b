#!/usr/bin/env python3
"""A task was delivered to an XRootD server by store-1, and removed. All stores may use the server now. Its disk is not mounted and store-1 is down, as after
a power cut at their site, when a task is delivered with --drop-copies. Right: it waits, and can be fetched later. CONTROL=1 leaves store-1 up. Needs root and xrootd."""

from known_lib import *


def main():
    only_loopback()
    with small() as g:
        a, point, disk, store = g.admin, g.work / "root/out", g.work / "disk", g.role("store")[0]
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
            a.ok("rm", task)
            place("")
            point.rename(disk)  # what umount leaves
            empty_folder()
            CONTROL or store.kill()
            task, code = deliver("late", "--drop-copies")
            CONTROL or store.start()
            time.sleep(10)  # the stores drop their copies
            point.rename(g.work / "under-the-mount")  # and mount hides
            disk.rename(point)
            show(a, "wait", task, "--timeout", "30s")
            time.sleep(5)
            if show(a, "get", task, g.work / "got", timeout=30).code:
                failed(f"with the disk away `wait` exited {code}, and now the task's only copies lie under the mount")
            passed("the task can be fetched")


case(main)
