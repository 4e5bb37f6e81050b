#!/usr/bin/env python3
"""A new store is started by mistake with a running store's token, so two processes have one name and the older serves nobody.
Right: `grid --check` says so. CONTROL=1 makes the same mistake with a cache."""

from known_lib import *
from operator_lib import add_server


def main():
    with small() as g:
        a, old = g.admin, g.role("cache" if CONTROL else "store")[0]
        run(a, "--count", 10, "--", "echo", "result")
        token, size = g.dir / f"join/{old.name}.{old.role}", ["--size", "64MB"] if CONTROL else []
        twin = add_server(g, old.role, old.name, args=size, token=token, folder="twin")
        until(lambda: twin.address in a.ok("grid", "--json").text, 30, "the twin has joined")
        if until(lambda: "callers are sent to" in (r := a.once("grid", "--check")).text + r.err, 25):
            passed("the check names the two")
        (old.alive() and twin.alive()) or passed("one of the two has stopped")
        failed(f"two stores run under one name, and the check says {show(a, 'grid', '--check', '--deep').text!r}")


case(main)
