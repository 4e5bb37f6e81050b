#!/usr/bin/env python3
"""Right: whatever run time one pilot reports for its job, the grid goes on running other users' jobs, and the leader's memory stays small.

A mock pilot, with a token that is limited to one user's jobs, takes one such job, and says that it has run for 1e15 s and waited
for input for half of that. With CONTROL=1 it says 10 s.
"""

from design_lib import *

WALL = 10.0 if CONTROL else float(os.environ.get("WALL", 1e15))
MOST_MB = 3000  # at which the script kills the leader, to spare the machine


def body():
    with Grid("--regions", 1, "--pilots", 1, "--slots", 2, "--lease", "6s") as g:
        alice, bob = g.user("alice"), g.user("bob")
        g.ok("admin", "token", "issue", "site", "r0-s0", "--only-user", "alice", "--save", g.work / "alice.token")
        line, leader = Line(g, g.work / "alice.token", "mock"), g.leader()
        g.ok("submit", "--count", 1, "--cores", 8, "--", "true", config=alice)  # only the mock has room for it
        bindings = until(lambda: line.sync(77, 8).get(2), 30, "the mock has a job")
        attempt = parse(bindings[0])[1][0]
        held = lambda wall: (4, message((1, attempt), (2, 2), (3, message((1, wall), (3, wall / 2)))))
        line.sync(77, 8, held(1.0))
        before = g.rss(leader)
        line.sync(77, 8, held(WALL))
        peak, began, done = [before], time.monotonic(), threading.Event()

        def watch():
            while not done.wait(0.1) and peak[0] < MOST_MB:
                peak[0] = max(peak[0], g.rss(leader))
            if peak[0] >= MOST_MB:
                g.kill(leader)
                peak.append(time.monotonic() - began)

        threading.Thread(target=watch, daemon=True).start()
        task = g.ok("submit", "--count", 1, "--", "true", config=bob)
        ran = g.once("wait", task, "--timeout", "40s", config=bob).returncode == 0
        took = time.monotonic() - began
        done.set()
        print(
            f"bob's job {'ran' if ran else 'did not run'} in {took:.1f} s; the leader went from {before} MB to {peak[0]} MB"
        )
        if len(peak) > 1:
            bug(
                f"one figure from one pilot took the leader from {before} MB to {peak[0]} MB in {peak[1]:.0f} s; bob's job waited {took:.0f} s, until the script killed that leader"
            )
        if not ran:
            bug(
                f"after one figure from one pilot, bob's job did not run in 40 s on an idle pilot; the leader has {peak[0]} MB"
            )
        right(f"bob's job ran in {took:.1f} s, and the leader has {peak[0]} MB")


case(body)
