#!/usr/bin/env python3
"""Right: slots that are held for a user stay held until --hold-for has passed, whatever other users submit.

Alice holds both slots for ten minutes, and Bob's long jobs wait. Carol then submits a task with --site, and cancels it.
Alice's next task must start at once. With CONTROL=1 Carol leaves --site out.
"""

from design_lib import *


def body():
    with Grid("--regions", 1, "--pilots", 1, "--slots", 2, "--lease", "6s") as g:
        alice, bob, carol = map(g.user, ("alice", "bob", "carol"))
        pool = ("submit", "--count", 2, "--hold-slots", 2, "--hold-for", "10m", "--", "sleep", "1")
        g.ok("wait", g.ok(*pool, config=alice), "--timeout", "60s", config=alice)
        long = g.ok("submit", "--count", 4, "--", "sleep", "300", config=bob)
        time.sleep(4)
        if g.status(long)["running"]:
            broke("the slots were never held")
        other = g.ok("submit", "--count", 1, *([] if CONTROL else ["--site", "r0-s0"]), "--", "true", config=carol)
        time.sleep(2)
        g.ok("cancel", other, config=carol)
        time.sleep(2)
        taken, began = g.status(long)["running"], time.monotonic()
        if g.once("wait", g.ok(*pool, config=alice), "--timeout", "30s", config=alice).returncode:
            bug(
                f"Carol's task with --site ended Alice's holds: Bob's jobs took {taken} of her 2 slots, and her next task had not run after 30 s"
            )
        right(f"Alice's next task ran in {time.monotonic() - began:.1f} s")


case(body)
