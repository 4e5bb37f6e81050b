#!/usr/bin/env python3
"""A user delivers a second try, dislikes it, deletes its folder and exports the first try there. The operator verifies the destination.
Right: the first try is read back and stays delivered. CONTROL=1 exports a newer task instead. MOVE=1 gives the destination a new, empty folder first."""

from known_lib import *


def main():
    with small() as g:
        a, disk = g.admin, g.work / "old"
        layout = a.ok("admin", "layout").text

        def place(url):
            url.mkdir()
            (g.work / "grid.yaml").write_text(f"{layout}\ndestinations:\n  - {{name: out, url: {url}}}\n")
            a.ok("admin", "apply", g.work / "grid.yaml")

        def task(word, *options):
            number = a.ok("submit", *options, "--", "sh", "-c", f"echo {word} >o").text
            a.ok("wait", number)
            return number

        place(disk)
        good = None if CONTROL else task("good")
        task("bad", "--deliver", "out:skim")
        good = good or task("good")
        shutil.rmtree(disk / "skim")
        a.ok("export", good, "out:skim")
        a.ok("wait", good)
        if os.environ.get("MOVE"):
            place(disk := g.work / "new")
            time.sleep(5)
        show(a, "admin", "verify", "out")
        waited, there = show(a, "wait", good, "--timeout", "20s"), (disk / "skim/0/o").read_text().strip()
        if waited.code or there != "good":
            failed(f"the folder has the {there} task's files, and the good one says: {waited.err}")
        passed("the good task is delivered")


case(main)
