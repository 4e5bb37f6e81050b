#!/usr/bin/env python3
"""640,000 files are added, and 64 jobs of 10,000 run at once. Right: the leader stays under 400 MiB. CONTROL=1 has 100 each."""

from known_lib import *

JOBS, INPUTS = 64, 100 if CONTROL else 10_000


def main():
    with small("--caches", 1, lease="30s", slots=JOBS) as g:
        a = g.admin
        for job in range(JOBS):
            folder = g.dir / "archive" / "d" / str(job)
            folder.mkdir(parents=True)
            for n in range(INPUTS):  # not links, which a dataset takes as one file
                with (folder / str(n)).open("wb") as file:
                    file.truncate(1)
        a.once("dataset", "add", "d", "d", timeout=300).code == 0 or broken("the dataset was not added")
        small_job = ("--memory", "10MB", "--disk", "10MB")
        task = a.ok("submit", "--dataset", "d", "--files-per-job", INPUTS, "--stream", *small_job, "--", "true").text
        len(a.ok("jobs", task, "--json").rows()) == JOBS or broken("the task has another number of jobs")
        a.once("wait", task, "--timeout", "120s", timeout=150)
        statuses = [Path(f"/proc/{m.pid}/status").read_text() for m in g.role("matchmaker")]
        peak = max(int(re.search(r"VmHWM:\s+(\d+)", status)[1]) for status in statuses) >> 10
        (failed if peak > 400 else passed)(f"the leader's peak was {peak} MiB")


case(main)
