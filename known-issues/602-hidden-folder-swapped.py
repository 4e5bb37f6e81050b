#!/usr/bin/env python3
"""A folder that is given to --hide lies in a --mount of 1,100 entries. While a job runs, the operator moves it away and puts a new one in its place.
Right: the job does not read the new folder's file. CONTROL=1 leaves the folder in place, and replaces the file in it."""

from known_lib import *


def main():
    with small(pilots=0) as g:
        desk, site, marker = Desk(), g.work / "site", "MARKER-" + os.urandom(8).hex()
        (keys := site / "keys").mkdir(parents=True)
        for i in range(1100):
            (site / str(i)).touch()
        token = next((g.dir / "join").glob("*.site"))
        argv = ["tess", "pilot", "--dir", g.work / "p", "--join", f"@{token}", "--mount", site, "--hide", keys]
        g.nodes.append(Node("p", "pilot", "", 0, "", g.dir / "nodes" / "p", [str(word) for word in argv]))
        g.nodes[-1].start()
        bob = g.user("bob")
        task = bob.ok("submit", "--", "sh", "-c", f"{desk.curl}/wait/bob; cat {keys}/key; true").text
        until(lambda: desk.waiting("bob"), 60, "the job runs")
        if not CONTROL:
            keys.rename(site / "old"), keys.mkdir()
        (keys / "new").write_text(marker), (keys / "new").rename(keys / "key")
        desk.open("bob"), bob.ok("wait", task)
        if marker in bob.ok("logs", f"{task}.0").text:
            failed("the job read a file of the hidden folder")
        passed("the job saw nothing")


case(main)
