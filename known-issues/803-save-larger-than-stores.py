#!/usr/bin/env python3
"""Caches of 64 MB, stores of 150 MB, and only a reclaimable pilot. A job saves 10 MB every 2 s, and then its pilot gets notice.
Right: it resumes within a few saves of where it was (P6). CONTROL=1 saves 1 MB."""

from known_lib import *


def main():
    with small("--cache-size", "64MB") as g:
        a, desk, (pilot,) = g.admin, Desk(), g.role("pilot")
        for store in g.role("store"):
            restart(store, "--size", "150MB")
        until(lambda: a.once("grid", "--check").code == 0, 60, "the stores are back")
        program = counter(desk, 1_000_000 if CONTROL else 10_000_000, 5000)
        a.ok("submit", "--checkpoint", "state", "--save-every", "2s", "--discard-files", "--", "python3", "-c", program)
        until(lambda: len(desk.said("tick")) >= 60, 90, "60 ticks")
        pilot.signal(signal.SIGTERM)
        until(lambda: not pilot.alive(), 60, "the pilot leaves")
        done = len(desk.said("tick"))
        restart(pilot)
        until(lambda: resumed_at(desk), 60, "the job resumes")
        (failed if resumed_at(desk)[0] < done - 30 else passed)(
            f"it had reached tick {done}, and resumed at {resumed_at(desk)[0]}"
        )


case(main)
