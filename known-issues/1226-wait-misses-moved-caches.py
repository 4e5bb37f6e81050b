#!/usr/bin/env python3
"""A job has saved 30 s of work (15 leases). The host of its region's only cache fails, and the job's pilot is reclaimed. Three leases after the job is bound again,
the cache is back with its disk, at another address (O5). Right: the job resumes from its save. CONTROL=1 brings it back at the old address."""

from known_lib import *


def main():
    with small("--cache-size", "1GB", "--caches", 1, lease="2s") as g:
        a, desk, (pilot,), (cache,) = g.admin, Desk(), g.role("pilot"), g.role("cache")
        slow_links(g)
        task = a.ok(
            "submit",
            "--checkpoint",
            "state",
            "--save-every",
            "2s",
            "--discard-files",
            "--",
            "python3",
            "-c",
            counter(desk, 10_000_000, 5000),
        ).text
        until(lambda: desk.said("tick"), 30, "it runs")
        time.sleep(30)
        pilot.signal(signal.SIGTERM)
        until(lambda: not pilot.alive(), 20, "the pilot leaves")
        done = len(desk.said("tick"))
        cache.kill()
        restart(pilot)
        until(lambda: len(attempts(a, task)) > 1, 20, "a second attempt")
        time.sleep(6)
        if not CONTROL:
            host = cache.address.split(":")[0]
            cache.argv = [w.replace(cache.address, f"{host}:{port}") for port in [free_port(host)] for w in cache.argv]
        cache.start()
        address = cache.argv[cache.argv.index("--listen") + 1]
        until(
            lambda: any(
                n["node"].get("address") == address and n["up"] for n in a.ok("grid", "--json").rows()[0]["nodes"]
            ),
            15,
            "the cache is up",
        )
        began = time.monotonic()
        until(lambda: resumed_at(desk), 60, "the job resumes")
        (failed if resumed_at(desk)[0] < done / 2 else passed)(
            f"saved at tick {done}; {time.monotonic() - began:.0f} s after the cache was up again, it resumed at {resumed_at(desk)[0]}"
        )


case(main)
