#!/usr/bin/env python3
"""Outputs are delivered to an XRootD cluster with --drop-copies. One of its two data servers is down for 25 s, and returns with every file.
A task that reads the outputs must wait and then commit, and nobody may be told that they were removed. CONTROL=1 stops the manager instead."""

from remote_lib import *


def case():
    with small_grid("--cache-size", "64MB", "--slots", 4, lease="20s") as g:
        url, servers = cluster(g, "ab", "cms.delay drop 2")  # by default a manager gives a server up after 10 minutes
        destinations(g, dict(name="c", url=url, durable=True))
        task = g.admin.ok(
            "submit",
            "--count",
            8,
            "--deliver",
            "c:skim",
            "--drop-copies",
            "--",
            "sh",
            "-c",
            "echo events $TESS_JOB >skim.txt",
        ).text
        g.admin.ok("wait", task, "--timeout", "70s")
        dropped(g)
        g.admin.ok("dataset", "add", "skims", "--from-task", task)
        time.sleep(8)  # for the stores to obey their tombstones
        name = next(n for n in "ab" if not (g.work / n / "skim/.tess-task").exists())
        if not list((g.work / name).glob("skim/*/skim.txt")) + list((g.work / name).glob("skim/.tess-lists/*")):
            broken("one data server has everything")
        server = g.manager if CONTROL else servers[name]
        server.stop()
        began = time.monotonic()
        reader = submit(g, "skims")
        got = g.admin.once("get", task, g.work / "during", timeout=25)
        print("get meanwhile:", got.code, got.err[-400:])
        time.sleep(max(began + 25 - time.monotonic(), 0))
        server.start()
        code, printed, said = finish(g, reader, 60)
        print("the reading task:", code, len(printed), said[-600:])
        until(lambda: g.admin.once("get", task, g.work / "after").code == 0, "the outputs to be readable again")
        if code == 1:
            failed(
                f"{8 - len(printed)} of 8 reading jobs failed for good, though every file is there and get now fetches all: {said[-300:]}"
            )
        if got.code == 1 and "removed" in got.err:
            failed("get called sound outputs lost: " + got.err[-300:])
        passed("the readers waited, and committed") if code == 0 else broken("the reading task did not end: " + said)


private()
main(case)
