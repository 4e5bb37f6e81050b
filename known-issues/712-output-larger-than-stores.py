#!/usr/bin/env python3
"""Each store has --size 20MB, and a job makes a 50 MB output. max_wait is 10 s in place of 7 days.
Right: the job fails, with the reason, after at most 3 runs. CONTROL=1 makes 1 MB."""

from known_lib import *


def main():
    with small() as g:
        a, desk = g.admin, Desk()
        for store in g.role("store"):
            restart(store, "--size", "20MB")
        time.sleep(1)
        g.settle()
        apply(g, max_wait="10s")
        task = a.ok(
            "submit",
            "--output",
            "o",
            "--",
            "sh",
            "-c",
            f"{desk.curl}/say/run; head -c {1 if CONTROL else 50}000000 /dev/urandom > o",
        ).text
        until(lambda: jobs(a, task)[0]["state"] in ENDED or len(desk.said("run")) > 6, 120, pause=1)
        job, runs = jobs(a, task)[0], len(desk.said("run"))
        print([(t["outcome"], t["reason"]) for t in attempts(a, task)])
        show(a, "why", task)
        show(a, "grid", "--check")
        if job["state"] in ENDED and runs <= 3:
            passed(f"{job['state']} after {runs} runs {job['reason']}")
        failed(
            f"an output that can never fit has been made {runs} times, each held for max_wait, and the job is still {job['state']}"
        )


case(main)
