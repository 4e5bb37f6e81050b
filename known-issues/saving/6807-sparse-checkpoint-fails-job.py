#!/usr/bin/env python3
"""Right: a --checkpoint program whose state is a file with holes gets it back with its holes, and so ends as it does by itself.

The state is a table of 500 MB, as np.memmap or ftruncate makes one, of which under 1 MB is ever written. The job has 100 MB of disk.
No machine is reclaimed. With CONTROL=1 the job ends before its first save.
"""

from saving_lib import *

PROGRAM = """
import mmap, os, signal, sys, time
stop = []
signal.signal(signal.SIGTERM, lambda *_: stop.append(1))
SIZE = 500 << 20
fd = os.open("table", os.O_RDWR | os.O_CREAT)
os.ftruncate(fd, SIZE)
table = mmap.mmap(fd, SIZE)
table.madvise(mmap.MADV_RANDOM)
cell = lambda i: (i + 1) * 4_000_003 % SIZE
while (i := table[0]) < 120:
    if stop:
        table.flush(); sys.exit(85)
    table[cell(i)] = i; table[0] = i + 1
    time.sleep(0.25)
open("sum.txt", "w").write(str(sum(table[cell(i)] for i in range(120))))
"""


def body():
    with Grid() as g:
        g.pilot()
        g.write("fill.py", PROGRAM)
        task = g.ok(
            "submit",
            "--checkpoint",
            "table",
            "--save-every",
            "5m" if CONTROL else "10s",
            "--disk",
            "100MB",
            "--send",
            "fill.py",
            "--output",
            "sum.txt",
            "--",
            "python3",
            "fill.py",
        )
        until(lambda: g.ended(task), 280, "the job has ended", 1)
        job, got = g.job(task), g.get(task)[0].get("0/sum.txt")
        outcomes = [a["outcome"] for a in g.attempts(task)]
        if got != str(sum(range(120))).encode() or outcomes != ["succeeded"]:
            failed(f"the job is {job['state']}, after attempts {outcomes}: {job['reason']}")
        passed("the job committed the right sum at its first attempt")


case(body)
