#!/usr/bin/env python3
"""Right: a reclaim with notice costs an --auto-save job at most an interval, if a machine of its class is left.

The first attempt connects to a database after 5 s, and stores no more images. Its racer finds the database closed, and stores its own.
The racer's host is drained, and the first machine is lost. 20 s later the drained pilot is stopped with notice, as for a reboot.
A third machine of the same class is busy until then. With CONTROL=1 there is no drain. Needs root.
"""

from saving_lib import *

CONNECTS = "database = socket.socket(); database.connect_ex(('127.0.0.1', port)) and database.close()"


def body():
    with Grid(lease="2s") as g:
        desk = Desk()
        first = g.pilot(before=on_host("spot"))
        command = desk.command(600, 5)
        command[2] = TICKER.replace('database = socket.create_connection(("127.0.0.1", port))', CONNECTS)
        task = g.ok("submit", "--estimate", "10m", "--auto-save", "--save-every", "3s", "--", *command)
        connection = desk.database.accept()
        desk.database.close()
        until(lambda: desk.reached() > 12, 60, "the job has run for 12 s")
        second = g.pilot("--reclaimable=false", before=on_host("steady"))
        until(lambda: desk.redone(), 30, "the job is raced")
        if not CONTROL:
            g.ok("admin", "site", "drain", "r0-s0", "--host", "steady")
        other = g.ok("submit", "--estimate", "10m", "--", "sleep", "600")
        g.pilot("--reclaimable=false", before=on_host("busy"))
        until(lambda: g.job(other)["state"] == "running", 20, "the third machine is busy")
        time.sleep(8)
        first.kill()
        connection[0].close()
        time.sleep(20)
        done = desk.ticks[-1] / 4
        second.reclaim()
        desk.ticks.clear()
        g.ok("cancel", other)
        until(lambda: len(desk.ticks) > 32, 60, "the job runs again")
        print(g.ok("show", f"{task}.0").split("\nJob ")[-1], g.ok("why", task), sep="\n")
        if desk.reached() < done:
            failed(f"the racer had stored images for {done} s. 8 s after its reclaim the job is at {desk.reached()} s")
        passed(f"the racer had done {done} s, and the job is now at {desk.reached()} s")


case(body)
