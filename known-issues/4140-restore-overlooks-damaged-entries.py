#!/usr/bin/env python3
"""A task commits while the third store is down. The matchmakers' disks are then lost with the first store's, and the second
has one bit flipped among its log's entries (not in its state). Right: `restore` says that it may have gone back, and no number is used twice.
CONTROL=1 leaves the log whole."""

from known_lib import *


def main():
    with small() as g:
        a, members, (lost, damaged, behind) = g.admin, g.role("matchmaker"), g.role("store")
        run(a, "--", "true")
        g.settle()
        a.ok("admin", "backup", g.work / "backup")
        behind.kill()
        segment = max(
            (p for p in (damaged.dir / "tail").iterdir() if any(c.isdigit() for c in p.name.replace("v1", ""))),
            key=lambda p: p.stat().st_mtime,
        )
        before = len(segment.read_bytes().rstrip(b"\0"))
        print(segment.name, before)
        task, code, _ = run(a, "--", "echo", "first")
        code and broken("the task")
        for n in (*members, lost, damaged):
            n.kill()
        for n in (*members, lost):
            n.wipe()
        if not CONTROL:
            entries = bytearray(segment.read_bytes())
            entries[before + 40] ^= 1
            segment.write_bytes(entries)
        damaged.start()
        behind.start()
        time.sleep(5)  # a store reads its log through after it starts
        where = "--dir", members[0].dir, "--address", members[0].address
        said = show(a, "admin", "restore", g.work / "backup", *where, "--without", lost.name)
        if said.code:
            passed("it stops for the damaged log") if damaged.name in said.err else broken(said.err)
        for n in members:
            n.start()
        if a.ok("submit", "--", "echo", "second").text == task:
            failed(
                f"committed task {task} is forgotten, and its number used again, after: {said.err.split(' Next')[0]}"
            )
        passed("no number was used twice")


case(main)
