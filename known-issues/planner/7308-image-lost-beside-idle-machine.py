#!/usr/bin/env python3
"""Right: an --auto-save job whose machine is reclaimed goes on from its image, if a machine of its class is idle.

Two machines are of one class, and 40 idle ones of the same size are of another. Another user's task waits with --time 48h, which no pilot has left.
The job runs for 20 s, is saved, and loses its machine. It must go on from there on the other machine of its class. That is tried up to three times.
With CONTROL=1 the 40 have a tag, so that the scheduler tells them apart. Needs root.
"""

from planner_lib import *

PROGRAM = "import time\nprint('from the beginning', flush=True)\nfor i in range(2400): time.sleep(0.25)"


def body():
    with Grid(lease="6s") as g:
        ann, bob = g.user("ann"), g.user("bob")
        rare = lambda: g.pilot("--lifetime", "24h", "--notice", "10s", before=another_class(g))
        running = rare()
        task = ann.submit("--auto-save", "--save-every", "4s", "--", "python3", "-c", PROGRAM)
        until(lambda: ann.begun(task), 60, "the job runs")
        bob.submit("--count", 10, "--time", "48h", "--", "true")
        for _ in range(40):
            g.pilot("--lifetime", "24h", "--notice", "10s", *(["--tag", "other"] if CONTROL else []))
        for n in range(1, 4):
            idle = rare()
            g.joined()
            time.sleep(20)
            running.terminate()
            began = time.monotonic()
            until(lambda: len(ann.attempts(task)) > n, 120, "the job has another attempt")
            waited = time.monotonic() - began
            time.sleep(3)
            before, now = ann.attempts(task)[-2:]
            print(
                f"{before['usage']['saved_s']:.0f} s were saved; after {waited:.0f} s it went to {now['pilot']}, and {idle.name} was idle",
                flush=True,
            )
            if not before["usage"]["saved_s"]:
                broken("the job had not saved")
            if now["pilot"] != idle.name:
                failed(
                    f"the job waited {waited:.0f} s, gave up its image of {before['usage']['saved_s']:.0f} s and began again, while a machine of its class was idle"
                )
            running = idle
        passed("the job went on from its image three times")


case(body)
