#!/usr/bin/env python3
"""Release 0.9.0 ($TESS_OLD) delivers a task to a folder on store-1's machine, and gives the destination to store-2's, where that path is another disk.
The grid is upgraded. Right: the task is delivered there, or `rm` refuses it. CONTROL=1 changes the stores after the upgrade."""

import operator_lib
from known_lib import *


def main():
    with operator_lib.old_grid("--regions", 1, "--pilots", 1, "--slots", 2, "--lease", "3s") as g:
        a, disk = g.admin, g.work / "disk"
        layout, (first, second, *_) = a.ok("admin", "layout").text, g.role("store")

        def place(store):
            text = f"destinations:\n  - {{name: out, url: {disk}, stores: [{store.name}]}}\n"
            (g.work / "grid.yaml").write_text(f"{layout}\n{text}")
            a.ok("admin", "apply", g.work / "grid.yaml")

        disk.mkdir()
        place(first)
        task = run(a, "--deliver", "out:skim", "--", "sh", "-c", "echo >o")[0]
        (disk / "skim").rename(g.work / "first-machines-disk")
        CONTROL or place(second)
        for node in g.nodes:
            operator_lib.upgrade(node)
        g.settle()
        time.sleep(8)
        CONTROL and place(second)
        if until((disk / "skim/0/o").exists, 15):
            passed("the task has followed")
        if show(a, "wait", task, "--timeout", "5s").code or show(a, "rm", task).code:
            passed("it does not count as delivered")
        failed("the destination lacks the task, yet `wait` and `rm` passed")


case(main)
