#!/usr/bin/env python3
"""Loads a region's two relays with simulated pilots, through a cut and after it. See limits-relay.md.

Run it as root from the repository's root, with a fresh `tess` on PATH. It exits 3 if finished or running work was
thrown away, or slots are idle a minute after the cut.
PILOTS (20,000), TASKS (1), LOSS (0.01) and AFTER (180 seconds) set the load.
FAULTS=1 also kills the leader during the cut, and a relay as the cut ends.
The lease is the default. The link has 150 ms, and 100 Mb/s for each 20,000 pilots."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "known-issues/regions"))
from regions_lib import Crowd, Grid, Link, isolate, note, setting, until, verdict

PILOTS, TASKS, FAULTS = int(setting("PILOTS", 20_000)), int(setting("TASKS", 1)), setting("FAULTS", 0)
COUNTS = ("pilots", "computing", "handouts", "parked", "again", "stopped_first", "failed_calls")


def main():
    with Grid("60s") as g:
        g.start()
        crowd, link = Crowd(g, "-length", 1800), Link(12.5e6 * max(1, PILOTS / 20_000), 0.15)
        link.between(g.region("r0"), [h for h in g.hosts if h not in g.region("r0")])
        relays = g.role("relay")
        with ThreadPoolExecutor(4) as pool:
            submit = ("--count", 5 * PILOTS // TASKS, "--estimate", "30m", "--", "analyse")
            list(pool.map(lambda _: g.submit(*submit), range(TASKS)))

        def each(metrics, name, unit=1):
            return "/".join(f"{m.get(name, -unit) / unit:.0f}" for m in metrics)

        def watch(label, seconds):
            for _ in range(round(seconds / 15)):
                sent = link.sent[1]
                time.sleep(15)
                now = [g.metrics(r) for r in relays]
                note(
                    f"{label:6}",
                    *(f"{name} {crowd.totals[name]:.0f}" for name in COUNTS),
                    f"| stock {each(now, 'tess_relay_stock_jobs')} kept {each(now, 'tess_relay_kept_reports')}",
                    f"| cpu s {each(now, 'process_cpu_seconds_total')}",
                    f"MB {each(now, 'process_resident_memory_bytes', 1e6)}",
                    f"| kB/s out {(link.sent[1] - sent) / 15e3:.0f}",
                )

        crowd.tell("add", PILOTS)
        for _ in range(20):
            watch("before", 15)
            if all(g.metrics(r).get("tess_relay_stock_jobs", 0) >= 2 * PILOTS for r in relays):
                break
        crowd.tell("cut", 1)
        rules = g.cut("r0")
        watch("cut", 45)
        for _ in range(2):  # an hour of a cut, in short
            crowd.tell("finish", 1)
            watch("cut", 15 * max(1, PILOTS // 20_000))
        crowd.tell("leave", 0.3)
        if FAULTS:
            leader = g.leader()
            leader.kill()
            leader.start()
        watch("wave", 15)
        if FAULTS:
            relays[0].kill()
            relays[0].start()
            until(lambda: g.metrics(relays[0]), 60, "the relay serves")
        link.loss.value, before = setting("LOSS", 0.01), crowd.totals
        g.heal(rules)
        crowd.tell("cut", 0)
        crowd.tell("add", 0.3 * PILOTS)
        watch("after", 60)
        idle = crowd.totals["pilots"] - crowd.totals["computing"]  # bug 8842
        watch("after", setting("AFTER", 180) - 60)
        g.say("grid", "--check", lines=8)
        again, stopped = (crowd.totals[name] - before[name] for name in ("again", "stopped_first"))
        idle = max(idle, crowd.totals["pilots"] - crowd.totals["computing"])
        if again or stopped or idle > PILOTS / 20:
            return f"{again:.0f} finished jobs ran again, {stopped:.0f} others were lost, and {idle:.0f} slots idle"


isolate()
verdict(main)
