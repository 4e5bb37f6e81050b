#!/usr/bin/env python3
"""The matchmakers move to new addresses one at a time, and the check passes after each. The site has a factory.
Right: a new task runs. CONTROL=1 restarts them at their old addresses."""

from known_lib import *


def main():
    with small("--factory", pilots=0) as g:
        g.role("factory")[0].dir = g.dir  # its command line, by which it is known and stopped, lacks its own folder
        for i, n in enumerate(g.role("matchmaker")):
            if not CONTROL:
                host = n.address.split(":")[0]
                n.address = f"{host}:{free_port(host)}"
                option(n, "--listen", n.address)
                option(n, "--advertise", n.address)
            restart(n)
            time.sleep(5)
            g.settle()
            g.admin.ok("admin", "token", "issue", "admin", "admin", "--save", g.work / f"admin{i}.yaml")
            g.admin = Client("admin", g.work / f"admin{i}.yaml", g.record)
        task, code, _ = run(g.admin, "--", "true", timeout="40s")
        if not code:
            passed("the task ran")
        show(g.admin, "why", task)
        print(log_of(g, g.role("factory")[0]))
        failed(f"no pilot has joined in 40 s, and `grid --check` exits {show(g.admin, 'grid', '--check').code}")


case(main)
