#!/usr/bin/env python3
"""Right: a drain lets running jobs finish, and the scheduler moves an --auto-save job only where its image resumes.

The program holds a connection to a database for its first 25 s, so it is raced on a steady machine of another class. That host is drained, and the first machine
is lost. The racer goes on alone, and stores its first image at 25 s. With CONTROL=1 there is no drain. Needs root.
"""

from saving_lib import *


def body():
    with Grid(lease="2s") as g:
        desk = Desk()
        first = g.pilot(before=on_host("spot"))
        command = desk.command(600, 0)
        command[2] = TICKER.replace('print("done")', "    if i == 100: database.close()")
        task = g.ok("submit", "--estimate", "10m", "--auto-save", "--save-every", "3s", "--", *command)
        until(lambda: desk.reached() > 3, 60, "the job has run for 3 s")
        g.pilot("--reclaimable=false", before=on_host("steady") + another_class(g))
        until(lambda: desk.redone(), 30, "the job is raced")
        if not CONTROL:
            g.ok("admin", "site", "drain", "r0-s0", "--host", "steady")
        time.sleep(4)
        first.kill()
        g.pilot(before=on_host("spare"))
        desk.ticks.clear()
        until(lambda: desk.reached() > 25, 60, "the racer has run for 25 s")
        until(lambda: desk.redone() > 9 or desk.reached() > 40, 90, "the job has gone back or on")
        time.sleep(2)
        print(g.ok("show", f"{task}.0").split("\nJob ")[-1], g.ok("why", task), sep="\n")
        if desk.redone() > 9:
            failed(
                f"the job was sent off a steady host that was only drained, and lost all its {desk.redone()} s of work"
            )
        passed(f"the job lost {desk.redone()} s")


case(body)
