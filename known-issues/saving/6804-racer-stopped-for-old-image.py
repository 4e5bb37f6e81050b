#!/usr/bin/env python3
"""Right: a long job that can no longer be saved is raced on an idle steady machine, and a reclaim of its first machine then costs only its lead.

An --auto-save job stores an image in its first 5 s, and then opens a connection to a database, so that no more are taken. A racer starts on
a steady machine and runs for 40 s. The first machine is then reclaimed with notice. With CONTROL=1 the program connects at once, and has no image. Needs root.
"""

from saving_lib import *


def body():
    with Grid(lease="2s") as g:
        desk = Desk()
        first = g.pilot(before=on_host("spot"))
        task = g.ok(
            "submit",
            "--estimate",
            "10m",
            "--auto-save",
            "--save-every",
            "3s",
            "--",
            *desk.command(600, 0 if CONTROL else 5),
        )
        until(lambda: desk.reached() > 20, 60, "the job has run for 20 s")
        g.pilot("--reclaimable=false", before=on_host("steady"))
        until(lambda: any(a["races"] for a in g.attempts(task)), 180, "the job is raced", 1)
        time.sleep(40)
        racer = min(desk.ticks[-8:]) / 4
        first.reclaim()
        time.sleep(10)
        now = max(desk.ticks[-4:]) / 4
        print(g.ok("show", f"{task}.0").split("\nJob ")[-1])
        if now < racer - 6:
            failed(
                f"the racer on the steady machine had done {racer} s of work. It was stopped when its rival was reclaimed, and the job is back at {now} s"
            )
        passed(f"the racer had done {racer} s, and the job is now at {now} s")


case(body)
