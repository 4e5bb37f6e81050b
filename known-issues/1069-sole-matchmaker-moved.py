#!/usr/bin/env python3
"""A grid's only matchmaker is moved by the guide: "start it with its folder at the new address". The admin's
client.yaml is given that address.
Right: tokens that it issues name the new address, so servers can join, and a revocation takes effect (O5, T8).
CONTROL=1 restarts it in place."""

import time

from common import Client
from guide_lib import guide_grid
from operator_lib import CONTROL, Bug, free_address, main, stop


def case():
    with guide_grid(1) as g:
        a, n, wrong = g.admin, g.nodes[0], []
        stop(n)
        new = n.address if CONTROL else free_address(g)
        n.argv[n.argv.index("--listen") + 1] = new
        n.start()
        a.config.write_text(a.config.read_text().replace(n.address, new))
        a.ok("admin", "layout")
        time.sleep(10)
        config = g.work / "alice.yaml"
        a.ok("admin", "token", "issue", "user", "alice", "--save", config)
        if new not in config.read_text():
            wrong.append(f"it runs at {new}, and new tokens name only {n.address}")
        config.write_text(config.read_text().replace(n.address, new))
        a.ok("admin", "ban", "alice")
        time.sleep(5)
        if Client("alice", config, a.record).once("submit", "true").code == 0:
            wrong.append("a banned user's task is accepted")
        if wrong:
            raise Bug("; ".join(wrong))
        return "new tokens name its address, and a ban works"


main(case)
