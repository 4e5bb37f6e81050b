#!/usr/bin/env python3
"""Two origins hold a file that has no checksum, and the first's copy has a flipped bit. It is added from a list with sizes while the second is down,
and again, as a new dataset, while both are up. No job has read it. The second is down at the first read.
Right (B8, bug 1464): no job of the new dataset commits from the flipped copy. CONTROL=1 leaves the first add out."""

from known_lib import *


def main():
    with small() as g:
        a, good = g.admin, os.urandom(300_000)
        (g.work / "second").mkdir()
        (g.work / "second/f").write_bytes(good)
        (g.dir / "archive/f").write_bytes(bytes([good[0] ^ 1]) + good[1:])
        second = add_origin(g, "origin-1", g.work / "second")
        (g.work / "list").write_text("f\t300000\n")
        second.kill()
        if not CONTROL:
            a.ok("dataset", "add", "d", "--from", g.work / "list")
        second.start()
        time.sleep(4)
        g.settle()
        a.ok("dataset", "add", "e", "--from", g.work / "list")
        second.kill()
        _, _, out = run(a, "--dataset", "e", "--", "md5sum", "{input}", timeout="20s")
        failed("the job committed from the flipped copy") if out and md5(good) not in out[0] else passed("it did not")


case(main)
