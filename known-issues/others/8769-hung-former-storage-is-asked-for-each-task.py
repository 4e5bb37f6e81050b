#!/usr/bin/env python3
"""A server with 20 delivered tasks hangs, and the destination is moved to an empty folder. The stores have every output.
Right: all are delivered within 80 s, after one look at the old server has failed. CONTROL=1 kills the server. Needs root and xrootd."""

from known_lib import *


def main():
    only_loopback()
    with small(slots=4) as g:
        a, point, new = g.admin, g.work / "root/out", g.work / "new"
        layout = a.ok("admin", "layout").text

        def place(url):
            (g.work / "grid.yaml").write_text(f'{layout}\ndestinations:\n  - {{name: eos, url: "{url}"}}\n')
            a.ok("admin", "apply", g.work / "grid.yaml")

        point.mkdir(parents=True)
        shutil.chown(point, "nobody")
        new.mkdir()
        with xrootd(g.work, "door", 1094, g.work / "root", more=["all.export /out r/w"]) as (server,):
            place("http://localhost:1094/out")
            tasks = [a.ok("submit", "--deliver", f"eos:t{i}", "--", "sh", "-c", "echo >o").text for i in range(20)]
            a.ok("wait", *tasks)
            server.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
            place(new)
            until(lambda: len(list(new.glob("t*/manifest.json"))) == len(tasks), 80) and passed("all have followed")
            failed(f"only {len(list(new.glob('t*/manifest.json')))} of {len(tasks)} tasks have followed")


case(main)
