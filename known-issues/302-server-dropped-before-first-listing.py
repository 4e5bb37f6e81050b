#!/usr/bin/env python3
"""An XRootD manager drops one of its two data servers before the origin has ever listed the cluster.
Right: adding the folder gives all 6 files or is refused. CONTROL=1 leaves the server up. Needs root, xrootd and cmsd."""

from known_lib import *


def main():
    only_loopback()
    with small() as g:
        for s in 1, 2:
            (g.work / f"d{s}/store/run").mkdir(parents=True)
            for i in range(3):
                (g.work / f"d{s}/store/run/s{s}f{i}.root").write_text(f"{s} {i}\n")
        with (
            xrootd(g.work, "manager", 1094, role="manager", more=["cms.delay lookup 1", "cms.delay drop 5"]),
            xrootd(g.work, "s1", 1095, g.work / "d1", "server"),
            xrootd(g.work, "s2", 1096, g.work / "d2", "server") as second,
        ):
            time.sleep(8)
            for child in [] if CONTROL else second:
                child.kill()
            time.sleep(15)
            point_origin(g, "http://localhost:1094/store/")
            until(lambda: g.admin.once("dataset", "add", "d", "run/").code == 0, 20, pause=2) or passed("refused")
            files = g.admin.ok("dataset", "show", "d", "--files").text.count(".root")
            passed("all 6 files") if files == 6 else failed(f"the dataset has {files} of 6 files")


case(main)
