#!/usr/bin/env python3
# Right: a region has two caches and two origins, each with 24 files of 1 MB. cache0 cannot reach origin B, cache1 cannot reach origin A, and jobs
# need both. The caches take turns (caching.md, bug 1465), so the 48 jobs, which take under 5 s with no cut, commit within 30 leases.
# CONTROL=1 leaves the cuts out. Needs root.
import os
import time

from stress_lib import *


def main():
    with Grid("3s") as g:
        g.up(pilots=1, slots=8, twins=2)
        (g.work / "b/side").mkdir(parents=True)
        for i in range(24):
            (g.work / f"b/side/f{i:02}").write_bytes(os.urandom(1_000_000))
        b = g.server("origin", "originb", options=("--archive", str(g.work / "b")))
        time.sleep(3)
        g.dataset("main", 24, 1_000_000)
        g.admin.ok("dataset", "add", "side", "side")
        g.busy()
        if not CONTROL:
            g.drop(g.host("r0cache0"), b)
            g.drop(g.host("r0cache1"), g.host("origin"))
        tasks = [g.submit("--dataset", name, "--", "md5sum", "{inputs}") for name in ("side", "main")]
        end = time.monotonic() + 90
        if all(g.done(task, end - time.monotonic()) for task in tasks):
            return None
        g.explain(tasks[1])
        return f"after 30 leases the jobs are {[g.states(task) for task in tasks]}"


isolate()
verdict(main)
