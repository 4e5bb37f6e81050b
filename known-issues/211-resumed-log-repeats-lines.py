#!/usr/bin/env python3
"""A --save-signal program prints the numbers 0 to 5999, once each, and saves how far it is. Its pilot is killed three times.
Right: the committed stdout has each number once. CONTROL=1 kills nothing."""

from known_lib import *

PROGRAM = r"""
import os, signal, sys, time
asked = []
signal.signal(signal.SIGUSR1, lambda *_: asked.append(0)); signal.signal(signal.SIGTERM, lambda *_: asked.append(85))
for i in range(int(open("state").read()) if os.path.exists("state") else 0, 6000):
    if asked:
        open("new", "w").write(str(i)); os.rename("new", "state")
        if asked.pop(): sys.exit(85)
    print(i, flush=True); time.sleep(0.003)"""


def main():
    with small() as g:
        a, pilot = g.admin, g.role("pilot")[0]
        task = a.ok(
            "submit",
            "--checkpoint",
            "state",
            "--save-signal",
            "USR1",
            "--save-every",
            "1s",
            "--discard-files",
            "--",
            "python3",
            "-c",
            PROGRAM,
        ).text
        for _ in range(0 if CONTROL else 3):
            time.sleep(5)
            restart(pilot)
        a.once("wait", task, "--timeout", "90s").code == 0 or broken(str(jobs(a, task)))
        seen = Counter(a.ok("logs", task, "--stdout").text.split())
        twice, never = sum(n > 1 for n in seen.values()), sum(str(i) not in seen for i in range(6000))
        failed(
            f"in the committed stdout {twice} lines are repeated and {never} are missing"
        ) if twice or never else passed("each line once")


case(main)
