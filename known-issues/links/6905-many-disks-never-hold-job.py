#!/usr/bin/env python3
"""Right: jobs whose inputs fit a cache run, however many disks it has, and the origin sends at most 1.3 times their bytes.

A cache has four disks of 32 MiB. Ann's twelve jobs each read 28 files of 3.9 MiB, which is 85% of the cache. No two share a file, and there is no fault. It is a race, so some runs pass.
CONTROL=1 gives the cache one disk of 128 MiB."""

from links_lib import *

WAIT, PERJOB = setting("WAIT", 75), setting("PERJOB", 28)


def main():
    with Grid("--lease", setting("LEASE", "3s")) as g:
        g.serve()
        cache, sizes = g.role("cache")[0], ["128MiB"] if CONTROL else ["32MiB"] * 4
        cache.restart(
            *(
                word
                for i, size in enumerate(sizes)
                for word in ("--disk", f"{g.tmpfs(g.work / f'disk{i}', '1g')}={size}")
            )
        )
        names, small = g.archive.make("d", 12 * PERJOB, 3990 << 10), g.archive.make("small", 1, 2 * MB)
        g.dataset("d", names)
        g.dataset("small", small, config=(bob := g.user("bob")))
        time.sleep(3)
        a = g.submit(
            "--dataset",
            "d",
            "--files-per-job",
            PERJOB,
            "--disk",
            "16MiB",
            "--",
            "md5sum",
            "{inputs}",
            config=g.user("ann"),
        )
        until(lambda: g.ended(a), 15, pause=1)
        b = g.submit("--dataset", "small", "--", "md5sum", "{inputs}", config=bob)
        done = until(lambda: g.ended(a) and g.ended(b), WAIT, pause=1)
        say("Ann:", g.counts(a), "Bob:", g.counts(b), g.refetch())
        if done:
            assert g.sums(a) + g.sums(b) == Counter(g.archive.sums[n][0] for n in names + small)
            fetches = g.fetches()
            return g.refetch() if sum(fetches.values()) > 1.3 * len(fetches) else None
        g.show("why", a)
        return f"after {WAIT + 15} s, {g.counts(a)['queued']} of Ann's 12 jobs and {g.counts(b)['queued']} of Bob's 1 still wait for inputs, beside idle slots; {g.refetch()}"


case(main)
