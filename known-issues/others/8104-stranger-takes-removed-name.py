#!/usr/bin/env python3
"""A group removes its dataset to make it anew. Meanwhile a user outside the group adds a dataset of that name, which becomes its next version.
Right: the stranger is refused, or the members' script is, and does not run over the stranger's files. CONTROL=1 does not remove it."""

from known_lib import *


def main():
    with small() as g:
        users = {}
        for name, group in ("alice", "higgs"), ("carol", "higgs"), ("bob", "top"):
            g.admin.ok("admin", "token", "issue", "user", name, "--group", group, "--save", g.work / f"{name}.yaml")
            users[name] = Client(name, g.work / f"{name}.yaml", g.record)
        for group in "higgs", "top":
            (g.dir / "archive" / group).write_text(f"events of {group}\n")
        users["alice"].ok("dataset", "add", "signal", "higgs", "--group", "higgs")
        if not CONTROL:
            users["alice"].ok("dataset", "rm", "signal")
        if show(users["bob"], "dataset", "add", "signal", "top").code:
            passed("the stranger is refused")
        again = show(users["alice"], "dataset", "add", "signal", "higgs", "--group", "higgs")
        task = show(
            users["carol"], "submit", "--dataset", "signal", "--estimate", "1s", "--wait", "--", "cat", "{input}"
        )
        if task.code == 0 and "top" in users["carol"].ok("logs", f"{task.text}.0").text and "bob" not in task.err:
            failed(f"carol's script has read bob's files in silence, and alice's new version exits {again.code}")
        passed("the members do not read the stranger's files unawares")


case(main)
