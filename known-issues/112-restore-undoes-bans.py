#!/usr/bin/env python3
"""After a backup, a user is banned and a running job commits. The matchmakers are restored while all other servers run on.
The ban is kept; the second commit is open.
Right: the user is still refused, and the job keeps the output that it committed. CONTROL=1 takes the backup after both."""

from known_lib import *


def main():
    with small() as g:
        a, desk, bob, backup = g.admin, Desk(), g.user("bob"), g.work / "grid.backup"
        task = a.ok("submit", "--", "sh", "-c", f"{desk.curl}/wait/go; date +%s%N").text
        until(lambda: desk.waiting("go"), 40, "the job runs")
        CONTROL or a.ok("admin", "backup", backup)
        a.ok("admin", "ban", "bob")
        desk.open("go")
        a.ok("wait", task, "--timeout", "30s")
        first = a.ok("logs", task, "--stdout").text
        CONTROL and a.ok("admin", "backup", backup)
        members = g.role("matchmaker")
        for m in members:
            m.kill()
            m.wipe()
        a.ok(
            "admin",
            "restore",
            backup,
            "--dir",
            members[0].dir,
            "--name",
            members[0].name,
            "--address",
            members[0].address,
        )
        for m in members:
            m.start()
        a.ok("wait", task, "--timeout", "90s")
        bugs = ["bob may submit again"] * (bob.cli("submit", "--", "true").code == 0)
        bugs += ["the job committed a second, different output"] * (a.ok("logs", task, "--stdout").text != first)
        failed("; ".join(bugs)) if bugs else passed("the ban and the output stand")


case(main)
