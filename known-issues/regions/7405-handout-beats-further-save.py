#!/usr/bin/env python3
"""A job with --checkpoint is in the stock of a region that is cut off. The other region runs it, saves some 100 units, and loses its pilot.
The cut-off region starts it from nothing just before the link returns.

Right is, by P6: "The job then goes on from the furthest" save. So its last attempt resumes near 100, and does not do all 160 units itself.
CONTROL=1 keeps the cut-off region's slot busy until the link has returned, so that it starts nothing."""

from regions_lib import *

LEASE, WORK = 3, 160
PROGRAM = f"""n=$(cat state 2>/dev/null || echo 0); echo resumed at $n; stop=; trap stop=1 TERM
while [ $n -lt {WORK} ]; do sleep 0.25; n=$((n+1)); echo $n > state; [ -z "$stop" ] || exit 85; done"""


def main():
    with Grid(f"{LEASE}s", regions=2) as g:
        g.start(regions=2)
        g.pilot("r0pilot", "s0", 1)
        first = g.submit("--site", "s0", "--", "sleep", 50 if CONTROL else 36)
        until(lambda: g.counts(first).get("running") == 1, 60, "the first job runs")
        began = time.monotonic()
        task = g.submit("--checkpoint", "state", "--save-every", "5s", "--", "sh", "-c", PROGRAM)
        g.each_relay("r0", "stock_jobs", 1)
        rules = g.split(g.region("r0"), [h for h in g.hosts if h not in g.region("r0")])
        note("cut")
        far = g.pilot("r1pilot", "s1", 1)
        time.sleep(began + 33 - time.monotonic())
        far.kill(15)
        note("r1's pilot is reclaimed")
        time.sleep(began + 39 - time.monotonic())
        saved = max(a.get("usage", {}).get("saved_s", 0) for a in g.attempts(task, 0))
        assert saved > 5 * LEASE and g.handouts("r0") == (not CONTROL), (saved, g.handouts("r0"))
        g.heal(rules)
        note(f"healed; r1 has saved {saved:.0f} s of work")
        time.sleep(3 * LEASE)
        far.start()  # a free slot beside the saves
        until(lambda: g.counts(task).get("committed"), 120, "the job ends")
        note("committed")
        g.story(task)
        print(g.stdout(task))
        lost = [
            a for a in g.attempts(task, 0) if a["outcome"] == "succeeded" and a["usage"].get("resumed_s", 0) < saved - 5
        ]
        if lost:
            return f"the job committed from an attempt that resumed from {lost[0]['usage'].get('resumed_s', 0):.0f} s of work, though {saved:.0f} s had been saved and the leader knew it"


isolate()
verdict(main)
