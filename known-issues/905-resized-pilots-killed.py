#!/usr/bin/env python3
# Right: a restarted factory stops running pilots only if a limit is passed. Here four pilots of one core run under
# max_cores: 4, the admin asks for pilots of four cores from now on, and restarts the factory. The four pilots are still
# within max_cores, so their jobs, which cannot save, must go on. CONTROL=1: the factory restarts with the same file.
import time

from sites_lib import *


def case():
    with site() as s:
        settings = lambda cores: dict(
            backend="commands", commands=s.batch(), max_cores=4, pilot={"cores": cores, "notice": "2s"}
        )
        task = s.submit("--count", 4, "--", "sleep", "600")
        factory = s.factory(**settings(1))
        must(lambda: s.states(task) == ["running"] * 4, 40, "four running jobs")
        time.sleep(2)
        before = s.running()
        factory.terminate(), factory.wait()
        s.factory(**settings(1 if CONTROL else 4))
        time.sleep(12)
        left = set(before) & set(s.running())
        said = f"{len(left)} of {len(before)} busy pilots are left, within max_cores all along; the jobs are {s.states(task)}"
        if len(left) < len(before):
            raise Bug(said)
        return said


main(case)
