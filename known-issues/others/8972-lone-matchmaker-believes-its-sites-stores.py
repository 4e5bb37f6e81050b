#!/usr/bin/env python3
"""A sole matchmaker shares its site with two stores. The third, at another site, is down while they confirm Ann's task.

The site goes back to a snapshot from before that, and all three stores are started.
Right: Bob does not get her number. CONTROL=1 leaves one of the site's stores as it was."""

import time

from history_lib import CONTROL, NetGrid, isolate, verdict


def submit(user, name):
    spec = {"name": name, "count": 1, "program": {"command": ["true"]}}
    status, answer = user.post("Tasks/Submit", {"key": name, "spec": spec}, 0, 2)
    return status == 200 and answer["task"]


def main():
    isolate()
    with NetGrid() as g:
        m0 = g.init()
        *site, far = [g.server("store", f"store{i}", ("--site", f"c{i // 2}")) for i in range(3)]
        ann, bob = g.user("ann"), g.user("bob")
        time.sleep(5)
        ann.ok("submit", "--", "true")
        far.kill()
        old = [m0, *site[: 1 if CONTROL else 2]]
        for host in old:
            host.copy_disk(g.work / f"image-{host.name}")
        task = ann.ok("submit", "--name", "thesis", "--", "true").text
        for host in m0, *site:
            host.kill()
        for host in old:
            host.put_disk(g.work / f"image-{host.name}")
        for host in *site, far, m0:
            host.start()
        other, deadline = None, time.monotonic() + 12
        while time.monotonic() < deadline and not (other := submit(bob, "bobs")):
            time.sleep(2)
        if other == task:
            return f"Ann's task was {task}, and Bob's is {other}"


verdict(main)
