#!/usr/bin/env python3
"""A release can be rolled back (O9), and a factory starts pilots when there is work for them (S13). Needs $TESS_OLD and curl.

A site with program: auto has run 0.7.0, and is set back to 0.6.0, whose pilots cannot fill {seed}. Then four jobs with {seed} are submitted.
Right: in 60 cycles the factory starts at most 12 pilots for them, which is three times its max_pilots. CONTROL=1 has the site on 0.6.0 from the start.
"""

from sites_lib import *


def case():
    with site() as s:
        a = s.admin
        a.ok("admin", "release", "add", "0.7.0", TESS)
        a.ok("admin", "release", "add", "0.6.0", os.environ["TESS_OLD"])
        a.ok("admin", "release", "set", "0.6.0" if CONTROL else "0.7.0")
        s.factory(
            backend="commands",
            commands=s.batch(),
            max_pilots=4,
            pilot={"cores": 1, "memory": "2GB", "disk": "2GB", "program": "auto"},
        )
        if not s.done(s.submit("--", "true"), 40):
            raise RuntimeError("the site runs nothing")
        a.ok("admin", "release", "set", "0.6.0")
        must(lambda: not s.running(), 30, "the pilots' end")
        time.sleep(3)
        before, task = len(s.started()), s.submit("--count", 4, "--", "echo", "{seed}")
        time.sleep(60)
        started = len(s.started()) - before
        said = f"in 60 cycles the factory started {started} pilots that could run nothing; the jobs are {set(s.states(task))}; grid --check exits {a.once('grid', '--check').code}"
        if started > 12:
            raise Bug(said)
        return said


main(case)
