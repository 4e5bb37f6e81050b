#!/usr/bin/env python3
"""A file is added at one origin of two, and later copied to the second. The first copy rots, and the second origin is drained while its disk is away.
Right: it has the only sound copy, so it cannot be removed. CONTROL=1 leaves the disk in place."""

from known_lib import *


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def main():
    with small() as g:
        a, first, b = g.admin, g.role("origin")[0], g.work / "b"
        archive = Path(first.argv[first.argv.index("--archive") + 1])
        write(b / "other", "x")
        write(archive / "disk/f", "good")
        second = add_origin(g, "b", b)
        a.ok("dataset", "add", "d", "disk/")
        until(lambda: "100" in a.ok("dataset", "show", "d").text, 30, "the file is hashed")
        write(b / "disk/f", "good")
        time.sleep(3)
        write(archive / "disk/f", "goof")
        CONTROL or (b / "disk").rename(g.work / "away")
        if retire(g, second, 10):
            failed("the check passed, and the only sound copy's origin was removed")
        passed("the drain does not pass")


case(main)
