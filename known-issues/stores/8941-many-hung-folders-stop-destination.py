#!/usr/bin/env python3
"""Right: tasks whose writes hang do not stop those beside them, whose outputs still reach the sound parts of that destination (O8).

Many folders at a destination's top lie on a file system that is frozen while one output is on its way to each.
`transfers` is 64, so that the case takes three minutes. CONTROL=1 leaves the freeze out."""

from stores_lib import *

FOLDERS = 135


def case():
    with Grid(lease="6s") as g:
        top, disk = g.work / "lustre", g.ext4("disk", "100M")
        for i in range(FOLDERS):
            for folder in top, disk:
                (folder / f"u{i}").mkdir(parents=True)
            sh("mount", "--bind", disk / f"u{i}", top / f"u{i}")
            g.undo.insert(0, ("umount", "-l", top / f"u{i}"))
        g.configure([{"name": "lustre", "url": top, "stores": ["store-1"], "transfers": 64}])
        job = ["--memory", "64MiB", "--count", 2, "--final-exit", 1, "--", "sh", "-c", "[ {job} = 0 -o -e go ]"]
        tasks = [g.ok("submit", "--deliver", f"lustre:u{i}/a", *job) for i in range(FOLDERS)]
        need(until(lambda: len(list(disk.glob("*/a/0"))) == FOLDERS, 60), "the first outputs were not delivered")
        time.sleep(3)
        if not CONTROL:
            sh("fsfreeze", "-f", disk)
        (g.work / "go").touch()
        for task in tasks:
            g.ok("retry", task, "--send", "go")
        time.sleep(0 if CONTROL else 80)
        task, began = g.submit(1, 100, "--deliver", "lustre:sound"), time.monotonic()
        if not g.wait(task, 70):
            g.show("why", task)
            need(g.status(task)["committed"] == 1, "the job did not commit")
            raise Bug(f"an output to a sound disk is not delivered in 70 s; threads: {g['store-1'].threads()}")
        return f"the output to the sound disk was delivered in {time.monotonic() - began:.0f} s"


main(case)
