#!/usr/bin/env python3
"""A file is added at one origin of two, and later copied to the second. The first copy rots, and the second origin is drained.
Right: it has the only sound copy, so it cannot be removed. CONTROL=1 copies the file before it is added."""

from known_lib import *


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def main():
    with small() as g:
        a, first, b = g.admin, g.role("origin")[0], g.work / "b"
        archive = Path(first.argv[first.argv.index("--archive") + 1])
        write(b / "other", "x")
        write(archive / "run/f", "good")
        if CONTROL:
            write(b / "run/f", "good")
        second = add_origin(g, "b", b)
        dataset = a.ok("dataset", "add", "d", "run/").text
        until(lambda: "100" in a.ok("dataset", "show", "d").text, 30, "the file is hashed")
        if not CONTROL:
            write(b / "run/f", "good")
        time.sleep(3)
        write(archive / "run/f", "goof")
        if not retire(g, second, 10):
            show(a, "grid", "--check")
            passed("the drain does not pass")
        read = a.once("cat", "--region", "r0", dataset, "run/f", timeout=30)
        failed(
            f"the check passed, the only sound copy's origin was removed, and a read exits {read.code}: {read.text} {read.err}"
        )


case(main)
