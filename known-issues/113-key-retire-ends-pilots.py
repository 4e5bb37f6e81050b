#!/usr/bin/env python3
"""A job runs while an admin rotates the key and retires the old one. Then the job ends. With HOW=relays, both relays are first down for two leases.
Right: `retire` refuses while a pilot or job needs the old key, or the pilot stays and the job commits its first run. CONTROL=1 only rotates."""

from known_lib import *


def main():
    with small() as g:
        a, desk, pilot = g.admin, Desk(), g.role("pilot")[0]
        task = a.ok("submit", "--", "sh", "-c", f"{desk.curl}/wait/go; echo done > o").text
        until(lambda: desk.waiting("go"), 40, "the job runs")
        show(a, "admin", "key", "rotate")
        a.ok("admin", "token", "issue", "admin", "admin", "--save", g.work / "new.yaml")
        a = g.admin = Client("admin", g.work / "new.yaml", g.record)
        if not CONTROL:
            until(lambda: show(a, "admin", "key", "retire").code == 0, 20, pause=2) or passed("retire refuses")
        time.sleep(6)
        print("pilot alive two leases later:", pilot.alive())
        if os.environ.get("HOW") == "relays":
            for relay in g.role("relay"):
                relay.kill()
            time.sleep(6)
            for relay in g.role("relay"):
                relay.start()
        desk.open("go")
        until(lambda: not pilot.alive() or jobs(a, task)[0]["state"] in ENDED or desk.waiting("go") > 1, 40)
        print(log_of(g, pilot), [(t["outcome"], t["reason"]) for t in attempts(a, task)])
        job = jobs(a, task)[0]
        if pilot.alive() and job["state"] == "committed" and desk.waiting("go") == 1:
            passed("the first run committed")
        failed(
            f"retire exited 0; the pilot {'stays' if pilot.alive() else 'has exited'}, and the job's first run is lost: {log_of(g, pilot, 1)[:300]}"
        )


case(main)
