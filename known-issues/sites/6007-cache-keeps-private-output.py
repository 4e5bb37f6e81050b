#!/usr/bin/env python3
"""Right, by 6007: a cache's disk does not hold a private output in the clear, least of all after `tess rm`; nor does a pilot's.

A second private task reads the first's output, and both are then removed. With CONTROL=1 nothing reads it.
"""

from site_lib import *


def holders():
    found = subprocess.run(
        ["grep", "-rlaF", "MARKER-MARKER-MARKER", "grid/nodes/r0-cache-0", "scratch-h1"], capture_output=True, text=True
    ).stdout
    return sorted({"cache" if "cache" in line.split("/")[2] else "pilot" for line in found.split()})


def main():
    up()
    user("alice")
    pilot("h1", "--slots", 1)
    tasks = [
        cli(
            "submit",
            "--private",
            "--wait",
            "--",
            "python3",
            "-c",
            "open('o', 'w').write('MARKER-' * 300000)",
            user="alice",
        )
    ]
    if not CONTROL:
        tasks.append(
            cli("submit", "--private", "--input-task", tasks[0], "--wait", "--", "wc", "-c", "{input}", user="alice")
        )
    time.sleep(5)
    before = holders()
    for task in reversed(tasks):
        cli("rm", task, "--yes", user="alice")
    time.sleep(20)
    judge(not before and not holders(), f"it is in the clear at: {before}; and five leases after `rm` at: {holders()}")


case(main)
