#!/usr/bin/env python3
"""In an upgrade from 0.4 the admin, who has the new tess, issues a site the --only-user token of the changelog's step 3
while a 0.4 matchmaker still leads. The upgrade is finished, and a pilot starts with that token. Needs $TESS_OLD.
Right: the request is refused (O13), or the pilot gets only that user's jobs (T3, S5).
CONTROL=1 issues it after the upgrade."""

from operator_lib import CONTROL, Bug, check, main, old_grid, stop, upgrade


def case():
    with old_grid("--regions", 1, "--pilots", 1, "--lease", "3s", "--caches", 1) as g:
        a, pilot = g.admin, g.role("pilot")[0]
        token = pilot.argv[pilot.argv.index("--join") + 1].removeprefix("@")
        issue = ["admin", "token", "issue", "site", "r0-s0", "--only-user", "alice", "--save", token]
        stop(pilot)
        if not CONTROL and a.once(*issue).code:
            return "the request was refused"
        for role in ("matchmaker", "store", "origin", "cache", "relay"):
            for n in g.role(role):
                upgrade(n)
                assert check(g)[0]
        if CONTROL:
            a.ok(*issue)
        pilot.argv = [word for word in pilot.argv if word != "--any-user"]
        alice, bob = g.user("alice"), g.user("bob")
        own, task = alice.ok("submit", "true").text, bob.ok("submit", "true").text
        upgrade(pilot)  # only now, because of bug 706
        assert alice.once("wait", own, "--timeout", "30s").code == 0
        if bob.once("wait", task, "--timeout", "10s").code == 0:
            raise Bug("`token issue --only-user alice` exited 0, and that token's pilot ran bob's job")
        return "the pilot ran only alice's job"


main(case)
