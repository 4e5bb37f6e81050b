#!/usr/bin/env python3
"""A region's cache is started while the last of its two disks hangs, and goes on without it. That disk has never held a save.
A job of several steps then loses its pilot before its first save. Right (D25, C41): it starts again at once. CONTROL=1 hangs no disk. Needs root."""

from caches_lib import *


def main():
    with bench("--caches", os.environ.get("CACHES", 1), "--cache-size", "128MB", lease="6s") as g:
        a, desk, cache, pilot = g.admin, Desk(), g.role("cache")[0], g.role("pilot")[0]
        disks = [Disk(g.work / f"d{i}", "200M") for i in range(2)]
        restart(cache, *(w for d in disks for w in ("--disk", d.dir)))
        time.sleep(2)
        g.settle()
        cache.kill()
        if not CONTROL:
            disks[1].hang()
        cache.start()
        time.sleep(3 if CONTROL else 34)
        task = a.ok(
            "submit",
            "--checkpoint",
            "state",
            "--save-every",
            "60s",
            "--discard-files",
            "--",
            "python3",
            "-c",
            counter(desk, 10, 5000),
        ).text
        until(lambda: len(desk.said("tick")) >= 10, 60, "10 ticks")
        restart(pilot)
        until(lambda: len(attempts(a, task)) > 1, 60, "the job is bound again")
        began = time.monotonic()
        until(lambda: resumed_at(desk), 90)
        took = time.monotonic() - began
        tell(a, "show", f"{task}.0")
        tell(a, "grid", "--check")
        text = f"the job held its slot for {took:.0f} s, or {took / 6:.1f} leases, before its program started: {bool(resumed_at(desk))}"
        failed(text) if took > 12 else passed(text)


apart()
case(main)
