#!/usr/bin/env python3
"""Under release 0.9.0 ($TESS_OLD) a user clears a task's folder and delivers another there. After the upgrade the storage dies, and the destination is moved.
Right: the second task is delivered again. CONTROL=1 delivers it after the upgrade."""

import operator_lib
from known_lib import *


def main():
    with operator_lib.old_grid("--regions", 1, "--pilots", 1, "--slots", 2, "--lease", "3s") as g:
        a, old = g.admin, g.work / "old"
        layout = a.ok("admin", "layout").text

        def place(url):
            url.mkdir()
            (g.work / "grid.yaml").write_text(f"{layout}\ndestinations:\n  - {{name: out, url: {url}}}\n")
            a.ok("admin", "apply", g.work / "grid.yaml")

        def deliver():
            task, code, _ = run(a, "--deliver", "out:skim", "--", "sh", "-c", "echo >o")
            return broken("a delivery") if code else task

        place(old)
        deliver()
        shutil.rmtree(old / "skim")
        task = None if CONTROL else deliver()
        for node in g.nodes:
            operator_lib.upgrade(node)
        g.settle()
        time.sleep(8)
        task = task or deliver()
        shutil.rmtree(old)
        place(g.work / "new")
        if (waited := show(a, "wait", task, "--timeout", "20s")).code:
            failed(f"the folder's last task is not delivered: {waited.err}")
        passed("the task has followed")


case(main)
