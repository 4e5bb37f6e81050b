#!/usr/bin/env python3
"""Reclaims fail a job only after 50 pilots in a row with no save (docs/queue.md).

A job saves for 40 s, and then its region's caches lose their disks, so it starts again. It is then reclaimed 52 times,
and saves new progress each time. Right: it has not failed. CONTROL=1 leaves the caches alone.
"""

from steps_lib import *

PROGRAM = """trap 'stop=1' TERM
i=0; [ ! -f state ] || read i < state
echo "attempt $TESS_ATTEMPT starts at $i"
while [ -z "$stop" ]; do sleep .05; i=$((i + 1)); done
{ echo $i; head -c 300000 /dev/urandom; } > state; exit 85"""


def case():
    with grid("--regions", 1, "--pilots", 1, "--slots", 1, "--lease", "6s", "--cache-size", "64MB") as g:
        a, (pilot,) = g.admin, g.role("pilot")
        # A link so slow that no save is copied to the stores.
        (g.work / "grid.yaml").write_text(
            a.ok("admin", "layout").text.replace("  - name: r0\n", "  - name: r0\n    link: 100kb/s\n") + "\n"
        )
        a.ok("admin", "apply", g.work / "grid.yaml")
        t = a.ok(
            "submit", "--checkpoint", "state", "--save-every", "5s", "--discard-files", "--", "sh", "-c", PROGRAM
        ).text
        time.sleep(40)
        job = lambda: a.ok("jobs", t, "--json").rows()[0]
        for n in range(2, 55):
            pilot.signal(signal.SIGTERM)
            until(lambda: not pilot.alive(), 40, "exit of the pilot", 0.01)
            pilot.kill()
            if n == 2 and not CONTROL:
                for c in g.role("cache"):
                    c.kill()
                    c.wipe()
                    c.start()
                time.sleep(2)
            if job()["state"] == "failed":
                break
            pilot.start()
            until(lambda: f"attempt {n} starts" in a.once("logs", t).text, 30, "restart", 0.02)
            time.sleep(0.1)
        ended = [x["usage"] for x in attempts(a, f"{t}.0") if x["ended_ms"]]
        print("seconds of work saved, by attempt:", [round(u["saved_s"], 1) for u in ended])
        return (
            job()["state"] != "failed",
            f"{sum(u['saves'] > 0 for u in ended)} of {len(ended)} attempts stored a save; the job is {job()['state']} {job()['reason']}",
        )


verdict(case)
