#!/usr/bin/env python3
"""A 0.4 grid is upgraded in the stated order. With one matchmaker new and leading, an admin drains a site. That leader
is then restarted, and a 0.4 member takes over. Needs $TESS_OLD.
Right: the drain is refused until all are new (O13), or the site gets no job until `resume` (S20).
CONTROL=1 upgrades all three first."""

from operator_lib import CONTROL, Bug, check, leader, main, old_grid, stop, until, upgrade


def case():
    with old_grid("--regions", 1, "--pilots", 1, "--lease", "3s", "--caches", 1) as g:
        a, members = g.admin, g.role("matchmaker")
        for n in members if CONTROL else members[:1]:
            upgrade(n)
            assert check(g)[0]
        for _ in range(12):
            if (now := leader(g)) is members[0]:
                break
            stop(now)
            now.start()
            assert check(g)[0]
        assert leader(g) is members[0] and check(g)[0]
        if a.once("admin", "site", "drain", "r0-s0").code:
            return "the drain was refused"
        task = a.ok("submit", "true").text
        assert a.once("wait", task, "--timeout", "4s").code == 75
        stop(members[0])
        members[0].start()
        assert until(lambda: leader(g) is not members[0], 10)
        if a.once("wait", task, "--timeout", "15s").code == 0:
            raise Bug("the drain was accepted, and the site ran a job under the next leader")
        return "the drained site got no job"


main(case)
