#!/usr/bin/env python3
"""64 jobs of 10,000 inputs each run at once. Right: the leader stays under 500 MB. CONTROL=1 has 100 inputs each."""

from known_lib import *

JOBS, INPUTS = 64, 100 if CONTROL else 10_000


def main():
    with small("--caches", 1, lease="30s", slots=JOBS) as g:
        a = g.admin
        for job in range(JOBS):
            folder = g.dir / "archive" / "d" / str(job)
            folder.mkdir(parents=True)
            for n in range(INPUTS):
                (folder / str(n)).write_bytes(b"x")
        a.ok("dataset", "add", "d", "d", timeout=300)
        small_job = ("--memory", "10MB", "--disk", "10MB")
        task = a.ok("submit", "--dataset", "d", "--files-per-job", INPUTS, "--stream", *small_job, "--", "true").text
        a.once("wait", task, "--timeout", "120s", timeout=150)
        statuses = [Path(f"/proc/{m.pid}/status").read_text() for m in g.role("matchmaker")]
        peak = max(int(re.search(r"VmHWM:\s+(\d+)", status)[1]) for status in statuses) >> 10
        (failed if peak > 500 else passed)(f"the leader's peak was {peak} MiB")


case(main)
