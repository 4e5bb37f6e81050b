#!/usr/bin/env python3
"""A program that saves by a signal counts in rounds of 1 s, each under `timeout 4`. The caches pause for 12 s, so the pilot stops it.
Right: every round counts 10. CONTROL=1 leaves the caches alone."""

from known_lib import *

PROGRAM = """
trap 'cp counts new; mv new state' USR1
cp state counts 2>/dev/null || : >counts
while [ $(wc -l <counts) -lt 12 ]; do
    timeout 4 sh -c 'for i in 0 1 2 3 4 5 6 7 8 9; do sleep 0.1; echo $i; done' | wc -l >>counts; echo round
done"""


def main():
    with small(lease="20s") as g:
        a = g.admin
        saving = ["--checkpoint", "state", "--save-signal", "USR1", "--save-every", "3s"]
        task = a.ok("submit", *saving, "--output", "counts", "--", "sh", "-c", PROGRAM).text
        until(lambda: a.once("logs", task).text.count("round") > 3, 30, "the job has saved")
        for number, pause in (signal.SIGSTOP, 12), (signal.SIGCONT, 0):
            for cache in [] if CONTROL else g.role("cache"):
                os.kill(cache.pid, number)
            time.sleep(pause)
        a.ok("wait", task, "--timeout", "90s")
        a.ok("get", task, g.work / "out")
        counts = (g.work / "out/0/counts").read_text().split()
        passed("10 each") if set(counts) == {"10"} else failed(f"the job committed the counts {counts}")


case(main)
