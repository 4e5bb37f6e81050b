#!/usr/bin/env python3
"""A list with sizes names one file twice, once through a link of another name, and is added while the only origin is down.
Right: the file is in the dataset once, or the list is refused. CONTROL=1 leaves the origin up."""

from known_lib import *


def main():
    with small() as g:
        (g.dir / "archive/v2").mkdir()
        (g.dir / "archive/v2/a.root").write_text("1\n")
        (g.dir / "archive/latest.root").symlink_to("v2/a.root")
        (g.work / "list").write_text("v2/a.root\t2\nlatest.root\t2\n")
        if not CONTROL:
            g.role("origin")[0].kill()
        if g.admin.once("dataset", "add", "d", "--from", g.work / "list").code:
            passed("refused")
        files = g.admin.ok("dataset", "show", "d", "--files").text.count(".root")
        passed("once") if files == 1 else failed("the file is in the dataset twice")


case(main)
