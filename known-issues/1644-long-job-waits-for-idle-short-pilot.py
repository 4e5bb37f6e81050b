#!/usr/bin/env python3
"""A job of 2 s with --estimate 50m cannot save. A reclaimable pilot is idle. Of two steady ones, one is busy for hours, and the other is idle but ends in ten minutes.
Right: the job starts on the reclaimable one, as it does without the idle steady one (CONTROL=1). The lease is the default."""

from known_lib import *


def main():
    with small(lease="60s", slots=1) as g:
        a, site = g.admin, next((g.dir / "join").glob("*.site"))
        steady = ("--reclaimable=false", "--slots", 1, "--lifetime")
        add_pilot(g, "young", site, *steady, "48h")
        up = lambda n: a.ok("grid", "--json").rows()[0]["regions"][0]["pilots"] == n
        until(lambda: up(2), 60, "two pilots")
        busy = a.ok("submit", "--estimate", "10h", "--", "sleep", "200").text
        until(lambda: any(j["state"] == "running" for j in jobs(a, busy)), 60, "the long job runs")
        if not CONTROL:
            add_pilot(g, "old", site, *steady, "10m")
            until(lambda: up(3), 60, "three pilots")
        time.sleep(3)
        task = a.ok("submit", "--estimate", "50m", "--", "sleep", "2").text
        if a.once("wait", task, "--timeout", "60s").code == 0:
            passed(f"it ran on {attempts(a, task)[0]['pilot']}")
        show(a, "why", f"{task}.0")
        show(a, "grid")
        failed("after a minute it still waits, beside an idle pilot that fits it")


case(main)
