#!/usr/bin/env python3
"""8 steps write 1 MB each with --disk 10MB, on 8 slots. The merge needs 28 MB of scratch. Right, as in 0.5.0: it commits at its third try.
CONTROL=1 has the steps write 6 MB each, which needs far more disk, and commits."""

from known_lib import *


def main():
    with small("--cache-size", "1GB", slots=8) as g:
        a = g.admin
        time.sleep(4)
        merge = "sh -c 'head -c 28000000 /dev/zero >$TMPDIR/t; cat {parts} >{output}; sleep 3'"
        step = f"sleep 8; : {{slice}}; head -c {6 if CONTROL else 1}000000 /dev/urandom >o"
        task, code, _ = run(
            a,
            "--slices",
            8,
            "--disk",
            "10MB",
            "--memory",
            "100MB",
            "--output",
            "o",
            "--merge",
            merge,
            "--",
            "sh",
            "-c",
            step,
            timeout="100s",
        )
        for x in attempts(a, task):
            print("steps", x["id"]["piece"], "to", x["end_step"], x["outcome"], x["reason"])
        code == 75 and broken("it did not end")
        failed("the job failed") if code else passed("committed")


case(main)
