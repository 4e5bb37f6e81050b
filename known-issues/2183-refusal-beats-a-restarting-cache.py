#!/usr/bin/env python3
# As 2010: a site's token lasts a day, and one of two caches is two days ahead. The sound cache is away for 8 s while jobs stream their inputs.
# Right is: the readers wait, as they do when both caches are away. CONTROL=1 kills the first cache instead of setting its clock. Needs root.
import time

from core_lib import CONTROL, DAY, Grid, isolate, skew, until, verdict


def main():
    with Grid(lease="5s") as g:
        g.up(pilots=0, twins=2)
        g.admin.ok("admin", "token", "issue", "site", "s0", "--lifetime", "24h", "--save", g.work / "s0.token")
        g.pilot("one", "s0", 6), g.pilot("two", "s0", 6)
        g.dataset("d", 24, 1000)
        assert g.done(g.submit("--dataset", "d", "--files-per-job", 1, "--", "md5sum", "{inputs}"), 60)
        g.host("r0cache0").kill() if CONTROL else skew(g.host("r0cache0"), 2 * DAY)
        task = g.submit(
            "--dataset",
            "d",
            "--files-per-job",
            2,
            "--stream",
            "--",
            "sh",
            "-c",
            'sleep 6; for u; do curl -fsS "$u" >/dev/null || exit 1; done',
            "-",
            "{inputs}",
        )
        until(lambda: g.states(task).get("running") == 12, 30, "all run")
        time.sleep(1.5)
        g.host("r0cache1").kill()
        time.sleep(8)
        g.host("r0cache1").start()
        ok = g.done(task, 60)
        rows = [g.admin.ok("show", f"{task}.{j}").text for j in range(12)]
        print(rows[0])
        spoilt = sum("expired" in r for r in rows)
        if not ok or spoilt:
            return f"{g.states(task)}; {spoilt} of 12 jobs lost an attempt to the refusal"


isolate()
verdict(main)
