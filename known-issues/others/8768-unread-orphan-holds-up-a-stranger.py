#!/usr/bin/env python3
"""The origin of an unread file dies and is removed, and b has a copy. An origin that only ever had other files is drained.
Right: the drain passes. CONTROL=1 drains the first origin before it is removed."""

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
        restart(add_origin(g, "b", b), "--hash-ahead=false")
        write(b / "run/f", "good")
        if CONTROL:
            retire(g, first) or broken("the move failed")
        else:
            first.kill()
            g.nodes.remove(first)
            until(lambda: not show(a, "admin", "node", "remove", first.name).code, 40, "it is removed", pause=3)
        if retire(g, stranger, 15):
            passed("it was retired")
        said = a.once("grid", "--check")
        failed(f"its drain does not pass: {said.text} {said.err}")


case(main)
