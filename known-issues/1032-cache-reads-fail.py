#!/usr/bin/env python3
# Right: of a region's three caches, one has a disk that takes writes and fails its reads. Jobs commit through the
# other two within 15 leases (C1, D2),
# and the origin sends no block more than a few times (B9). HOW=hang makes the reads hang instead. CONTROL=1 makes
# that disk fail its writes too.
import json
import os
from collections import Counter

from core_lib import CONTROL, BadReads, Grid, isolate, verdict


def main():
    with Grid("3s", own_disk=("r0cache0",)) as g:
        g.up(pilots=2, slots=8, twins=3)
        origin, log = g.host("origin"), g.work / "origin.jsonl"
        origin.kill()
        origin.argv += ["--access-log", str(log)]
        origin.start()
        g.busy()
        g.dataset("d", 24, 1_000_000)
        fault = (
            g.fail_disk("r0cache0") if CONTROL else BadReads(g.disks["r0cache0"], fail=os.environ.get("HOW") != "hang")
        )
        try:
            task = g.submit("--dataset", "d", "--", "md5sum", "{inputs}")
            done = g.done(task, 45)
            runs = [json.loads(line) for line in log.read_text().splitlines()]
            most = max(
                Counter(
                    (r["path"], b)
                    for r in runs
                    for b in range(r["offset"] >> 16, (r["offset"] + r["length"] + 65535) >> 16)
                ).values()
            )
            if done and most <= 5:
                return None
            g.explain(task)
            return f"the jobs are {g.states(task)}, and the origin has sent one block {most} times, and {sum(r['length'] for r in runs) / 24e6:.1f} times the dataset"
        finally:
            fault and fault.close()


isolate()
verdict(main)
