#!/usr/bin/env python3
# A region's two stores lose their way to the centre. Its relay, cache and pilot still reach everything, the central stores included.
# Right is: the region's jobs commit on the central stores. CONTROL=1 kills those two stores instead. Needs root.
import os
import time

from stress_lib import CONTROL, Grid, isolate, verdict

REGIONS = int(os.environ.get("REGIONS", 1))


def main():
    with Grid("3s", regions=REGIONS) as g:
        g.up(regions=REGIONS, slots=4)
        stores = [g.server("store", f"r0store{i}", ("--region", "r0", "--site", f"town{i}")) for i in range(2)]
        time.sleep(3)
        g.settle()
        assert g.done(g.submit("--", "echo", "a"), 30)
        if CONTROL:
            for store in stores:
                store.kill()
        else:
            g.split(stores, [h for h in g.hosts if not h.name.startswith("r0")])
        time.sleep(8)
        began = time.monotonic()
        task = g.submit("--count", 8, "--", "echo", "{job}")
        ok = g.done(task, int(os.environ.get("PATIENCE", 90)))
        print(f"{g.states(task)} after {time.monotonic() - began:.0f} s")
        if not ok:
            g.explain(task)
            job = next(j["job"] for j in g.jobs(task) if j["state"] != "committed")
            print(*g.admin.ok("show", f"{task}.{job}").text.splitlines()[-3:], sep="\n")
            return f"beside three sound central stores, the jobs are {g.states(task)}"


isolate()
verdict(main)
