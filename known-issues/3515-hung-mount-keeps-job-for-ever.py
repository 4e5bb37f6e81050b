#!/usr/bin/env python3
"""A site shows jobs software from a network disk. Its file server stops answering after a job has started, and the job then reads from it.
No other machine is there. Right (P1): the job ends, at the latest after max_wait, which is 40 s in place of 7 days.
CONTROL=1 leaves the server running. MODE=other adds an idle, sound site, where the job is raced after 60 leases. Needs root and bindfs."""

from caches_lib import *


def main():
    with bench("--cache-size", "64MB", regions=2 if MODE else 1, lease="2s") as g:
        a, desk, far = g.admin, Desk(), {}
        for p in g.role("pilot"):
            source = g.work / f"server-{p.region}"
            source.mkdir()
            (source / "lib").write_text(p.region)
            far[p.region] = Far(source, g.work / f"soft-{p.region}")
            relaunch(p, "--mount", far[p.region].dir, "--reclaimable=false")
        pilots_up(g, len(far))
        apply(g, max_wait="40s")
        read = f"cat {g.work}/soft-*/lib"
        task = a.ok("submit", "--", "sh", "-c", f"{desk.curl}/wait/go/$({read}); sleep 2; {read}").text
        region = until(lambda: desk.said("go", "wait"), 30, "the job starts")[0][0]
        if not CONTROL:
            far[region].child.send_signal(signal.SIGSTOP)
        desk.open("go")
        began = time.monotonic()
        if a.once("wait", task, "--timeout", "150s").code != 75:
            passed(f"the task ended after {time.monotonic() - began:.0f} s: {states(a, task)}")
        tell(a, "why", f"{task}.0"), tell(a, "show", f"{task}.0")
        failed(
            f"after 75 leases and nearly four times max_wait, a job of 2 s has {len(attempts(a, task))} attempt and the task is {states(a, task)}; grid --check exits {tell(a, 'grid', '--check').code}"
        )


apart()
case(main)
