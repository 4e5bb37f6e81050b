#!/usr/bin/env python3
# A user stores one output of 36 MB on stores of 45 MB, and then runs `echo`. The matchmakers are restarted in between.
# Right: it runs, since users wait only at 19 times the free room (R7). CONTROL=1 stores the same bytes as 36 outputs.
from stores_lib import *


def case():
    with grid(*SMALL) as g:
        for n in g.role("store"):
            restart(n, "--size", "45000000B")
        settle(g)
        user = g.user("ana")
        produce(user, *((36, 1_000_000) if CONTROL else (1, 36_000_000)))
        time.sleep(3)
        for n in g.role("matchmaker"):
            stop(n)
        for n in g.role("matchmaker"):
            n.start()
        time.sleep(10)
        task = submit(user, "--", "echo", "hello")
        if not done(user, task, 45):
            raise Bug(f"echo waits, with the stores at {space(g)}: {show(user, 'why', task).text}")
        return "echo ran"


main(case)
