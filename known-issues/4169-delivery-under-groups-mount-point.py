#!/usr/bin/env python3
"""A group's folder in a destination is a disk of its own, which has taken deliveries, and is then unmounted for a while.
Right: the next delivery waits for it, and its outputs can be fetched afterwards. CONTROL=1 leaves it mounted."""

from remote_lib import *


def case():
    with small_grid("--cache-size", "64MB", lease="6s") as g:
        real, point, ann = disk(g, "lustre"), disk(g, "results/group/all"), g.user("ann")

        def deliver(folder):
            task = ann.ok(
                "submit", "--deliver", f"d:/group/all/{folder}", "--drop-copies", "--", "sh", "-c", "echo 1 >skim"
            ).text
            return task, show(ann, "wait", task, "--timeout", "20s").code

        subprocess.run(["mount", "--bind", real, point], check=True)
        try:
            destinations(g, dict(name="d", url=str(g.work / "results"), durable=True))
            assert deliver("before")[1] == 0
            if not CONTROL:
                subprocess.run(["umount", point], check=True)
            task, code = deliver("after")
            time.sleep(8)
            if not CONTROL:
                subprocess.run(["mount", "--bind", real, point], check=True)
            time.sleep(20)
            got = show(ann, "get", task, g.work / "got")
        finally:
            subprocess.run(["umount", "-l", point])
        if code == 0 and got.code:
            failed(f"wait exited 0, and get fails: {got.err[-200:]}")
        passed("the outputs are at the destination")


private()
main(case)
