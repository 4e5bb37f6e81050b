#!/usr/bin/env python3
# Right: a pilot's folder is removed "when it leaves or next starts". A factory's pilots have no --dir. When one is killed, the next on
# that worker must clear its jobs' files away, or each kill takes more of the worker's disk for good. CONTROL=1: it gets SIGTERM.
import time

from sites_lib import *


def case():
    with site() as s:
        s.factory(backend="commands", commands=s.batch(), max_pilots=1, pilot={"cores": 1, "notice": "2s"})
        s.submit("--", "sh", "-c", "head -c 10000000 /dev/zero >big; sleep 600")
        files, seen = lambda: {f for f in s.work.glob("tess-pilot-*/**/big")}, set()
        for _ in range(3):
            seen |= must(lambda: files() - seen, 40, "a new attempt")
            time.sleep(0.5)
            os.kill(s.running()[0], signal.SIGTERM if CONTROL else signal.SIGKILL)
        must(lambda: files() - seen, 40, "a new attempt")
        time.sleep(3)
        if left := files() & seen:
            raise Bug(f"the work of {len(left)} of 3 killed pilots is still on the worker after the next has started")
        return "nothing is left"


main(case)
