#!/usr/bin/env python3
"""Every process of a pilot gets SIGTERM, as from Slurm. It runs a --checkpoint program of one process, which saves at the end of its event.
Right (S7): the program resumes where it was. CONTROL=1: only the pilot is signalled."""

import contextlib

from known_lib import *
from steps_lib import family

PROGRAM = r"""
import os, signal, sys, time, urllib.request
got = []
signal.signal(signal.SIGTERM, lambda *_: got.append(1))
if os.path.exists("state") or os.environ["TESS_ATTEMPT"] != "1":
    print("resumed" if os.path.exists("state") else "began anew")
    sys.exit()
urllib.request.urlopen(sys.argv[1]).read()
while not got:
    time.sleep(0.2)
open("state", "w").write("saved")
sys.exit(85)
"""


def main():
    with small(slots=1) as g:
        a, (pilot,), desk = g.admin, g.role("pilot"), Desk()
        task = a.ok(
            "submit",
            "--checkpoint",
            "state",
            "--discard-files",
            "--",
            "python3",
            "-c",
            PROGRAM,
            f"{desk.curl.split()[-1]}/say/up",
        ).text
        until(lambda: desk.said("up"), 60, "it runs")
        for pid in [pilot.pid] if CONTROL else list(family(pilot.pid)):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGTERM)
        until(lambda: not pilot.alive(), 60, "the pilot leaves"), restart(pilot)
        a.ok("wait", task, "--timeout", "60s")
        said = a.ok("logs", task, "--stdout").text
        (passed if said == "resumed" else failed)(f"the program {said}")


case(main)
