#!/usr/bin/env python3
"""O3: a backup that is ahead of the stores' log is restored "alone", so running jobs run again and ids jump."""

from members_lib import *
from restore_lib import bring_back, lose_matchmakers


def case():
    with grid("--regions", 1, "--pilots", 1, "--caches", 1) as g:
        task, backup = g.admin.ok("submit", "--", "sleep", 300).text, g.work / "grid.backup"
        attempts = lambda: [a["outcome"] for a in g.admin.api("Tasks/Jobs", {"task": task})[1]["jobs"][0]["attempts"]]
        assert until(attempts, 20)
        time.sleep(2)
        if CONTROL:
            g.admin.ok("admin", "backup", backup)
        for n in g.role("store"):
            n.kill()
        g.user("alice")  # any entry
        if not CONTROL:
            g.admin.ok("admin", "backup", backup)
        lose_matchmakers(g)
        for n in g.role("store"):
            n.start()
        code, said = bring_back(g, backup)
        assert code == 0 and check(g)[0]
        if attempts() != ["OUTCOME_UNSPECIFIED"]:
            raise Bug(f"the running job's attempts are {attempts()}; restore said: {said.splitlines()[0]}")
        return "the running job goes on"


main(case)
