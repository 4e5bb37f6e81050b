#!/usr/bin/env python3
"""A region's two relays are moved one at a time, each with an `--advertise` at which nothing answers, as behind a closed port.
The other region goes on working. Right: `grid --check` fails or warns, at the latest once no relay of the region can be reached.
ROLE=cache moves the caches. CONTROL=1 kills the two instead."""

from known_lib import *


def main():
    with small(regions=2) as g:
        a, role = g.admin, os.environ.get("ROLE", "relay")
        (g.dir / "archive/f").write_text("x")
        a.ok("dataset", "add", "d", "f")
        a.ok("submit", "--site", "r1-s0", "--count", 1000, "--", "sleep", 1)
        for n in g.role(role)[:2]:
            host = n.address.split(":")[0]
            option(n, "--advertise", f"{host}:{free_port(host)}")
            n.kill() if CONTROL else restart(n)
            time.sleep(3)
        task = a.ok("submit", "--site", "r0-s0", "--dataset", "d", "--", "cat", "{input}").text

        def complaint():
            r = a.once("grid", "--check")
            return r.text + r.err if "r0" in r.text + r.err else None

        if said := until(complaint, 60, pause=2):
            passed(said)
        show(a, "why", task)
        a.once("wait", task, "--timeout", "1s").code or broken("the region still works")
        failed(
            f"no {role} of r0 has been in reach for 20 leases, and the check says {show(a, 'grid', '--check').text!r}"
        )


case(main)
