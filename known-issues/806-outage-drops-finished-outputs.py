#!/usr/bin/env python3
"""A job finishes while the matchmakers are down, for 12 leases; stores and caches are up. The pilot has --idle-exit of 10 leases, as by default.
Right: the job commits without running again. CONTROL=1 ends the outage after 4 leases."""

from known_lib import *


def main():
    with small() as g:
        a, desk, pilot = g.admin, Desk(), g.role("pilot")[0]
        option(pilot, "--idle-exit", "30s")
        restart(pilot)
        task = a.ok("submit", "--", "sh", "-c", f"{desk.curl}/wait/go; echo done > o").text
        until(lambda: desk.waiting("go"), 40, "the job runs")
        time.sleep(5)
        for m in g.role("matchmaker"):
            m.kill()
        desk.open("go")
        time.sleep(12 if CONTROL else 40)
        print(log_of(g, pilot))
        for node in g.role("matchmaker") + [pilot] * (not pilot.alive()):
            node.start()
        a.once("wait", task, "--timeout", "60s").code == 0 or broken(str(jobs(a, task)))
        passed("it ran once") if desk.waiting("go") == 1 else failed(
            "the finished job's output was dropped, and it ran again"
        )


case(main)
