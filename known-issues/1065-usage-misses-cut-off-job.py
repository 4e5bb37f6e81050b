#!/usr/bin/env python3
"""A region's relays are down for ten leases. Its pilot computes on, as promised (S11).
Right: `tess usage --host --at`, asked afterwards about a moment at which the job's program was seen running, names
its user (O16). CONTROL=1 leaves the relays up."""

import os
import socket
import time
from pathlib import Path

from common import grid
from operator_lib import CONTROL, Bug, main, until


def runs(mark):
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if path.read_bytes() == f"sleep\0{mark}\0".encode():
                return True
        except OSError:
            pass
    return False


def case():
    with grid("--regions", 1, "--pilots", 1, "--lease", "3s", "--caches", 1) as g:
        a, mark = g.admin, f"100.{os.getpid()}"
        task = g.user("alice").ok("submit", "--", "sleep", mark).text
        assert until(lambda: runs(mark), 20)
        relays = [] if CONTROL else g.role("relay")
        for n in relays:
            n.kill()
        time.sleep(27)
        at = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime())
        time.sleep(3)
        assert runs(mark)
        for n in relays:
            n.start()
        time.sleep(8)
        a.ok("cancel", task)
        ask = ["usage", "--site", "r0-s0", "--host", socket.gethostname()]
        print(a.ok(*ask).text)
        if "alice" not in a.ok(*ask, "--at", at).text:
            raise Bug(f"alice's program ran at {at}, and usage --host --at lists nobody")
        return f"usage names alice at {at}"


main(case)
