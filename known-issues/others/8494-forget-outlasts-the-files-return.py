#!/usr/bin/env python3
"""A folder moves from b to origin-0, and the admin says so with `forget`. Later it is copied back, and origin-0 is retired by the manual.
The disk of b is away as its own drain begins. Right: b has the only sound copy, and stays. CONTROL=1 leaves out the `forget`."""

from known_lib import *


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def main():
    with small() as g:
        a, first, b, c = g.admin, g.role("origin")[0], g.work / "b", g.work / "c"
        archive = Path(first.argv[first.argv.index("--archive") + 1])
        for top in archive, b, c:
            write(top / "other", "x")
        for top in archive, b:
            write(top / "disk/f", "good")
        second = add_origin(g, "b", b)
        dataset = a.ok("dataset", "add", "d", "disk/").text
        until(lambda: "100% at two" in a.ok("dataset", "show", "d").text, 10)
        shutil.rmtree(b / "disk")
        if not CONTROL:
            show(a, "admin", "forget", "b", "disk")
        write(b / "disk/f", "good")
        retire(g, first) or broken("the move failed")
        add_origin(g, "c", c)
        (b / "disk").rename(g.work / "away")
        if not retire(g, second, 10):
            show(a, "grid", "--check")
            passed("the drain does not pass")
        read = a.once("cat", "--region", "r0", dataset, "disk/f", timeout=30)
        failed(
            f"the check passed, the only copy's origin was removed, and a read exits {read.code}: {read.text} {read.err}"
        )


case(main)
