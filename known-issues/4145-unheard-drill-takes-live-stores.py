#!/usr/bin/env python3
"""An operator tests a backup (--backup-only) while the grid is at work, but `restore` cannot reach the stores: its proxy is down.
The folder is started, and waits. The live matchmakers are then all restarted, with their disks.
Right: such a folder "never serves, even if somebody starts it" (recovery.md). CONTROL=1 lets `restore` reach the stores."""

from restore_lib import *


def case():
    with grid(*SMALL) as g:
        a, backup = g.admin, g.work / "backup"
        a.ok("admin", "backup", backup)
        task = a.ok("submit", "--wait", "--", "echo", "hi").text
        way = () if CONTROL else ("--proxy", f"http://{free_address(g)}")
        drill = start_drill(g, backup, "--backup-only", *way)
        if not drill:
            return "the restore was refused"
        time.sleep(4)
        a.ok("status", task)
        for n in g.role("matchmaker"):
            stop(n)
        time.sleep(10)
        for n in g.role("matchmaker"):
            n.start()
        time.sleep(4)
        drill.kill()
        if show(a, "status", task, timeout=45).code == 0:
            return "the live grid kept its stores and its task"
        lose_matchmakers(g)  # as that message says
        code, said = bring_back(g, backup)
        assert code == 0 and check(g)[0] and "no task" in show(a, "status", task).err
        raise Bug(
            f"the drill overwrote the stores' log; committed task {task} is gone after a restore that said: {said.splitlines()[0]}"
        )


main(case)
