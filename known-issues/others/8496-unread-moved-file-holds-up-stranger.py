#!/usr/bin/env python3
"""An unread file has moved from origin-0 to b, by the manual, and is sound there. An origin that only ever had other files is drained.
Right: the drain passes, as in 0.9.0. CONTROL=1 leaves out the move."""

from known_lib import *


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def main():
    with small() as g:
        a, first, b, c = g.admin, g.role("origin")[0], g.work / "b", g.work / "c"
        archive = Path(first.argv[first.argv.index("--archive") + 1])
        write(archive / "run/f", "good")
        write(b / "other", "x")
        write(c / "other", "x")
        restart(first, "--hash-ahead=false")  # the default for S3, and stands for tape
        stranger = add_origin(g, "c", c)
        a.ok("dataset", "add", "d", "run/")
        if not CONTROL:
            restart(add_origin(g, "b", b), "--hash-ahead=false")
            write(b / "run/f", "good")
            retire(g, first) or broken("the move failed")
        if retire(g, stranger, 15):
            passed("it was retired")
        said = a.once("grid", "--check")
        failed(f"its drain does not pass: {said.text} {said.err}")


case(main)
