#!/usr/bin/env python3
"""A site's stores go back to a snapshot with one matchmaker of three. The grid's sites have changed since, while a second matchmaker was down.

The stores were all at that site, and one has been added at another. With REMOVE=1 they were at three sites, and one site's store has been removed.
Right: Bob does not get the number of Ann's task. CONTROL=1 makes the change before the snapshot."""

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
        g.init()
        g.grow(3)
        remove = os.environ.get("REMOVE")
        site = [g.server("store", f"store{i}", ("--site", "c0")) for i in range(2 if remove else 3)]
        far = [g.server("store", f"far{i}", ("--site", f"c{i}")) for i in ((1, 2) if remove else ())]
        ann, bob, (m0, m1, m2) = g.user("ann"), g.user("bob"), g.role("matchmaker")
        time.sleep(5)
        ann.ok("submit", "--", "true")
        time.sleep(1)

        def change():
            if remove:
                print(g.admin.once("admin", "node", "drain", "far2"))
                time.sleep(4)
                print(g.admin.ok("admin", "node", "remove", "far2"))
            else:
                g.server("store", "new", ("--site", "c1"))
            time.sleep(5)

        if CONTROL:
            change()
        for host in m2, *far:
            host.kill()
        for host in m1, *site:
            host.copy_disk(g.work / f"image-{host.name}")
        if not CONTROL:
            change()
        task = ann.ok("submit", "--name", "thesis", "--", "true").text
        for host in m0, m1, *site:
            host.kill()
        for host in m1, *site:
            host.put_disk(g.work / f"image-{host.name}")
        for host in m1, m2, *site, *far:
            host.start()
        return race(g, ann, bob, task, 2, [m0])


verdict(main)
