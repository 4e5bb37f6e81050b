#!/usr/bin/env python3
"""Right: a job that fills its machine's disk is stopped for its own limit, and other users' jobs go on.

Two machines have a scratch disk of 150,000 inodes. Alice's jobs of 40 s run on both. Bob submits one job with --disk 20MB whose
loop never ends, and leaves an empty file behind in each turn. With CONTROL=1 each file has one byte.
CONTROL=1 INODES=20000 must pass too once 7205 is fixed: a neighbour that writes nothing is spoiled by a disk that was full for a moment.
"""

from site_lib import *

LOOP = f"import itertools\nfor i in itertools.count(): open(f'/tmp/done-{{i}}', 'w').write({'x' * CONTROL!r})"


def main():
    up()
    user("alice"), user("bob")
    for host in ("h1", "h2"):
        os.mkdir(host)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", f"size=2g,nr_inodes={os.environ.get('INODES', 150000)}", "tmpfs", host],
            check=True,
        )
        cleanups.append(lambda host=host: subprocess.run(["umount", "-l", host]))
        pilot(host, "--slots", 2, "--dir", os.path.abspath(host), "--tag", host)
    sound = [
        cli("submit", "--require", host, "--disk", "20MB", "--", "sleep", 40, user="alice") for host in ("h1", "h2")
    ]
    until(lambda: all(states(t) == ["running"] for t in sound), 30, "Alice's jobs run")
    mistake = cli("submit", "--disk", "20MB", "--discard-files", "--", "python3", "-c", LOOP, user="bob")
    until(lambda: all(states(t) == ["committed"] for t in sound) and states(mistake) == ["failed"], 120)
    for task in (*sound, mistake):
        print(f"task {task}: {states(task)}", *story(task)[:8], sep="\n  ")
    print(cli("grid", "--check", check=False).stdout)
    again = sum(len(attempts(t)) - 1 for t in sound)
    judge(
        again == 0 and states(mistake) == ["failed"],
        f"Alice's jobs began again {again} times, and are {[states(t)[0] for t in sound]}; Bob's is {states(mistake)[0]} after {len(attempts(mistake))} attempts",
    )


case(main)
