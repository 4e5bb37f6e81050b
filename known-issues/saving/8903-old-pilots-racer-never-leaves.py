#!/usr/bin/env python3
"""Right: a racer that is ahead when its rival is lost makes its images the job's own, as it does under a leader of 0.9.0.

The first attempt connects to a database after 5 s, and stores no more images. Its racer finds the database closed, and stores its own, on a pilot of TESS_OLD.
The first machine is lost, and 20 s later the racer's is reclaimed. With CONTROL=1 that pilot is of this build. Needs root.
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
        old = [] if CONTROL else ["sh", "-c", 'shift; exec "$0" "$@"', os.environ["TESS_OLD"]]
        second = g.pilot("--reclaimable=false", before=on_host("steady") + old)
        until(lambda: desk.redone(), 30, "the job is raced")
        time.sleep(10)
        first.kill()
        connection[0].close()
        time.sleep(20)
        done = desk.ticks[-1] / 4
        second.reclaim()
        desk.ticks.clear()
        g.pilot("--reclaimable=false", before=on_host("spare"))
        until(lambda: len(desk.ticks) > 32, 60, "the job runs again")
        print(g.ok("show", f"{task}.0").split("\nJob ")[-1], g.ok("why", task), sep="\n")
        if desk.reached() < done:
            failed(f"the racer had stored images for {done} s. 8 s after its reclaim the job is at {desk.reached()} s")
        passed(f"the racer had done {done} s, and the job is now at {desk.reached()} s")


case(body)
