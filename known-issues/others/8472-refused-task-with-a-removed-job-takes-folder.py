#!/usr/bin/env python3
"""A task is delivered with --drop-copies. A second is refused the same folder, and its owner removes one of its jobs. The operator verifies the destination.
Right: the first task's only copies are read back, and it stays delivered. CONTROL=1 removes no job. MOVE=1 gives the destination a new, empty folder first."""

from known_lib import *


def main():
    with small() as g:
        a, disk = g.admin, g.work / "old"
        layout = a.ok("admin", "layout").text

        def place(url):
            url.mkdir()
            text = f"destinations:\n  - {{name: out, url: {url}, durable: true}}\n"
            (g.work / "grid.yaml").write_text(f"{layout}\n{text}")
            a.ok("admin", "apply", g.work / "grid.yaml")

        place(disk)
        submit = "submit", "--count", 4, "--deliver", "out:skim", "--drop-copies", "--", "sh", "-c"
        first = a.ok(*submit, "echo first >o").text
        a.ok("wait", first)
        second = a.ok(*submit, "echo second >o").text
        show(a, "wait", second).code or broken("the second task has the folder")
        until(lambda: all(j["state"] == "committed" for j in jobs(a, second)), 30, "the second task ends")
        CONTROL or a.ok("rm", "--force", f"{second}.3")
        if os.environ.get("MOVE"):
            place(disk := g.work / "new")
            time.sleep(5)
        show(a, "admin", "verify", "out")
        waited, there = show(a, "wait", first, "--timeout", "20s"), (disk / "skim/0/o").read_text().strip()
        if waited.code or there != "first":
            failed(f"the folder has the {there} task's files, and the first says: {waited.err}")
        passed("the first task is delivered")


case(main)
