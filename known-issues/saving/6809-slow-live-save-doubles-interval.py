#!/usr/bin/env python3
"""Right: a --save-signal program is never more than an interval ahead of its last stored save, so a lost machine costs at most that (P6).

The program starts at once, does no work between the signal and its save, and takes 3 s to write its 10 MB. The interval is 12 s, and the link sends 5 MB/s.
The pilot is killed if the program is ever 20 s past its last save. With CONTROL=1 it writes at once.
"""

from saving_lib import *

PROGRAM = """
import os, signal, socket, sys, time
ear, writes = int(sys.argv[1]), int(sys.argv[2])
asked = []
signal.signal(signal.SIGTERM, lambda *_: asked.append(85)); signal.signal(signal.SIGUSR1, lambda *_: asked.append(0))
say = lambda n: socket.socket(type=socket.SOCK_DGRAM).sendto(b"%d" % n, ("127.0.0.1", ear))
i = int(open("state", "rb").readline()) if os.path.exists("state") else 1
while True:
    if asked:
        time.sleep(writes); open("tmp", "wb").write(b"%d\\n" % i + os.urandom(10 << 20)); os.rename("tmp", "state"); say(-i)
        if asked.pop(): sys.exit(85)
    time.sleep(0.25); say(i); i += 1
"""


def body():
    with Grid(lease="5s") as g:
        desk = Desk()
        first = g.pilot("--proxy", proxy(g, slow=True))
        g.ok(
            "submit",
            "--checkpoint",
            "state",
            "--save-signal",
            "USR1",
            "--save-every",
            "12s",
            "--",
            "python3",
            "-c",
            PROGRAM,
            desk.ear.getsockname()[1],
            0 if CONTROL else 3,
        )
        until(lambda: desk.ticks, 60, "the job runs")
        until(lambda: desk.ticks[-1] + min(*desk.ticks, 0) > 20 * 4, 70, None, 0.05)
        first.kill()
        time.sleep(0.5)
        heard, reached = len(desk.ticks), next(i for i in reversed(desk.ticks) if i > 0)
        g.pilot()
        until(lambda: len(desk.ticks) > heard, 90, "the job goes on")
        lost = (reached + 1 - desk.ticks[heard]) / 4
        print("it saved at", [-i / 4 for i in desk.ticks if i < 0], "and had reached", reached / 4)
        (failed if lost > 12 + 3 + 1 else passed)(
            f"the loss of the machine cost {lost} s of work, with --save-every 12s"
        )


case(body)
