#!/usr/bin/env python3
"""Right: --auto-save saves a `multiprocessing` pool that keeps well within its --memory, so a reclaim with notice costs next to nothing.

Three workers share 190 MB of their parent's, under --memory 500MB. The parent frees 2 MB of its own after the fork. With CONTROL=1 it frees nothing.
"""

from saving_lib import *

PROGRAM = """
import multiprocessing as mp, sys, time
scratch = [bytes([i]) * 200_000 for i in range(10)]
events = [bytes([i + 1]) * 1_000_000 for i in range(190)]
def work(i): time.sleep(1); return sum(events[i][:100])
with mp.Pool(3) as pool:
    results = pool.imap(work, range(120))
    if sys.argv[1] == "frees": del scratch
    for i, r in enumerate(results): print("item", i, flush=True)
"""


def body():
    with Grid(lease="3s") as g:
        first = g.pilot("--notice", "15s")
        task = g.ok(
            "submit",
            "--auto-save",
            "--save-every",
            "5s",
            "--memory",
            "500MB",
            "--send",
            g.write("pool.py", PROGRAM),
            "--",
            "python3",
            "pool.py",
            "keeps" if CONTROL else "frees",
        )
        until(lambda: "item 60\n" in g.printed(task), 90, "the job has run for 20 s")
        first.reclaim()
        g.pilot()
        until(lambda: g.ended(task), 120, "the job has ended", 1)
        before, after = (a["usage"] for a in g.attempts(task)[-2:])
        if after["resumed_s"] < 10:
            failed(
                f"the reclaim cost all {before['wall_s']:.0f} s of the job, which has {before['saves']} saves: {before['declined']}"
            )
        passed(f"the job went on from {after['resumed_s']:.0f} s")


case(body)
