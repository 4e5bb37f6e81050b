#!/usr/bin/env python3
"""Two origins serve one XRootD cluster whose servers compute adler32s on demand (xrootd.chksum). Each file is on both data servers,
and one copy has a flipped bit. Nothing is down. Right (B8, bug 1462): no job commits from a flipped copy, since every copy
"on another data server" must agree. CONTROL=1 has one origin. Needs root, xrootd and cmsd."""

from known_lib import *

SUMS = ["xrootd.chksum adler32"]


def main():
    only_loopback()
    with small(slots=4) as g:
        bad = set()
        for s in 1, 2:
            (g.work / f"d{s}/store/run").mkdir(parents=True)
        for i in range(48):
            good = os.urandom(200_000)
            rotten = bytes([good[0] ^ 1]) + good[1:]
            bad.add(md5(rotten))
            (g.work / f"d{1 + i % 2}/store/run/f{i:02}").write_bytes(good)
            (g.work / f"d{2 - i % 2}/store/run/f{i:02}").write_bytes(rotten)
        with (
            xrootd(g.work, "manager", 1094, role="manager", more=["cms.delay lookup 1", *SUMS]),
            xrootd(g.work, "s1", 1095, g.work / "d1", "server", SUMS),
            xrootd(g.work, "s2", 1096, g.work / "d2", "server", SUMS),
        ):
            time.sleep(8)
            point_origin(g, "http://localhost:1094/store/")
            if not CONTROL:
                add_origin(g, "origin-1", "http://localhost:1094/store/")
            until(lambda: show(g.admin, "dataset", "add", "d", "run/").code == 0, 30, "the add", pause=2)
            task, _, out = run(g.admin, "--dataset", "d", "--no-hold", "--", "md5sum", "{input}", timeout="90s")
            print(
                Counter(j["state"] for j in jobs(g.admin, task)), {j["reason"][:300] for j in jobs(g.admin, task)[:2]}
            )
            wrong = sum(text.split()[0] in bad for text in out.values())
            failed(f"{wrong} of 48 jobs committed from a flipped copy") if wrong else passed("none did")


case(main)
