#!/usr/bin/env python3
"""A full cache alone loses the matchmakers. A streaming job is then bound on its warm input, and others read a larger file.
Right: the bound job's blocks stay, so the origin sends its input once. CONTROL=1 leaves the cut out. Needs root."""

import json
import subprocess
import time

from stress_lib import *


def main():
    with Grid("60s") as g:
        g.up(pilots=1, slots=2)
        cache, origin, log, size = g.host("r0cache0"), g.host("origin"), g.work / "sent.jsonl", 20_000_000
        cache.argv[cache.argv.index("--size") + 1] = "64MB"
        origin.argv += ["--access-log", str(log)]
        for host in cache, origin:
            host.kill()
            host.start()
        g.dataset("mine", 1, size)
        g.dataset("big", 1, 150_000_000)

        def cat(name):
            command = ["tess", "cat", "--config", g.admin.config, "--region", "r0", name, f"{name}/f0000"]
            subprocess.run(command, stdout=subprocess.DEVNULL, check=True, timeout=90)

        cat("mine")
        time.sleep(3)  # for the leader to hear that it is warm
        if not CONTROL:
            for matchmaker in g.role("matchmaker"):
                g.drop(cache, matchmaker)
                g.drop(matchmaker, cache)
        script = "sleep 35; curl -sf {input} | md5sum"
        task = g.submit("--dataset", "mine", "--stream", "--", "sh", "-c", script)
        until(lambda: g.states(task) == {"running": 1}, 30, "the job runs")
        for _ in range(2):
            cat("big")
        if not g.done(task, 60):
            g.explain(task)
            return "the job did not commit"
        sent = sum(r["length"] for r in map(json.loads, log.read_text().splitlines()) if r["path"] == "mine/f0000")
        return f"the origin sent the bound job's input {sent / size:.1f} times" if sent > 1.05 * size else None


isolate()
verdict(main)
