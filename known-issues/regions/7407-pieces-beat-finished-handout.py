#!/usr/bin/env python3
"""A cut-off region finishes a stocked job of four steps, and parks its output. The other region has begun it in pieces, and has lost its pilot.

Right is: the finished output commits when the link returns, and no step runs after that.
CONTROL=1 gives the other region no pilot, so that the job is not cut."""

from regions_lib import *

LEASE = 3


def main():
    with Grid(f"{LEASE}s", regions=2) as g:
        g.start(regions=2)
        g.pilot("r0pilot", "s0", 1)
        first = g.submit("--site", "s0", "--", "sleep", 8)
        until(lambda: g.counts(first).get("running") == 1, 60, "the first job runs")
        task = g.submit(
            "--slices",
            4,
            "--estimate",
            "2h",
            "--output",
            "t",
            "--merge",
            'sh -c "cat {parts} > {output}"',
            "--",
            "sh",
            "-c",
            "date +%s > t; sleep 5 # {slice}",
        )
        g.each_relay("r0", "stock_jobs", 1)
        rules = g.cut("r0")
        note("cut")
        g.each_relay("r0", "kept_reports", 2)
        note("the output is parked")
        if not CONTROL:
            far = g.pilot("r1pilot", "s1", 4)
            until(lambda: g.counts(task).get("running"), 60, "the other region starts it")
            time.sleep(1.5)
            far.kill()
            note("r1's pilot is lost")
        g.heal(rules)
        healed = time.time()
        until(lambda: g.counts(task).get("committed"), 120, "the job ends")
        note("committed")
        g.story(task)
        g.admin.ok("get", task, g.work / "out")
        if late := sum(int(t) >= int(healed) for t in (g.work / "out/0/t").read_text().split()):
            return f"the finished output was refused, and {late} of its 4 steps ran again after the cut"


isolate()
verdict(main)
