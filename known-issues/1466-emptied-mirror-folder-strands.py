#!/usr/bin/env python3
"""Two origins hold a dataset with no checksums, of over 4 GiB (one file is sparse, and never read). The second's files are then deleted
(rm run/small/*), and its folder stays. Both origins are up. Right: jobs commit from the first's sound copies (D8).
CONTROL=1 removes the folder too."""

from known_lib import *


def main():
    with small() as g:
        a, good = g.admin, os.urandom(300_000)
        for root in g.dir / "archive", g.work / "second":
            (root / "run/small").mkdir(parents=True)
            (root / "run/small/f").write_bytes(good)
            with open(root / "run/big", "wb") as big:
                big.truncate(5 << 30)
        add_origin(g, "origin-1", g.work / "second")
        a.ok("dataset", "add", "d", "run")
        (g.work / "second/run/small/f").unlink()
        if CONTROL:
            (g.work / "second/run/small").rmdir()
        a.ok("dataset", "add", "e", "run/small/f")
        task, code, out = run(a, "--dataset", "e", "--", "md5sum", "{input}", timeout="45s")
        if code:
            show(a, "why", task + ".0")
            show(a, "grid", "--check")
            failed(f"with both origins up and a sound copy, the job is {jobs(a, task)[0]['state']} after 15 leases")
        passed("committed") if md5(good) in out[0] else failed("wrong bytes")


case(main)
