#!/usr/bin/env python3
# Right: a finished job that has moved twice among pilots that cannot reach the stores goes to "a site where a job has committed meanwhile"
# (docs/scheduling.md), so it commits once a sound pilot that fits it commits other jobs and then stands idle.
# The trigger: before that, jobs commit at another site, whose machines do not fit it. CONTROL=1 leaves those out. Needs root.
from history_lib import ip
from stress_lib import *


def pilot(g, name, site, *more):
    host = g.pilot(name, site, 1)
    host.kill()
    host.argv += more
    return host


def main():
    with Grid("2s", regions=2) as g:
        g.up(regions=2, stores=2, pilots=1, slots=1)
        g.host("r0pilot0").kill(15)
        cut = [pilot(g, f"cut{i}", "s0", "--tag", "big") for i in range(3)]
        for p in cut:
            p.start()
        time.sleep(4)
        if not CONTROL:
            g.submit("--site", "s1", "--count", 2000, "--", "sleep", "0.5")
        for p in cut:
            ip(*(f"route add unreachable {s.ip}/32" for s in g.role("store")), pid=p.holder.pid)
        task = g.submit("--require", "big", "--", "sh", "-c", "echo result > o")
        until(lambda: g.jobs(task)[0]["attempts"] >= 3, 60, "the job has moved twice")
        time.sleep(14)
        pilot(g, "sound", "s0", "--tag", "big").start()
        assert g.done(g.submit("--require", "big", "--count", 3, "--", "true"), 30), "the sound pilot commits nothing"
        if not g.done(task, 40):
            g.say("show", f"{task}.0")
            g.explain(task)
            return f"20 leases after a sound pilot that fits it committed three jobs and fell idle, the job is {g.states(task)}"


isolate()
verdict(main)
