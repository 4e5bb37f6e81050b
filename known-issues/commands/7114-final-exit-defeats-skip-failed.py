#!/usr/bin/env python3
"""Right: with --skip-failed 1, a task that has one bad file is done with all its other files, also if the program
reports that file with the code of --final-exit. To refuse the two options together is right too.

With CONTROL=1 the task has no --final-exit."""

from commands_lib import *


def body():
    with grid() as g:
        for i in range(8):
            g.write(f"archive/data/f{i}", f"f{i}\n")
        g.up(pilots=2)
        g.ok("dataset", "add", "data", "data/")
        task, done = g.run("--dataset", "data", "--files-per-job", 4, "--skip-failed", 1, *([] if CONTROL else ["--final-exit", 86]),
                           "--", "sh", "-c", "grep -v f1 {input} || exit 86")  # fmt: skip
        if not task:
            broken("it was refused") if CONTROL else right("the two options are refused together")
        g.ok("get", task, "got", "--partial")
        kept = sorted(word for log in (g.work / "got").glob("*/stdout") for word in log.read_text().split())
        right("only the bad file is left out") if done and len(kept) == 7 else bug(
            f"the task is {'done' if done else 'failed'}, with {len(kept)} of its 7 sound files"
        )


case(body)
