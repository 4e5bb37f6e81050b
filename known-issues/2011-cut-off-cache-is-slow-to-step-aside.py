#!/usr/bin/env python3
# One of a region's two caches is cut off from the origin, the five stores and the matchmakers, and still reaches its twin.
# Right is: it steps aside after "about a lease" (here 12 s; four are allowed), and a job over outputs runs. CONTROL=1 cuts it from its twin too.
import time

from core_lib import CONTROL, Grid, isolate, verdict


def main() -> str | None:
    with Grid(lease="12s") as g:
        g.up(pilots=1, slots=8, twins=2, stores=5)
        task = g.submit("--count", 12, "--output", "out", "--", "sh", "-c", "echo {job} >out")
        assert g.done(task, 30)
        g.split([g.host("r0cache0")], [h for h in g.hosts if CONTROL or h.role != "cache"])
        began = time.monotonic()
        done = g.done(g.submit("--input-task", task, "--glob", "out", "--gather", "--", "cat", "{inputs}"), 130)
        leases = (time.monotonic() - began) / 12
        print(f"{leases:.1f} leases")
        if leases > 4:
            return f"the job {'ran' if done else 'had not run'} after {leases:.1f} leases"
        return None


isolate()
verdict(main)
