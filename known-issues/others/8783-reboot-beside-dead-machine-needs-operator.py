#!/usr/bin/env python3
"""Three machines at three sites each have a matchmaker and a store. One is down, and a second is then rebooted. The third runs all the while.

Right: the grid serves again by itself, since there was no full stop. CONTROL=1 restarts only the second machine's matchmaker."""

import signal
import time

from history_lib import CONTROL, NetGrid, isolate, verdict


def main():
    isolate()
    with NetGrid() as g:
        g.init()
        g.rest(pilots=0)
        g.grow(3)
        ann = g.user("ann")
        time.sleep(3)
        dead, rebooted, _ = zip(g.role("matchmaker"), g.role("store"), strict=True)
        for host in dead:
            host.kill()
        ann.ok("submit", "--", "true")
        time.sleep(3)
        hosts = rebooted[:1] if CONTROL else rebooted
        for host in hosts:
            host.kill(signal.SIGTERM)
        for host in hosts:
            host.start()
        time.sleep(10)
        if ann.once("submit", "--", "true", timeout=40).code:
            return f"nothing is accepted 40 s later: {g.admin.once('admin', 'quorum').text}"


verdict(main)
