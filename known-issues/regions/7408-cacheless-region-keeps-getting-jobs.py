#!/usr/bin/env python3
"""A region's pilots cannot reach its caches, which are up and hold a dataset. Another region is sound and has two slots.

Right is: once that has lasted ten leases, a new task of 24 short jobs over that dataset ends within 20 leases, and the broken region takes at most six of them.
CONTROL=1 leaves the caches in reach."""

from regions_lib import *

LEASE = 2


def main():
    with Grid(f"{LEASE}s", regions=2) as g:
        for i in range(24):
            (g.work / f"archive/f{i:02}").write_bytes(os.urandom(200_000))
        g.start(regions=2)
        pilots = [g.pilot(f"r0pilot{i}", "s0", 4) for i in range(3)]
        g.admin.ok("dataset", "add", "d", "f*")
        run = lambda: g.submit("--dataset", "d", "--files-per-job", 1, "--", "md5sum", "{input}")
        g.admin.ok("wait", run())
        g.pilot("r1pilot", "s1", 2)
        if not CONTROL:
            g.split(pilots, [h for h in g.region("r0") if h.role == "cache"])
        for _round in range(3):
            task, began = run(), time.monotonic()
            while (c := g.counts(task)).get("committed", 0) + c.get(
                "failed", 0
            ) < 24 and time.monotonic() < began + 20 * LEASE:
                time.sleep(0.5)
            wasted = sum(
                a["region"] == "r0" and a.get("outcome") != "succeeded" for j in range(24) for a in g.attempts(task, j)
            )
            note(f"task {task}: {c} after {time.monotonic() - began:.0f} s; {wasted} attempts in r0 came to nothing")
        g.story(task, 3)
        g.say("grid", "--check")
        g.say("why", task)
        if c["committed"] < 24:
            return f"{24 - c['committed']} of 24 jobs of a later task had not committed after 20 leases"
        if wasted > 6:
            return f"over ten leases after its pilots lost their caches, the region still took {wasted} attempts of a new task of 24 jobs, and held it up"


isolate()
verdict(main)
