#!/usr/bin/env python3
"""The owner of a task with --drop-copies deletes its folder, gives up its delivery, and delivers another task there. The operator verifies the destination.
Right: the second task is still delivered. CONTROL=1 removes the first task before the verify."""

from known_lib import *


def main():
    with small() as g:
        a, disk = g.admin, g.work / "disk"
        disk.mkdir()
        place = f"destinations:\n  - {{name: out, url: {disk}, durable: true}}\n"
        (g.work / "grid.yaml").write_text(a.ok("admin", "layout").text + "\n" + place)
        a.ok("admin", "apply", g.work / "grid.yaml")
        first = a.ok("submit", "--deliver", "out:skim", "--drop-copies", "--", "sh", "-c", "echo 1 >o").text
        a.ok("wait", first)
        shutil.rmtree(disk / "skim")
        a.ok("export", "--cancel", first, "out:skim")
        second = a.ok("submit", "--deliver", "out:skim", "--", "sh", "-c", "echo 2 >o").text
        a.ok("wait", second)
        CONTROL and a.ok("rm", first)
        show(a, "admin", "verify", "out")
        if (waited := a.once("wait", second, "--timeout", "60s")).code:
            failed(f"its folder is whole, yet {waited.err}")
        passed("it is still delivered")


case(main)
