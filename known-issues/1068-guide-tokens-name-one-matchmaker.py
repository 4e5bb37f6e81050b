#!/usr/bin/env python3
"""Three matchmakers are made as the operating guide does, so the tokens of the second and third name only the first.
The first is moved, and the check passes. The second then loses its disk, and starts "with an empty folder and its
token", at its old address, where the others call it.
Right: it rejoins (O5, C37). CONTROL=1 restarts the first in place."""

from guide_lib import guide_grid
from operator_lib import CONTROL, Bug, check, free_address, log_of, main, stop


def case():
    with guide_grid(3) as g:
        first, second, _ = g.nodes
        stop(first)
        if not CONTROL:
            first.argv[first.argv.index("--listen") + 1] = free_address(g)
        first.start()
        assert check(g)[0]
        second.kill()
        second.wipe()
        second.start()
        passes, said = check(g, 45)
        if not passes:
            raise Bug(f"after 45 s: {said}; its log ends: {log_of(g, second).splitlines()[-1]}")
        return "the emptied matchmaker has rejoined"


main(case)
