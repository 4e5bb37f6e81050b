#!/usr/bin/env python3
# The matchmakers' time server is 20 days ahead for five seconds, and is then put right. Work is submitted after that.
# Right is: those jobs get today's date, and `usage` counts them (C15: no answer rests on a clock). The documents
# allow only that jobs which wait during the jump fail early. CONTROL=1 gives one matchmaker that clock. Needs root.
import time

from core_lib import CONTROL, DAY, Grid, isolate, skew, verdict


def main():
    with Grid("3s") as g:
        g.up(pilots=1, slots=4)
        members = [g.leader()] if CONTROL else g.role("matchmaker")
        for m in members:
            skew(m, 20 * DAY)
        time.sleep(2)
        g.submit("--", "true")
        time.sleep(3)
        for m in members:
            skew(m, 0)
        time.sleep(2)
        task = g.submit("--count", 4, "--", "sleep", "5")
        assert g.done(task, 60)
        g.say("show", f"{task}.0"), g.say("usage", "--by", "user"), g.say("grid", "--check")
        counted = sum(int(row["committed"]) for row in g.admin.ok("usage", "--by", "user", "--json").rows())
        return (
            counted < 4
            and f"usage counts {counted} commits, and four jobs have committed since the clocks were put right"
        )


isolate()
verdict(main)
