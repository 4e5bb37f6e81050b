#!/usr/bin/env python3
"""Right: a reclaim with notice costs an --auto-save job at most an interval, if an idle machine of its region can resume its image.

The program holds a connection to a database for its first 30 s, so after 22 s it is raced afresh on a steady machine of another class. From 30 s it stores images.
At 38 s its machine is reclaimed, while one of the same class is idle at the next site. With CONTROL=1 that one is at the same site. Needs root.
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
        until(lambda: desk.reached() > 22, 60, "the job has run for 22 s")
        g.pilot("--reclaimable=false", site="r0-s1", before=on_host("steady") + another_class(g))
        until(lambda: any(a["races"] for a in g.attempts(task)), 30, "the job is raced", 1)
        g.pilot(site="r0-s0" if CONTROL else "r0-s1", before=on_host("spare"))
        until(lambda: desk.reached() > 38, 60, "the job has run for 38 s")
        done = desk.reached()
        first.reclaim()
        time.sleep(8)
        now = max(desk.ticks[-4:]) / 4
        print(g.ok("show", f"{task}.0").split("\nJob ")[-1], g.ok("why", task), sep="\n")
        if now < done - 3:
            failed(f"the job had saved {done} s of work. 8 s after a reclaim it is at {now} s, beside an idle machine")
        passed(f"the job had done {done} s, and is now at {now} s")


case(body)
