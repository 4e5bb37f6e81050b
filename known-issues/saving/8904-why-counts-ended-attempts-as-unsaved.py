#!/usr/bin/env python3
"""Right: `tess why TASK` warns that saves are not being kept only of attempts that are running.

The first attempt of an --auto-save job holds a connection to a database, and its machine is lost. The next finds the database closed, and stores its images.
With CONTROL=1 the first finds it closed too.
"""

from saving_lib import *

CONNECTS = "database = socket.socket(); database.connect_ex(('127.0.0.1', port)) and database.close()"


def body():
    with Grid(lease="2s") as g:
        desk = Desk()
        first = g.pilot("--reclaimable=false")
        command = desk.command(600, 0)
        command[2] = TICKER.replace('database = socket.create_connection(("127.0.0.1", port))', CONNECTS)
        if CONTROL:
            desk.database.close()
        task = g.ok("submit", "--auto-save", "--save-every", "2s", "--", *command)
        until(lambda: desk.reached() > 5, 60, "the job has run for 5 s")
        first.kill()
        desk.database.close()
        g.pilot("--reclaimable=false")
        until(lambda: desk.reached() > 8, 60, "the job has run for 8 s")
        print(of_task := g.ok("why", task), of_job := g.ok("why", f"{task}.0"), sep="\n")
        if "cannot be saved just now" in of_job:
            broken("the second attempt is not saved")
        if "are not being kept" in of_task:
            failed("the task's only running attempt is saved, and `why` says that it is not")
        passed("no warning")


case(body)
