#!/usr/bin/env python3
"""Right: the scheduler takes a slot only from a job that can save now, so a move costs at most an interval.

An --auto-save job stores images for 8 s, and then opens a connection to a database, so that no more are taken. It runs on a steady machine,
and nothing fails. 40 s later a job of two cores is submitted. With CONTROL=1 the program opens no connection.
"""

from saving_lib import *


def body():
    with Grid(lease="3s") as g:
        desk = Desk()
        g.pilot("--reclaimable=false", slots=2)
        only_first = ["sh", "-c", '[ "$TESS_JOB" != 0 ] || exec "$@"', "-"]
        task = g.ok(
            "submit",
            "--count",
            30,
            "--estimate",
            "1h",
            "--auto-save",
            "--save-every",
            "3s",
            "--",
            *only_first,
            *desk.command(90, -1 if CONTROL else 8),
        )
        until(lambda: desk.reached() > 48, 120, "the job has run for 48 s")
        print(g.ok("why", task))
        g.ok("submit", "--cores", 2, "--", "true")
        until(lambda: desk.redone() or g.ended(task), 120, "the job has ended or gone back", 1)
        print(g.ok("show", f"{task}.0"))
        if desk.redone() > 3 + 3 + 3:  # an interval, a lease for the move, and time to store
            failed(
                f"on a steady machine, with no fault, the job was moved and lost {desk.redone()} s of work; it saves every 3 s"
            )
        passed(f"the job lost {desk.redone()} s")


case(body)
