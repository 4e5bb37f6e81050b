#!/usr/bin/env python3
"""A job on a pilot with --no-namespaces makes a System V segment, and ends.
Right: the segment has gone. With CONTROL=1 the pilot has namespaces."""

from known_lib import *


def main():
    with small() as g:
        CONTROL or restart(g.role("pilot")[0], "--no-namespaces")
        _, code, out = run(g.admin, "--", "ipcmk", "-M", "4099")
        code == 0 or broken(f"wait gave {code}")
        segment, rows = out[0].split()[-1], map(str.split, Path("/proc/sysvipc/shm").read_text().splitlines())
        any((row[1], row[3]) == (segment, "4099") for row in rows) or passed("it has gone")
        subprocess.run(["ipcrm", "-m", segment], check=True)
        failed("the job's segment outlived it")


case(main)
