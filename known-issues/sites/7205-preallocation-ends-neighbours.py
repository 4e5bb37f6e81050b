#!/usr/bin/env python3
"""Right: a job that asks the disk for far more than its --disk fails by itself, and other users' jobs go on.

Two machines have a scratch disk of 1 GB, with ext4. Alice's jobs of 30 s run on both, and write a line every 10 ms. Bob's script reserves
room for a table, and asks for 100 GB where it should ask for 100 MB. With CONTROL=1 it does so.
"""

from site_lib import *

WORK = "import time\nwith open('out', 'w', buffering=1) as f:\n    for i in range(3000): print('x' * 5000, file=f); time.sleep(0.01)"
RESERVE = f"fallocate -l 100{'M' if CONTROL else 'G'} $TMPDIR/table; sleep 3"


def main():
    up()
    user("alice"), user("bob")
    for host in ("h1", "h2"):
        os.mkdir(host)
        subprocess.run(
            f"truncate -s 1G {host}.img && mkfs.ext4 -q -m 0 {host}.img && mount -o loop {host}.img {host}",
            shell=True,
            check=True,
        )
        cleanups.append(lambda host=host: subprocess.run(["umount", "-l", host]))
        pilot(host, "--slots", 2, "--dir", os.path.abspath(host), "--tag", host)
    sound = [
        cli("submit", "--require", host, "--disk", "50MB", "--", "python3", "-c", WORK, user="alice")
        for host in ("h1", "h2")
    ]
    until(lambda: all(states(t) == ["running"] for t in sound), 30, "Alice's jobs run")
    time.sleep(5)
    mistake = cli("submit", "--disk", "150MB", "--", "sh", "-c", RESERVE, user="bob")
    until(lambda: all(states(t) in (["committed"], ["failed"]) for t in (*sound, mistake)), 90)
    for task in (*sound, mistake):
        print(f"task {task}: {states(task)}", *story(task)[:8], sep="\n  ")
    print(cli("grid", "--check", check=False).stdout)
    again = sum(len(attempts(t)) - 1 for t in sound)
    judge(
        again == 0 and states(mistake) in (["committed"], ["failed"]) and len(attempts(mistake)) <= 3,
        f"Alice's jobs began again {again} times, and are {[states(t)[0] for t in sound]}; Bob's is {states(mistake)[0]} after {len(attempts(mistake))} attempts",
    )


case(main)
