#!/usr/bin/env python3
"""Right: a destination whose disk hangs takes only so many of a store's threads, since Go ends a process at 10,000 and systemd allows fewer (O8, S1).
The bound here is twice what `transfers` lets run, and the 128 first looks.

Eight tasks are being delivered to a folder when its file system is frozen. The lease is 20 s. CONTROL=1 leaves the freeze out."""

from stores_lib import *


def case():
    with Grid(slots=20) as g:
        lustre, store = g.ext4("lustre", "300M"), g["store-1"]
        g.configure([{"name": "lustre", "url": lustre, "stores": [store.name]}])
        tasks = [
            g.ok(
                "submit",
                "--memory",
                "64MiB",
                "--disk",
                "64MiB",
                "--count",
                2,
                "--deliver",
                f"lustre:t{i}",
                "--",
                "sh",
                "-c",
                "[ {job} = 0 ] || sleep 12; seq 12 | split -l 1 - f",
            )
            for i in range(8)
        ]
        need(until(lambda: len(list(lustre.glob("t*/0"))) == 8, 11, 0.1), "the first jobs were not delivered")
        if not CONTROL:
            sh("fsfreeze", "-f", lustre)
        bound, counts = store.threads() + 2 * 8 * 8 + 128, []
        while len(counts) < 8 and max(counts, default=0) <= bound and not all(g.wait(task, 1) for task in tasks[:1]):
            time.sleep(20)
            counts.append(store.threads())
        if max(counts, default=0) > bound:
            raise Bug(f"the store's threads grow without end, every 21 s: {counts}")
        return f"threads: {counts}"


main(case)
