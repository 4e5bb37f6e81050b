#!/usr/bin/env python3
"""Right: once the last server of 0.8 has been gone for ten leases, none can join again (docs/operators/upgrading.md). Needs TESS_OLD.
One cache is off during the upgrade, and starts again with 0.8 after twenty leases. CONTROL=1: it is upgraded with the others first."""

from install_lib import *

OLD = os.path.abspath(os.environ["TESS_OLD"])


def case():
    with installed(program=OLD, settings="lease: 2s", slots=0) as g:
        late = node(g, "cache-2")
        stop(late)
        for role in ("matchmaker", "store", "origin", "cache", "relay"):
            for n in g.role(role):
                if n is not late or CONTROL:
                    upgrade(n)
                    healthy(g)
        time.sleep(2)
        stop(late)
        time.sleep(40)
        late.argv[0] = OLD
        late.start()
        time.sleep(8)
        if late.alive() and any(
            n["node"]["name"] == late.name and n["up"] for n in g.admin.ok("grid", "--json").rows()[0]["nodes"]
        ):
            raise Bug("a cache of 0.8 has joined, twenty leases after the last such server stopped")
        return "it is refused: " + log_of(g, late).splitlines()[-1]


main(case)
