#!/usr/bin/env python3
"""C6, C7: a retry of one job counts as one job, but every matchmaker keeps a byte for each lower job number. Nothing limits the sum."""

from members_lib import *

JOBS, RETRIES = 10_000_000, int(os.environ.get("RETRIES", 100))


def resident(g):
    return [
        int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{n.pid}/status").read_text())[1]) >> 10
        for n in g.role("matchmaker")
    ]


def afresh(g):
    """The memory that the state alone takes."""
    for n in g.role("matchmaker"):
        stop(n)
    for n in g.role("matchmaker"):
        n.start()
    assert check(g, 60)[0]
    return resident(g)


def case():
    with grid("--regions", 1, "--pilots", 1, "--caches", 1) as g:
        alice = g.user("alice")
        g.admin.ok("admin", "site", "drain", "r0-s0")  # as if the grid were busy
        task = alice.ok("submit", "--count", JOBS, "--", "true").text
        alice.ok("cancel", task)
        before, began, made = afresh(g), time.monotonic(), 0
        while made < RETRIES and time.monotonic() - began < 100:
            if alice.once("retry", "--cancelled", f"{task}.{made if CONTROL else JOBS - 1 - made}").code != 0:
                break
            made += 1
        took, after = time.monotonic() - began, afresh(g)
        seen = f"{made} retries of one job in {took:.0f} s; after a restart the matchmakers take {after} MiB, and took {before}"
        if min(after) - min(before) > max(150, 3 * made):
            raise Bug(seen)
        return seen


main(case)
