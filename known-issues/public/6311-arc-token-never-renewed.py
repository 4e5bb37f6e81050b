#!/usr/bin/env python3
"""Right: a factory with arc.oauth gets a new token once the element refuses its old one, though the provider gave no expires_in.

RFC 6749 makes that field optional. CONTROL=1 has the provider give it.
"""

from arc_lib import *


def body():
    with grid():
        ce = Element(life=12, tells_life=CONTROL)
        with factory(ce):
            first = until(lambda: ce.served, 30, "the factory has called")[0]
            time.sleep(60)
        late = sum(at > first + 15 for at in ce.served)
    judge(
        late,
        f"{len(ce.tokens)} tokens were fetched; after the first expired, {late} calls were served and {ce.refused} refused",
    )


case(body)
