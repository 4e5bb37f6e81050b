#!/usr/bin/env python3
# The central stores are nearly full, so outputs of region r0 overflow to region r1's stores. `rm` then frees the centre, and the
# check passes. Twenty leases later r1 is lost. Right: outputs made outside r1 have gone home, and outlive it.
# CONTROL=1 restarts one store of r1 after the `rm`, which makes the stores look for strays.
from stores_lib import *

JOBS = 24


def case():
    with grid("--regions", 2, "--pilots", 1, "--caches", 1, "--slots", 4, "--lease", "3s") as g:
        for n in g.role("store"):
            restart(n, "--size", "30000000B")
        settle(g)
        old = produce(g.admin, 34, 1_000_000, "--site", "r0-s0")
        regional = [
            add_server(g, "store", f"asia-{i}", ("--region", "r1", "--site", site))
            for i, site in enumerate(("tokyo", "seoul"))
        ]
        assert until(lambda: len(space(g)) == 5, 30)
        time.sleep(8)
        task = produce(g.user("ana"), JOBS, 1_000_000, "--site", "r0-s0")
        time.sleep(10)
        print("when full:", space(g), flush=True)
        g.admin.ok("rm", old)
        time.sleep(10)
        if CONTROL:
            restart(regional[0])
        time.sleep(50)
        print("later:", space(g), check(g, 10), flush=True)
        for n in regional:
            n.kill()
            n.wipe()
        for n in regional:
            n.start()
        print(check(g, 15))
        good, _ = fetch(g, task)
        if good < JOBS:
            raise Bug(f"{JOBS - good} of {JOBS} outputs of region r0 were lost with region r1")
        return f"all {JOBS} outputs are whole"


main(case)
