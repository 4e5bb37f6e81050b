#!/usr/bin/env python3
"""Right: a racer on a steady machine goes on alone unless an image that is further on can be resumed.

The program holds a connection to a database for its first 30 s, so after 8 s it is raced afresh on a steady machine of another class, at the same site.
At 36 s the first machine, the only one of its class, is reclaimed. With CONTROL=1 the steady machine is at the next site. Needs root.
"""

from saving_lib import *


def body():
    with Grid(lease="2s") as g:
        layout = g.ok("admin", "layout").replace("sites: [r0-s0]", "sites: [r0-s0, r0-s1]")
        g.ok("admin", "apply", g.write("grid.yaml", layout + "\n"))
        desk = Desk()
        first = g.pilot(before=on_host("spot"))
        command = desk.command(600, 0)
        command[2] = TICKER.replace('print("done")', "    if i == 120: database.close()")
        task = g.ok("submit", "--estimate", "10m", "--auto-save", "--save-every", "3s", "--", *command)
        until(lambda: desk.reached() > 8, 60, "the job has run for 8 s")
        g.pilot(
            "--reclaimable=false", site="r0-s1" if CONTROL else "r0-s0", before=on_host("steady") + another_class(g)
        )
        until(lambda: desk.reached() > 36, 60, "the job has run for 36 s")
        racer = min(desk.ticks[-8:]) / 4
        first.reclaim()
        time.sleep(1)
        desk.ticks.clear()
        until(lambda: len(desk.ticks) > 12, 60, "the job runs again")
        print(g.ok("show", f"{task}.0").split("\nJob ")[-1], g.ok("why", task), sep="\n")
        if desk.reached() < racer - 3:
            failed(f"the steady racer was stopped after {racer} s, and the job is back at {desk.reached()} s")
        passed(f"the racer had done {racer} s, and the job is now at {desk.reached()} s")


case(body)
