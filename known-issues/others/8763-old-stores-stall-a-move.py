#!/usr/bin/env python3
"""The matchmakers have been upgraded, and the stores still run release 0.9.0 ($TESS_OLD). A destination is moved to an empty folder.
Right: its task is delivered there. CONTROL=1 upgrades the stores too."""

import operator_lib
from known_lib import *


def main():
    with operator_lib.old_grid("--regions", 1, "--pilots", 1, "--slots", 2, "--lease", "3s") as g:
        a = g.admin
        layout = a.ok("admin", "layout").text

        def place(url):
            url.mkdir()
            (g.work / "grid.yaml").write_text(f"{layout}\ndestinations:\n  - {{name: out, url: {url}}}\n")
            a.ok("admin", "apply", g.work / "grid.yaml")

        place(g.work / "old")
        task = run(a, "--deliver", "out:skim", "--", "sh", "-c", "echo >o")[0]
        for node in g.role("matchmaker") + (g.role("store") if CONTROL else []):
            operator_lib.upgrade(node)
        g.settle()
        time.sleep(8)
        place(g.work / "new")
        if show(a, "wait", task, "--timeout", "25s").code:
            failed(f"the task does not follow: {a.once('why', task).text}")
        passed("the task has followed")


case(main)
