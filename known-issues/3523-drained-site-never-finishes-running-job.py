#!/usr/bin/env python3
# O14: a drained site finishes its running jobs. A job of slices, which only this site may run, is running in pieces when the site is drained.
# CONTROL=1: the same job on one slot, so that it is not cut. Right is: it commits.
import time

from ledger_lib import CONTROL, case, submit, tess


def main():
    task = submit(
        "--site",
        "r0-s0",
        "--slices",
        4,
        "--estimate",
        "20m",
        "--output",
        "out",
        "--merge",
        'sh -c "cat {parts} >{output}"',
        "--",
        "sh",
        "-c",
        "sleep 4; echo {slice} >out",
    )
    time.sleep(2.5)
    assert '"state":"running"' in tess("jobs", task, "--json").stdout
    tess("admin", "site", "drain", "r0-s0")
    code = tess("wait", task, "--timeout", "25s", ok=False).returncode
    print(tess("show", f"{task}.0").stdout)
    return code, " ".join(tess("why", task).stdout.split())


case(main, "--pilots", 1, "--slots", 1 if CONTROL else 4)
