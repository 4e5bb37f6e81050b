#!/usr/bin/env python3
"""Right: to give a factory's machine back, the scheduler moves an --auto-save job only where its image resumes, so that costs at most an interval.

The job has run for 40 s on a factory's steady pilot, and nothing fails. Then a machine with another processor joins, and runs two jobs in its three slots.
The factory's later pilots take 15 leases to start, as in a batch queue. With CONTROL=1 that machine is of the same class. Needs root.
"""

from saving_lib import *


def body():
    with Grid(lease="3s") as g:
        desk = Desk()
        g.ok("admin", "token", "issue", "site", "r0-s0", "--save", g.here / "site.token")
        (g.work / "scratch").mkdir(0o755)
        pilot = {
            "cores": 2,
            "memory": "4GiB",
            "disk": "4GiB",
            "scratch": f"{g.work}/scratch",
            "reclaimable": False,
            "setup": f"mkdir {g.work}/first || sleep 45",
        }
        g.write(
            "site.yaml",
            json.dumps({"join": "@site.token", "backend": "local", "max_pilots": 1, "cycle": "2s", "pilot": pilot}),
        )
        factory = Pilot(g, "factory", ["tess", "factory", "--config", str(g.here / "site.yaml")])
        g.pilots.append(factory)
        try:
            task = g.ok("submit", "--auto-save", "--save-every", "3s", "--estimate", "100s", "--", *desk.command(100))
            until(lambda: desk.reached() > 40, 120, "the job has run for 40 s")
            g.pilot("--reclaimable=false", "--tag", "other", slots=3, before=() if CONTROL else another_class(g))
            g.ok("submit", "--count", 2, "--require", "other", "--", "sleep", 300)
            until(lambda: desk.redone() > 9 or g.ended(task), 200, "the job has ended or gone back", 1)
            time.sleep(2)
            print(g.ok("show", f"{task}.0"), g.ok("why", task), sep="\n")
        finally:
            for pid in below(factory.child.pid):
                os.kill(pid, signal.SIGKILL)
        if desk.redone() > 9:
            failed(
                f"with no reclaim, the job was moved to a machine that cannot resume it, and lost all its {desk.redone()} s of work; it saves every 3 s"
            )
        passed(f"the job lost {desk.redone()} s, in {len(g.attempts(task))} attempts")


case(body)
