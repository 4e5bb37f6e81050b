#!/usr/bin/env python3
# Right: with one matchmaker of three whose clock is 8 days behind, outputs can be fetched and merges start (C1, C15:
# "the voters' median overrules one clock").
# CONTROL=1 gives a follower that clock, and not the leader.
from core_lib import CONTROL, DAY, Grid, isolate, skew, verdict


def main():
    with Grid("3s") as g:
        g.up(pilots=1, slots=4)
        task = g.submit("--count", 3, "--output", "o", "--", "sh", "-c", "echo {job} >o")
        assert g.done(task, 30)
        leader = g.leader()
        skew(next(m for m in g.role("matchmaker") if (m is leader) != CONTROL), -8 * DAY)
        first = g.submit("--output", "o", "--", "sh", "-c", "sleep 2; echo >o")
        started = g.done(g.submit("--input-task", first, "--", "cat", "{inputs}"), 30)
        got = g.say("get", task, g.work / "out")
        check = g.say("grid", "--check")
        return (
            (got != 0 or not started)
            and f"`get` exits {got}, the chained task {'ran' if started else 'has not started'}, and the check exits {check}"
        )


isolate()
verdict(main)
