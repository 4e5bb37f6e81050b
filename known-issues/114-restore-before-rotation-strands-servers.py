#!/usr/bin/env python3
"""A backup from before `key rotate` is restored. That locks out the servers' tokens, as replication.md says, so the operator restarts each with a new token.
Right: they join with their folders, which for stores hold the outputs, and the grid works. CONTROL=1 leaves out the rotation."""

from operator_lib import *


def case():
    with grid("--regions", 1, "--pilots", 1, "--slots", 2, "--lease", "3s", "--caches", 1) as g:
        a = g.admin
        a.ok("submit", "--count", 4, "--wait", "--", "echo", "hi")
        a.ok("admin", "backup", g.work / "backup")
        if not CONTROL:
            a.ok("admin", "key", "rotate")
        time.sleep(3)
        restore(g, g.work / "backup")
        for n in g.nodes:
            if n.role in ("store", "cache", "relay", "origin"):
                token = g.work / f"{n.name}.token"
                where = (
                    ["--region", n.region]
                    if n.region
                    else ["--site", f"central-{n.name[-1]}"]
                    if n.role == "store"
                    else []
                )
                a.ok("admin", "token", "issue", n.role, n.name, *where, "--save", token)
                n.argv[n.argv.index("--join") + 1] = f"@{token}"
                stop(n)
                n.start()
        passed, said = check(g, 40)
        if not passed:
            raise Bug(
                f"40 s after their restart with new tokens {said.count(' is down')} servers are still out; store-0 logs: {log_of(g, node(g, 'store-0')).splitlines()[-1].split('error=')[-1]}"
            )
        return "all servers have joined"


main(case)
