#!/usr/bin/env python3
"""One sound job of a task with --skip-failed 1 is held until max_wait has passed. A merge waits for the task.
Right: the task fails and the merge is held, since a step is left out "only after all its three tries" (Q13). CONTROL=1 releases the job in time."""

from known_lib import *


def main():
    with small(slots=4) as g:
        a = g.admin
        apply(g, max_wait="12s")
        gate = a.ok("submit", "--", "sleep", 3).text
        words = ["--after", gate, "--count", 4, "--skip-failed", 1, "--output", "out"]
        task = a.ok("submit", *words, "--", "sh", "-c", "echo 1 >out").text
        a.ok("hold", f"{task}.2")
        merge = a.ok("merge", task, "--output", "out", "--", "sh", "-c", "cat {parts} >{output}").text
        if CONTROL:
            a.ok("release", f"{task}.2")
        until(lambda: jobs(a, task)[2]["state"] in ("committed", "failed"), 60, "the job ends")
        job, waited = jobs(a, task)[2], a.once("wait", merge, "--timeout", "30s")
        wrong = job["state"] == "failed" and waited.code == 0
        (failed if wrong else passed)(f"the job is {job['state']} after {job['attempts']} attempts. {waited.err}")


case(main)
