#!/usr/bin/env python3
# One matchmaker has three central stores, all with `--site lab`, and a store in each of two regions. Those two fall silent, and it restarts.
# Right: work goes on. CONTROL=1 leaves out the restart. Needs root.
import time

from stress_lib import CONTROL, Grid, isolate, until, verdict


def main():
    with Grid("3s", regions=2) as g:
        only = g.init()
        for i in range(3):
            g.server("store", f"store{i}", ("--site", "lab"))
        far = [g.server("store", f"far{i}", ("--region", f"r{i}", "--site", f"s{i}")) for i in range(2)]
        until(lambda: all(h.name in g.admin.once("grid").text for h in g.role("store")), 40, "the stores join")
        time.sleep(5)
        g.submit("--", "true")
        for host in far:
            host.kill()
        time.sleep(10)
        g.submit("--", "true")
        if not CONTROL:
            only.kill(15)
            only.start()
        time.sleep(6)
        if g.say("submit", "--estimate", "1s", "--", "true"):
            g.say("admin", "node", "drain", "far0")
            g.say("admin", "node", "remove", "far0")
            return "with a leader and all three central stores up, the grid takes no work"


isolate()
verdict(main)
