#!/usr/bin/env python3
"""O10, O7: with two stores of three upgraded, the check passes with no warning, and the loss of one of the two stops every commit."""

from members_lib import *


def case():
    with old_grid(*SMALL) as g:
        stores = g.role("store")
        for n in g.role("matchmaker") + (stores if CONTROL else stores[:2]):
            upgrade(n)
            passed, said = check(g, 25)
        time.sleep(3)
        passed, said = check(g, 10)
        print("check:", passed, said)
        if not passed or stores[2].name in said:
            return f"the check says: {said}"
        stores[0].kill()
        r = show(g.admin, "submit", "--wait", "--", "true", timeout=70)
        if r.code != 0:
            raise Bug(
                f"the check said {said.strip()!r}; with one store of three down, submit exits {r.code}: {r.err[-300:]}"
            )
        return "a task commits with one store down"


main(case)
