#!/usr/bin/env python3
"""Caches of 64 MB, stores with room, and a job that saves 10 MB every 2 s. After 20 s its pilot gets notice, and the program saves in time.
Right: it resumes within a few saves of where it was, or is failed early with the reason. CONTROL=1 saves 1 MB."""

from known_lib import *


def main():
    with small("--cache-size", "64MB") as g:
        a, desk, pilot = g.admin, Desk(), g.role("pilot")[0]
        args = [
            "--checkpoint",
            "state",
            "--save-every",
            "2s",
            "--discard-files",
            "--",
            "python3",
            "-c",
            counter(desk, 1_000_000 if CONTROL else 10_000_000, 5000),
        ]
        promise = re.findall(r"a reclaim costs.*", a.ok("submit", "--dry-run", *args).text)
        task = a.ok("submit", *args).text
        until(lambda: len(desk.said("tick")) >= 100 or jobs(a, task)[0]["state"] == "failed", 90, "100 ticks", 1)
        jobs(a, task)[0]["state"] != "failed" or passed("it fails early")
        show(a, "why", task)
        show(a, "why", f"{task}.0")
        show(a, "status", task)
        show(a, "grid", "--check")
        pilot.signal(signal.SIGTERM)
        until(lambda: not pilot.alive(), 40, "the pilot leaves")
        done = len(desk.said("tick"))
        restart(pilot)
        until(lambda: resumed_at(desk), 60, "the job resumes")
        text = f"after a reclaim with notice at tick {done}, the job resumed at {resumed_at(desk)[0]}; --dry-run had said {promise}"
        failed(text) if resumed_at(desk)[0] < done - 30 else passed(text)


case(main)
