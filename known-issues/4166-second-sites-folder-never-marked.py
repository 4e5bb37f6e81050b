#!/usr/bin/env python3
"""Two sites mount their own storage at one path. Each is a destination that lists only its own store, and holds files.
Right: both take deliveries, as in 0.7.0. CONTROL=1 gives them different paths."""

from remote_lib import *


def case():
    with small_grid("--cache-size", "64MB", lease="6s") as g:
        rows = []
        for name, store in zip(("cern", "fnal"), g.role("store")):
            real, top = disk(g, name), disk(g, "results" + name * bool(CONTROL))
            write(real / "README", name)
            store.kill()
            store.argv = ["unshare", "-m", "sh", "-c", f'mount --bind {real} {top} && exec "$@"', "sh", *store.argv]
            store.start()
            rows.append(dict(name=name, url=str(top), stores=[store.name]))
        time.sleep(3)
        g.settle()
        destinations(g, *rows)
        for row in rows:
            task = g.admin.ok("submit", "--deliver", row["name"] + ":skim", "--", "sh", "-c", "echo 1 >skim").text
            if (waited := g.admin.once("wait", task, "--timeout", "25s")).code:
                failed(waited.err)
        passed("both were delivered")


private()
main(case)
