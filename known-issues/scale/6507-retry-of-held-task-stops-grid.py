#!/usr/bin/env python3
"""A script has retried 300 failed jobs of a task of 10 million one at a time. The owner then holds the task and gives it more memory with
`tess retry --memory`. Right: another user's trivial jobs, which take a tenth of a second, never take over 15 s meanwhile.
CONTROL=1 retries the 300 in one command. JOBS and RETRIES change the sizes."""

from scale_lib import *

JOBS, RETRIES = int(os.environ.get("JOBS", 10_000_000)), int(os.environ.get("RETRIES", 300))


def main():
    with grid() as g:
        ann, other = g.user("ann"), Bystander(g)
        task = ann.ok("submit", "--count", JOBS, "--no-hold", "--final-exit", 1, "--", "false")
        until(lambda: ann.status(task)["failed"] >= RETRIES, 120, "the first jobs fail")
        ann.ok("hold", task)
        bad = [json.loads(line)["job"] for line in ann.ok("jobs", task, "--state", "failed", "--json").splitlines()]
        for jobs in [bad[:RETRIES]] if CONTROL else [[job] for job in bad[:RETRIES]]:
            ann.ok("retry", *(f"{task}.{job}" for job in jobs))
        until(lambda: ann.status(task)["failed"] == len(bad), 120, "the retries end")
        before = other.worst()
        say(f"so far the other user's longest job took {before} s")
        ann.show("retry", task, "--memory", "2GB", timeout=280)
        until(lambda: len(ann.status(task)["retries"]) > (1 if CONTROL else RETRIES), 120, "the retry is logged")
        time.sleep(3)
        worst = other.worst()
        say(g.admin.ok("admin", "quorum"))
        (failed if worst > 15 else passed)(
            f"during one `tess retry --memory`, another user's trivial job took {worst} s; before it, at most {before} s"
        )


case(main)
