#!/usr/bin/env python3
"""8 steps write 1 MB each with --disk 10MB, on a pilot that lends 50 MB. The merge needs 36 MB in all. Right:
it commits at its third try, which has 40 MB. CONTROL=1: the pilot lends 60 MB."""

from known_lib import *


def main():
    with small("--cache-size", "1GB", slots=8) as g:
        restart(g.role("pilot")[0], "--disk", "60MB" if CONTROL else "50MB")
        time.sleep(5)
        merge = "sh -c 'head -c 20000000 /dev/zero >$TMPDIR/t; cat {parts} >{output}; sleep 3'"
        options = "--slices", 8, "--disk", "10MB", "--memory", "100MB", "--output", "o", "--merge", merge
        task, code, _ = run(
            g.admin, *options, "--", "sh", "-c", "sleep 5; : {slice}; head -c 1000000 /dev/urandom >o", timeout="50s"
        )
        why = g.admin.once("why", task).text
        code == 0 and passed("committed")
        (failed if "no pilot fits" in why else broken)(why)


case(main)
