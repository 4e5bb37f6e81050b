#!/usr/bin/env python3
"""Right: a job that holds five times its --disk or more for 6 s is killed.

One job makes 30,000 folders, which take 4 kB each on ext4. Another keeps 400 MB of temporary files that it has written, opened
again to read, and removed. With CONTROL=1 the folders hold a small file each, and the temporary files keep their names.
"""

from site_lib import *

PROGRAMS = {
    "folders": f"""
for i in range(30000):
    os.mkdir(f'/tmp/{{i}}')
    if {CONTROL}: open(f'/tmp/{{i}}/f', 'w').write('x')
time.sleep(6); print(sum(e.stat().st_blocks for e in os.scandir('/tmp')) >> 11)""",
    "removed files": f"""
runs = []
for i in range(40):
    with open(f'/tmp/{{i}}', 'wb') as f: f.write(b'x' * (10 << 20))
    runs.append(open(f'/tmp/{{i}}', 'rb'))
    if not {CONTROL}: os.unlink(f'/tmp/{{i}}')
time.sleep(6); print(sum(len(f.read()) for f in runs) >> 20)""",
}


def main():
    up()
    pilot("h1", "--slots", 2)
    tasks = {
        name: cli("submit", "--disk", "20MB", "--", "python3", "-c", "import os, time" + text)
        for name, text in PROGRAMS.items()
    }
    passed = {}
    for name, task in tasks.items():
        first = until(lambda: next((a for a in attempts(task) if a["outcome"]), None), 90, "an attempt ends")
        if first["outcome"] != "out_of_disk" and int(stdout(task)) >= 100:
            passed[name] = stdout(task) + " MiB"
    judge(not passed, f"with --disk 20MB, these committed: {passed}")


case(main)
