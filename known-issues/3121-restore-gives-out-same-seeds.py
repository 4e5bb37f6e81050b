#!/usr/bin/env python3
"""U19: after a restore "two may agree by chance". Here every seed is given out again.

The grid's first task with {seed} is chained, and still waits at the backup. When it starts, its own key becomes the
grid's. After `restore --backup-only` it starts again, and the same key counts from 0 again. So a new production gets
the seeds of one that was run and fetched before the restore. CONTROL=1 takes the backup after that task has started."""

from operator_lib import *


def case():
    with grid("--regions", 1, "--pilots", 1, "--lease", "6s", "--caches", 1) as g:
        a, backup = g.admin, g.work / "grid.backup"

        def production(name):
            task = a.ok("submit", "--name", name, "--slices", 20, "--wait", "--", "echo", "{slice}", "{seed}").text
            return {line.split()[1] for line in a.ok("logs", f"{task}.0", "--stdout").text.splitlines()}

        gridpack = a.ok("submit", "--", "sh", "-c", "sleep 6; echo pack > gridpack").text
        first = a.ok("submit", "--input-task", gridpack, "--", "echo", "{input}", "{seed}").text
        CONTROL or a.ok("admin", "backup", backup)
        a.ok("wait", first, "--timeout", "60s")
        CONTROL and a.ok("admin", "backup", backup)
        before = production("monday")
        restore(g, backup, "--backup-only")
        a.ok("wait", first, "--timeout", "100s")
        after = production("tuesday")
        assert len(before) == len(after) == 20
        if before & after:
            raise Bug(f"{len(before & after)} of a new task's 20 seeds were given out before the restore")
        return "no seed was given out twice"


main(case)
