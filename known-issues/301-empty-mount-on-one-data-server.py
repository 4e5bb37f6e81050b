#!/usr/bin/env python3
"""On one of an XRootD cluster's two data servers, run/ is a mount point whose disk is away. The other has files in run/.
Right: adding the folder gives both files or is refused. CONTROL=1 has the disk there. Needs root, xrootd and cmsd."""

from known_lib import *


def main():
    only_loopback()
    with small() as g:
        for s in 1, 2:
            (g.work / f"d{s}/store/run").mkdir(parents=True)
            if s == 1 or CONTROL:
                (g.work / f"d{s}/store/run/s{s}.root").write_text(f"{s}\n")
        with (
            xrootd(g.work, "manager", 1094, role="manager", more=["cms.delay lookup 1"]),
            xrootd(g.work, "s1", 1095, g.work / "d1", "server"),
            xrootd(g.work, "s2", 1096, g.work / "d2", "server"),
        ):
            time.sleep(8)
            point_origin(g, "http://localhost:1094/store/")
            until(lambda: g.admin.once("dataset", "add", "d", "run/").code == 0, 20, pause=2) or passed("refused")
            files = g.admin.ok("dataset", "show", "d", "--files").text.count(".root")
            passed("both files") if files == 2 else failed(f"the dataset has {files} of 2 files")


case(main)
