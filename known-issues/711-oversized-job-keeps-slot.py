#!/usr/bin/env python3
"""A streaming job whose input is larger than the cache has the grid's only slot, and the origin is down.
Right: another user's job, submitted after the first has given up its slot once, runs within 25 leases. CONTROL=1 has a cache that fits the input."""

from known_lib import *


def main():
    with small("--caches", 1, "--cache-size", "1GB" if CONTROL else "64MB", slots=1) as g:
        a, desk = g.admin, Desk()
        (g.dir / "archive/f").write_bytes(os.urandom(100_000_000))
        a.ok("dataset", "add", "d", "f")
        alice, bob = g.user("alice"), g.user("bob")
        command = f"{desk.curl}/wait/go; curl -s {{input}} | md5sum"
        task = alice.ok("submit", "--dataset", "d", "--stream", "--", "sh", "-c", command).text
        until(lambda: desk.waiting("go"), 40, "the job runs")
        g.role("origin")[0].kill()
        desk.open("go")
        until(lambda: "gave up its slot" in alice.ok("why", task + ".0").text, 90, "the job gives up its slot")
        time.sleep(5)
        other = bob.ok("submit", "--estimate", "1s", "--", "true").text
        if bob.once("wait", other, "--timeout", "75s").code:
            failed("the stalled job has taken the slot again, and keeps it")
        passed("bob's job ran")


case(main)
