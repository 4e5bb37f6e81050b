#!/usr/bin/env python3
"""Two jobs that cannot save would each run for hours, and have no --estimate. There is one reclaimable slot, and one that stays.
Right: neither runs on the reclaimable one (P6). CONTROL=1 gives the estimate."""

from known_lib import *


def main():
    with small(slots=1) as g:
        a, desk = g.admin, Desk()
        add_pilot(g, "stays", next((g.dir / "join").glob("*.site")), "--reclaimable=false", "--slots", 1)
        until(lambda: a.ok("grid", "--json").rows()[0]["regions"][0]["pilots"] == 2, 60, "two pilots")
        estimate = ["--estimate", "5h"] if CONTROL else []
        task = a.ok("submit", "--count", 2, *estimate, "--", "sh", "-c", f"{desk.curl}/say/run; sleep 18000").text
        until(lambda: desk.said("run"), 60, "one runs")
        until(lambda: len(desk.said("run")) == 2, 10)
        where = [t["pilot"] for job in range(2) for t in attempts(a, task, job)]
        (passed if set(where) == {"stays"} else failed)(f"they run on {where}")


case(main)
