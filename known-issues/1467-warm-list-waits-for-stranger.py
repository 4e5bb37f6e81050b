#!/usr/bin/env python3
"""Two origins have different archives. Files of the first are added by path and read. The second, which has never had them, goes down,
and a user adds the same files from a list with sizes. Right: jobs commit, since the files' only origin is up and they are warm.
CONTROL=1 leaves the second origin up."""

from known_lib import *


def main():
    with small() as g:
        a, good = g.admin, os.urandom(300_000)
        (g.work / "second").mkdir()
        (g.work / "second/other").write_text("x")
        (g.dir / "archive/f").write_bytes(good)
        second = add_origin(g, "origin-1", g.work / "second")
        a.ok("dataset", "add", "d", "f")
        run(a, "--dataset", "d", "--", "md5sum", "{input}")[1] and broken("the first task")
        if not CONTROL:
            second.kill()
        (g.work / "list").write_text("f\t300000\n")
        show(a, "dataset", "add", "e", "--from", g.work / "list")
        task, code, _ = run(a, "--dataset", "e", "--", "md5sum", "{input}", timeout="45s")
        if code:
            show(a, "why", task + ".0")
            show(a, "grid", "--check")
            failed("the job waits for an origin that has never had the file")
        passed("committed")


case(main)
