#!/usr/bin/env python3
"""The operator rotates the key while a region is cut off. The region then starts jobs from its stock, and comes back. The operator repeats
`admin key retire`, with no --force, until it succeeds, as the manual says. Right: it refuses while those jobs need the old key, so none runs again.
CONTROL=1 has no cut, and the same jobs start under the leader."""

from regions_lib import *


def main():
    with small(slots=2) as g:
        a, desk, link = g.admin, Desk(), Link(g)
        block(g, desk, 2)
        task = a.ok(
            "submit",
            "--count",
            30,
            "--estimate",
            "60s",
            "--",
            "sh",
            "-c",
            f"{desk.curl}/say/start/$TESS_JOB; {desk.curl}/wait/end",
        ).text
        a.ok("cancel", *(f"{task}.{j}" for j in range(2, 30)))  # small tasks are not stocked
        stocked(g, 2)
        if not CONTROL:
            link.cut()
        a.ok("admin", "key", "rotate")
        a.ok("admin", "token", "issue", "admin", "root", "--save", g.work / "root.yaml")
        a = Client("root", g.work / "root.yaml", g.record)
        time.sleep(12)
        desk.open("free")
        until(lambda: len(desk.said("start")) >= 2, 30, "both jobs run")
        link.mend()
        time.sleep(6)
        retired = until(lambda: a.once("admin", "key", "retire").code == 0, 15, pause=1)
        time.sleep(5)
        desk.open("end")
        a.once("wait", task, "--timeout", "60s")
        print(*(history(a, task, j) for j in (0, 1)), sep="\n")
        runs, states = len(desk.said("start")), [j["state"] for j in jobs(a, task)[:2]]
        text = f"retire {'succeeded' if retired else 'refused'} while 2 jobs ran; they were started {runs} times and are {states}"
        failed(text) if runs > 2 or states != ["committed"] * 2 else passed(text)


case(main)
