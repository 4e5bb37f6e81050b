#!/usr/bin/env python3
"""An operator lowers the lease from 10 minutes to 10 seconds while jobs run.
Right: the jobs commit when they end, and the next ones start. CONTROL=1 leaves the lease as it is."""

from operator_lib import *


def case():
    with grid("--regions", 1, "--pilots", 1, "--slots", 3, "--caches", 1, "--lease", "10min") as g:
        task = g.admin.ok("submit", "--count", 6, "--", "sleep", 15).text
        time.sleep(4)
        apply(g, lease="10min" if CONTROL else "10s")
        r = g.admin.once("wait", task, "--timeout", "75s")
        if r.code:
            raise Bug(f"30 s of work: {r.err.splitlines()[-1]}; {check(g, 1)[1]}")
        return "the task ended in time"


main(case)
