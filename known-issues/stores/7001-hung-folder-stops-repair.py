#!/usr/bin/env python3
"""Right: a destination whose disk hangs holds up only its own deliveries. A region with two stores still sends a copy of each output to the centre
(O1, O2), and deliveries to other destinations go on (O8).

A region has two stores and a stated link. A folder destination's file system is frozen while one task is delivered to it, so writes there hang.
Another task then runs, with a delivery elsewhere. At the end the region's stores are lost. CONTROL=1 leaves the freeze out."""

from stores_lib import *

JOBS, SIZE = 8, 10_000_000


def case():
    with Grid("--stores", 2) as g:
        lustre, other = g.ext4("lustre", "1G"), g.work / "other"
        other.mkdir()
        beside = ["r0-store-0", "r0-store-1"]
        g.configure(
            [
                {"name": "lustre", "url": lustre, "region": "r0", "stores": beside},
                {"name": "other", "url": other, "region": "r0", "stores": beside},
            ],
            link=os.environ.get("LINK", "100Mb/s"),
            copies=3,
        )
        g.settle()
        g.produce(1, 100, "--deliver", "other:first")
        first = g.ok(
            "submit",
            "--memory",
            "64MiB",
            "--count",
            81,
            "--deliver",
            "lustre:a",
            "--output",
            "out",
            "--",
            "sh",
            "-c",
            "[ {job} = 0 ] || [ {job} -gt 3 ] || sleep 8; [ {job} -lt 4 ] || [ {job} -gt 4 ] || sleep 8; head -c 400000 /dev/urandom > out; md5sum < out",
        )
        need(until(lambda: (lustre / "a/0/out").exists(), 60, 0.1), "nothing was delivered")
        if not CONTROL:
            sh("fsfreeze", "-f", lustre)
        need(until(lambda: g.status(first)["committed"] == 81, 90), "the first task did not commit")
        time.sleep(5 if CONTROL else 45)
        say("threads:", {name: g[name].threads() for name in beside})
        task = g.submit(JOBS, SIZE, "--deliver", "other:b")
        need(until(lambda: g.status(task)["committed"] == JOBS, 90), "the second task did not commit")
        central = lambda: sum(used for name, used in g.used().items() if name not in beside)
        began = time.monotonic()
        until(lambda: central() >= JOBS * SIZE + 81 * 400000 and whole(other / "b") == JOBS, 100)
        say(
            f"after {time.monotonic() - began:.0f} s:",
            g.used(),
            "threads:",
            {name: g[name].threads() for name in beside},
        )
        delivered = whole(other / "b")
        g.show("why", task), g.show("grid", "--check")
        for name in beside:
            g[name].send(signal.SIGKILL)
        fetched = g.fetch(task, 60)
        if fetched < JOBS or delivered < JOBS:
            raise Bug(
                f"while another destination hung, {delivered} of {JOBS} outputs reached a sound one in 100 s, and {fetched} of {JOBS} outlived the region's stores"
            )
        return "all were delivered, and outlived the region's stores"


main(case)
