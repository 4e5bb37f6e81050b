#!/usr/bin/env python3
"""Right: caches that are all equally short of cores, and all answer, fetch each block once (5730's half about P4).

Three caches, the origin, the relay and the pilots share one core with 30 busy loops. Three tasks read the same 200 files, which fit the caches.
CONTROL=1 leaves out the busy loops. CPU names the core."""

from links_lib import *


def main():
    with Grid("--lease", "2s", caches=3, pilots=2) as g:
        g.serve()
        g.link("10MB/s")
        names = g.archive.make("d", 200, MB)
        g.dataset("d", names)
        until(lambda: g.hashed("d") == 100, 60, "the trees are made")
        cpu, loops = str(setting("CPU", max(os.sched_getaffinity(0)))), []
        g.thaws.append(lambda: [(loop.kill(), loop.wait()) for loop in loops])
        for n in g.nodes:
            if n.role in ("cache", "origin", "pilot", "relay") and n.alive():
                subprocess.run(["taskset", "-a", "-pc", cpu, str(n.pid)], capture_output=True)
        loops += [
            subprocess.Popen(
                ["taskset", "-c", cpu, "sh", "-c", "while kill -0 $PPID; do :; done"], start_new_session=True
            )
            for _ in range(0 if CONTROL else 30)
        ]
        tasks = [
            g.submit("--dataset", "d", "--files-per-job", 8 + i, "--disk", "16MiB", "--", "md5sum", "{inputs}")
            for i in range(3)
        ]
        until(lambda: all(g.ended(t) for t in tasks), 200, pause=3)
        fetches = g.fetches()
        again = sum(fetches.values()) / len(fetches) - 1
        aside = Counter(
            (n.name, why)
            for n in g.role("cache")
            for why in re.findall(r'"stepping aside".*reason="(.*)"', n.log.read_text())
        )
        say(
            [g.counts(t)["committed"] for t in tasks],
            g.refetch(),
            *(f"\n   {name} stepped aside {n} times: {why}" for (name, why), n in sorted(aside.items())),
        )
        if again > 0.02:
            return f"the region fetched {again:.1%} of its blocks again, though no cache failed or was full"


case(main)
