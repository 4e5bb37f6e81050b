#!/usr/bin/env python3
"""Release 0.9.0 ($TESS_OLD) delivers a task to a folder on store-1's machine. The grid is upgraded, and the destination goes to store-2's machine,
where the same path is another disk. Right: the task is delivered there, or `rm` refuses it. CONTROL=1 delivers after the upgrade."""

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

        def upgrade():
            for node in g.nodes:
                operator_lib.upgrade(node)
            g.settle()
            time.sleep(8)

        disk.mkdir()
        place(first)
        CONTROL and upgrade()
        task = a.ok("submit", "--deliver", "out:skim", "--", "sh", "-c", "echo >o").text
        a.ok("wait", task)
        CONTROL or upgrade()
        disk.rename(g.work / "first-machines-disk")
        disk.mkdir()
        shutil.copy(g.work / "first-machines-disk/.tess-destination", disk)
        place(second)
        if until((disk / "skim/0/o").exists, 15):
            passed("the task has followed")
        if show(a, "wait", task, "--timeout", "5s").code or show(a, "rm", task).code:
            passed("it does not count as delivered")
        failed("the destination lacks the task, yet `wait` and `rm` passed")


case(main)
