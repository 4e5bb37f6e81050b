#!/usr/bin/env python3
"""Five matchmakers of 0.5.0, of which four have been upgraded. The fifth is stopped to be moved, the leader changes
meanwhile, and the fifth is started with its folder at the new address, as the guide says.
Right: it votes again (O5, C37), or something says what to do.
CONTROL=1 upgrades none. CONTROL=new upgrades all five."""

from hand_lib import *


def case():
    with Hand(OLD5, 5, "3s", caches=1, relays=1) as g:
        *rest, mover = members = g.role("matchmaker")
        for n in {"1": [], "new": members}.get(os.environ.get("CONTROL"), rest):
            g.swap(n)
            assert g.check(tess=NEW)[0]
        stop(mover)
        time.sleep(2)
        g.swap(lead := g.leader(), lead.argv[0])
        time.sleep(3)
        mover.address = mover.argv[mover.argv.index("--listen") + 1] = g.address()
        mover.start()
        passed, said = g.check(30)
        if passed:
            return "it votes at its new address"
        quorum = g.once("admin", "quorum").text.splitlines()[-1]
        g.swap(mover)
        raise Bug(f"after 30 s: {said}; {quorum}. Upgrading it mends that: {g.check(20, tess=NEW)[0]}")


main(case)
