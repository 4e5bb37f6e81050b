#!/usr/bin/env python3
"""Two origins hold a file that has no checksum, and one copy has a flipped bit. The good one is down at the first read.
Right: no job commits from the flipped copy. CONTROL=1 leaves the good origin up."""

from known_lib import *


def main():
    with small() as g:
        good = os.urandom(300_000)
        (g.work / "second").mkdir()
        (g.work / "second/f").write_bytes(good)
        (g.dir / "archive/f").write_bytes(bytes([good[0] ^ 1]) + good[1:])
        second = add_origin(g, "origin-1", g.work / "second")
        if g.admin.once("dataset", "add", "d", "f").code:
            passed("refused")
        if not CONTROL:
            second.kill()
        _, _, out = run(g.admin, "--dataset", "d", "--", "md5sum", "{input}", timeout="30s")
        failed("a job committed from the flipped copy") if out and md5(good) not in out[0] else passed("none did")


case(main)
