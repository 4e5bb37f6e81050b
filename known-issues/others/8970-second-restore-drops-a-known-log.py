#!/usr/bin/env python3
"""A restore has missed Ann's task (6411), and the check names the store that has it. The operator restores again, with no options.

Right: that restore, which hears the store, does not say that nothing is lost while it lacks her task.
CONTROL=1 gives it the --store and --without that the check asks for."""

import subprocess
import time

from history_lib import CONTROL, NetGrid, isolate, until, verdict


def main():
    isolate()
    with NetGrid() as g:
        m0 = g.init()
        stores = [g.server("store", f"store{i}", ("--site", f"c{i}")) for i in range(3)]
        ann = g.user("ann")
        time.sleep(5)
        ann.ok("submit", "--", "true")
        g.admin.ok("admin", "backup", g.work / "backup")

        def restore(*options):
            m0.kill()
            m0.wipe()
            where = ["--dir", m0.dir, "--name", m0.name, "--address", m0.address]
            command = ["tess", "admin", "restore", g.work / "backup", *where, *options]
            done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
            print(done.stdout)
            done.check_returncode()
            m0.start()
            return done.stdout

        def named():
            check = g.admin.once("grid", "--check")
            return "store3: it has more of the log" in check.text + check.err

        for store in stores[1:]:
            store.kill()
        unknown = g.server("store", "store3", ("--site", "c3"))
        time.sleep(3)
        for store in stores[1:]:
            until(lambda s=store: g.admin.once("admin", "quorum", "lost", s.name).code == 0, 20, "it is declared lost")
        ann.ok("submit", "--name", "thesis", "--", "true")
        for host in m0, unknown, stores[0]:
            host.kill()
        stores[0].wipe()
        for store in stores[1:]:
            store.start()
        restore("--without", "store0")
        unknown.start()
        stores[0].dir.mkdir()
        subprocess.run(["tess", "store", "init", stores[0].dir], check=True)
        stores[0].start()
        ann.ok("submit", "--", "true")
        until(named, 30, "the check names the store")
        time.sleep(4)
        said = restore(*["--store", unknown.address, "--without", "store0,store1,store2"] * CONTROL)
        if CONTROL:
            m0.kill()
            g.admin.ok("admin", "backup", g.work / "found", "--dir", m0.dir)
            assert b"thesis" in (g.work / "found").read_bytes()
            return None
        ann.ok("submit", "--", "true")
        time.sleep(3)
        if "nothing that anybody was told is lost" in said and "thesis" not in ann.ok("status").text:
            return f"the restore says that nothing is lost, and lacks Ann's task. The check still names the store: {named()}"


verdict(main)
