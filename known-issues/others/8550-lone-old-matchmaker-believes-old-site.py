#!/usr/bin/env python3
"""A grid of one matchmaker and two stores, all at one site, has a snapshot taken. It gains a second site and two matchmakers, which have Ann's task.

Those are down when the first site goes back to the snapshot.
Right: the old matchmaker answers no user, so Bob does not get her number. CONTROL=1 leaves one of the site's stores as it was."""

import time

from history_lib import CONTROL, NetGrid, isolate, verdict


def submit(user, name, at):
    spec = {"name": name, "count": 1, "program": {"command": ["true"]}}
    status, answer = user.post("Tasks/Submit", {"key": name, "spec": spec}, at, 2)
    return status == 200 and answer["task"]


def race(bob, task):
    """Bob submits while the matchmakers that have Ann's task are down."""
    other, deadline = None, time.monotonic() + 20
    while time.monotonic() < deadline and not (other := submit(bob, "bobs", 0)):
        time.sleep(0.2)
    if other == task:
        return f"Ann's task was {task}, and Bob's is {other}"


def main():
    isolate()
    with NetGrid() as g:
        m0 = g.init()
        site = [g.server("store", f"store{i}", ("--site", "c0")) for i in range(2)]
        ann, bob = g.user("ann"), g.user("bob")
        time.sleep(5)
        ann.ok("submit", "--", "true")
        time.sleep(1)
        old = [m0, *site[: 1 if CONTROL else 2]]
        for host in old:
            host.copy_disk(g.work / f"image-{host.name}")
        far = g.server("store", "store2", ("--site", "c1"))
        time.sleep(5)
        g.grow(3)
        task = ann.ok("submit", "--name", "thesis", "--", "true").text
        for host in *g.role("matchmaker"), *site, far:
            host.kill()
        for host in old:
            host.put_disk(g.work / f"image-{host.name}")
        for host in m0, *site:
            host.start()
        return race(bob, task)


verdict(main)
