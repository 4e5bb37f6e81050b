#!/usr/bin/env python3
"""Right: a job that holds eight times its --memory for 6 s is killed.

The parent makes a shared array with mmap(-1), and short-lived workers each fill a part of it, as multiprocessing's users do.
With CONTROL=1 the parent fills it. (A pilot with a delegated control group passes.)
"""

from site_lib import *

FILL = f"""
import mmap, multiprocessing, time
PART = 20 << 20
table = mmap.mmap(-1, 40 * PART)
def fill(i): table[i * PART:(i + 1) * PART] = b'x' * PART
for i in range(40):
    if {CONTROL}: fill(i); continue
    worker = multiprocessing.get_context('fork').Process(target=fill, args=(i,)); worker.start(); worker.join()
time.sleep(6)
print(sum(table[i * PART] == 120 for i in range(40)) * 20, 'MiB')"""


def main():
    up()
    pilot("h1", "--slots", 1, "--memory", "200MB")
    task = cli("submit", "--memory", "100MB", "--", "python3", "-c", FILL)
    first = until(lambda: next((a for a in attempts(task) if a["outcome"]), None), 60, "an attempt ends")
    judge(
        first["outcome"] == "out_of_memory",
        f"with --memory 100MB its first attempt {first['outcome']}, and held {stdout(task) or 'less'}; "
        f"the reported peak is {first['usage']['peak_memory_bytes'] >> 20} MiB",
    )


case(main)
