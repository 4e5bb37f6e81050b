#!/usr/bin/env python3
"""Right: once a store's disk is back, the copies that were made in its absence are dropped, as those for a store that was away are. Three stores
with three copies then hold the same bytes again (docs/operators/storage.md: "allow three times what users keep").

One of a store's two disks hangs for 15 s. CONTROL=1 leaves that out."""

from stores_lib import *


def case():
    with Grid() as g:
        disks, store = [g.ext4(f"d{i}", "400M") for i in range(2)], g["store-1"]
        store.stop()
        for disk in disks:
            g.ok("store", "init", disk / "tess")
        store.start(*(f"--disk={disk}/tess=110MB" for disk in disks))
        g.configure(copies=3)
        g.settle()
        task = g.produce(90, 1_000_000)
        g.settle()
        time.sleep(6)
        say("before:", g.used())
        for disk in [] if CONTROL else disks:
            sh("fsfreeze", "-f", disk)
            time.sleep(15)
            sh("fsfreeze", "-u", disk)
            need(
                until(lambda: "out of service" not in str(g.stores()["store-1"]["problems"]), 30),
                "the disk did not come back",
            )
            time.sleep(8)
        level = lambda: g.used()["store-1"] < 1.05 * g.used()["store-0"]
        until(level, 100, 2)
        store.stop(), store.start()
        g.check(20, "--deep")
        say("after:", g.used(), "; the check says:", g.said)
        need(g.fetch(task) == 90, g.said)
        if not until(level, 30, 2):
            raise Bug(
                f"store-1 still holds {g.used()['store-1'] / g.used()['store-0']:.2f} times what the others do, after six leases and a restart"
            )
        return "the stores hold the same"


main(case)
