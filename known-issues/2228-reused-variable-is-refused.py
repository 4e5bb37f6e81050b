#!/usr/bin/env python3
"""A set-up loop uses the name f, which is then given {slice} for tess.stay alone. Right: that is accepted. CONTROL=1 gives the loop another name."""

from known_lib import *


def body():
    with small() as g:
        name = "g" if CONTROL else "f"
        script = f"for {name} in *.py; do chmod +x ${name}; done; f={{slice}}; python3 -m tess.stay a.py $f"
        r = g.admin.once("submit", "--stay-up", "--slices", 3, "--", "sh", "-c", script)
        (failed if r.code == 2 else broken if r.code else passed)(r.err)


case(body)
