#!/usr/bin/env python3
# Each store has four empty disks of 20 MB. A job makes an output of 30 MB, which fits no disk. max_wait is 10 s in place of 7 days.
# Right: the job commits, or fails with the reason, as it does when a store of one disk is too small (B1, C2).
# CONTROL=1 gives each store one such disk.
from stores_lib import *


def case():
    with grid(*SMALL) as g:
        for n in g.role("store"):
            restart(
                n, *(word for i in range(1 if CONTROL else 4) for word in ("--disk", f"{g.work}/{n.name}.{i}=20MB"))
            )
        settle(g)
        (g.work / "grid.yaml").write_text(g.admin.ok("admin", "layout").text.replace("max_wait: 7d", "max_wait: 10s"))
        g.admin.ok("admin", "apply", g.work / "grid.yaml")
        task = submit(g.admin, *writer(30_000_000))
        done(g.admin, task, 90)
        state = g.admin.ok("jobs", task, "--json").rows()[0]["state"]
        show(g.admin, "why", f"{task}.0")
        if state not in ENDED:
            raise Bug(f"the job is still {state} after nine times max_wait, and is run again and again")
        return f"the job is {state}"


main(case)
