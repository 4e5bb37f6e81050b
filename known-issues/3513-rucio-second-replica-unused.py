#!/usr/bin/env python3
"""Rucio has each file of a dataset at two storage elements, each behind an origin. The disk has hashed paths, and the tape
has its own, as a tape element (which is not deterministic in Rucio) does. One disk replica is then damaged.
Right: the job reads the good replica that Rucio named at the other origin. A job fails only "if no origin has a good copy" (C40, D14).
CONTROL=1 gives both elements the same paths."""

import hashlib

from data_lib import *
from specs_lib import Door, Rucio


def case():
    held = {f"f{i}.root": b"event %d\n" % i for i in range(4)}
    sums = {n: hashlib.md5(f"data:{n}".encode()).hexdigest() for n in held}
    hashed = {n: f"data/{md5[:2]}/{md5[2:4]}/{n}" for n, md5 in sums.items()}
    own = hashed if CONTROL else {n: f"data/RAW/set/{n}" for n in held}
    disk, tape = (
        Door({hashed[n]: b for n, b in held.items()}),
        Door({own[n]: b for n, b in held.items()}, tape=set(own.values())),
    )
    with small_grid() as g:
        rucio = Rucio(g.work, held, {"DISK": ("DISK", hashed), "TAPE": ("TAPE", own)})
        point(g, g.role("origin")[0], disk.url, "--rucio", rucio.settings("DISK"))
        add_origin(g, "origin-tape", tape.url, "--rucio", rucio.settings("TAPE"))
        added = g.admin.ok("dataset", "add", "d", "rucio:data:set")
        disk.files[hashed["f1.root"]] = b"event X\n"
        task = submit(g, "d")
        code, printed, said = finish(g, task, 60)
        print(added.text, added.err, said[-900:], sep="\n")
        if code == 0 and sorted(printed) == sorted(held.values()):
            passed("all 4 jobs committed the right bytes")
        (broken if CONTROL else failed)(
            f"wait exits {code}, with {len(printed)} of 4 jobs committed, though the other origin has a good replica; {len(tape.arrival)} files were asked of it: {list(tape.arrival)}"
        )


main(case)
