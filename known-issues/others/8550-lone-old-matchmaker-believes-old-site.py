#!/usr/bin/env python3
"""Two stores are at one site, and the third at another, which is down. The first site goes back to a snapshot from when the grid had one matchmaker.

Two more matchmakers had joined, and have Ann's task. They are down for a while. SOLE=1 never adds them.
Right: the old matchmaker answers no user, so Bob does not get her number. CONTROL=1 leaves one of the site's stores as it was."""

import os
import time

from history_lib import CONTROL, NetGrid, isolate, verdict


def submit(user, name, at):
    spec = {"name": name, "count": 1, "program": {"command": ["true"]}}
    status, answer = user.post("Tasks/Submit", {"key": name, "spec": spec}, at, 2)
    return status == 200 and answer["task"]


def race(g, ann, bob, task, at, late):
    """Bob submits while the matchmakers that have Ann's task are down. Then they return."""
    other, deadline = None, time.monotonic() + 20
    while time.monotonic() < deadline and not (other := submit(bob, "bobs", at)):
        time.sleep(0.2)
    print(g.standings())
    for host in late:
        host.start()
    time.sleep(12)
    status, answer = ann.api("Tasks/Status", {"task": task})
    print(task, other, status, str(answer)[:200])
    if other == task:
        return f"Ann's task was {task}, and Bob's is {other}. She now gets {status} {str(answer)[:200]}"


def main():
    isolate()
    with NetGrid() as g:
        m0 = g.init()
        site = [g.server("store", f"store{i}", ("--site", "c0")) for i in range(2)]
        far = g.server("store", "store2", ("--site", "c1"))
        ann, bob = g.user("ann"), g.user("bob")
        time.sleep(5)
        ann.ok("submit", "--", "true")
        time.sleep(1)
        far.kill()
        old = [m0, *site[: 1 if CONTROL else 2]]
        for host in old:
            host.copy_disk(g.work / f"image-{host.name}")
        if not os.environ.get("SOLE"):
            g.grow(3)
        task = ann.ok("submit", "--name", "thesis", "--", "true").text
        for host in *g.role("matchmaker"), *site:
            host.kill()
        for host in old:
            host.put_disk(g.work / f"image-{host.name}")
        for host in m0, *site, far:
            host.start()
        return race(g, ann, bob, task, 0, g.role("matchmaker")[1:])


verdict(main)
