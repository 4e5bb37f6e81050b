#!/usr/bin/env python3
# Right: a factory starts only pilots that would find ready work. One with an --only-user alice token starts none
# while only bob has jobs. CONTROL=1: nobody has jobs.
import time

from sites_lib import *


def case():
    with site() as s:
        _alice, bob = s.grid.user("alice"), s.grid.user("bob")
        s.token = s.issue("alice.token", "--only-user", "alice")
        if not CONTROL:
            s.submit("--count", 20, "--", "true", client=bob)
        s.factory(backend="commands", commands=s.batch(), max_pilots=3, pilot={"cores": 1, "idle": "2s"})
        time.sleep(25)
        if s.started():
            raise Bug(f"{len(s.started())} pilots were started in 25 s for jobs that they may not run")
        return "no pilot was started"


main(case)
