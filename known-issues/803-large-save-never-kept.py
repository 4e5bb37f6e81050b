#!/usr/bin/env python3
"""Caches of 256 MB and stores of 160 MB, all empty. A job saves 40 MB every 3 s, and its pilot gets notice after 20 s.
Right (B6): it resumes near where it was, or fails early with the reason. P6 lists this as a limit. CONTROL=1 saves 10 MB."""

from caches_lib import *


def main():
    with bench("--cache-size", "256MB") as g:
        a, desk, pilot = g.admin, Desk(), g.role("pilot")[0]
        for store in g.role("store"):
            restart(store, "--size", "160MB")
            time.sleep(1)
            g.settle()
        relaunch(pilot, "--reclaimable=true")
        task = a.ok(
            "submit",
            "--checkpoint",
            "state",
            "--save-every",
            "3s",
            "--discard-files",
            "--",
            "python3",
            "-c",
            counter(desk, 10_000_000 if CONTROL else 40_000_000, 5000),
        ).text
        until(lambda: len(desk.said("tick")) >= 100 or jobs(a, task)[0]["state"] == "failed", 90, "100 ticks", 1)
        jobs(a, task)[0]["state"] != "failed" or passed("it fails early")
        tell(a, "why", task)
        pilot.signal(signal.SIGTERM)
        until(lambda: not pilot.alive(), 40, "the pilot leaves")
        done = int(desk.said("tick")[-1][0])
        restart(pilot)
        until(lambda: resumed_at(desk), 60, "the job resumes")
        (failed if resumed_at(desk)[0] < done - 40 else passed)(
            f"after a reclaim with notice at tick {done}, the job resumed at {resumed_at(desk)[0]}"
        )


case(main)
