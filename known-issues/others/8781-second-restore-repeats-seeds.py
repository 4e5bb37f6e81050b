#!/usr/bin/env python3
"""After a power cut an operator goes back to an old backup with --backup-only, and Ann runs a task with seeds.

He then goes back to a newer backup instead.
Right: her next task has none of those seeds. CONTROL=1 restores the old backup both times."""

import subprocess
import time

from history_lib import CONTROL, NetGrid, isolate, verdict


def main():
    isolate()
    with NetGrid() as g:
        m0 = g.init()
        g.rest(pilots=0)
        time.sleep(5)
        ann = g.user("ann")

        def backup(name):
            ann.ok("cancel", ann.ok("submit", "--", "true").text)
            g.admin.ok("admin", "backup", g.work / name)

        def restore(name):
            m0.kill()
            m0.wipe()
            where = ["--dir", m0.dir, "--name", m0.name, "--address", m0.address]
            subprocess.run(
                ["tess", "admin", "restore", g.work / name, "--backup-only", *where], check=True, capture_output=True
            )
            m0.start()

        def seeds(count):
            task = ann.ok("submit", "--count", count, "--", "echo", "{seed}").text
            _, answer = ann.api("Tasks/Jobs", {"task": task, "limit": count})
            return {seed for job in answer["jobs"] for seed in job["seeds"]}

        backup("old")
        time.sleep(25)
        backup("newer")
        m0.kill()
        for store in g.role("store"):
            store.kill()
            store.start()
        restore("old")
        first = seeds(20)
        restore("old" if CONTROL else "newer")
        second = seeds(1600)
        assert len(first) == 20 and len(second) == 1600
        if first & second:
            return f"both tasks have the seeds {sorted(first & second)}"


verdict(main)
