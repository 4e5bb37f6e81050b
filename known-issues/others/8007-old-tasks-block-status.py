#!/usr/bin/env python3
"""The stores are frozen, and twenty users each ask once for the jobs of an old task, whose records are there. Bob lists his tasks, which needs no store.
Right: he has his answer within 15 s (Q6, P5.2). CONTROL=1 leaves the old tasks' records with the matchmakers."""

from known_lib import *


def main():
    os.environ["GOMAXPROCS"] = "4"  # the leader has a turn to list for every four cores, and at least two
    with small(slots=4) as g:
        if not CONTROL:
            apply(g, archive_after="1s")
        bob, old = g.user("bob"), []
        for i in range(20):
            user = g.user(f"u{i}")
            old.append((user, user.ok("submit", "--wait", "--", "true").text.split()[0]))
        time.sleep(10)
        leader = re.findall(r"(\S+) .*leader", g.admin.ok("admin", "quorum").text)[0]
        restart(next(n for n in g.nodes if n.name == leader))  # so that the next has no records in memory
        bob.ok("submit", "--", "true")
        time.sleep(1)
        for store in g.role("store"):
            store.signal(signal.SIGSTOP)
        time.sleep(5)
        bob.ok("status")
        for user, task in old:
            threading.Thread(target=user.once, args=("jobs", task), daemon=True).start()
        time.sleep(2)
        began, reply = time.monotonic(), bob.once("status")
        took = time.monotonic() - began
        (failed if reply.code or took > 15 else passed)(
            f"Bob's status exited {reply.code} after {took:.0f} s {reply.err}"
        )


case(main)
