#!/usr/bin/env python3
"""O15, O8: under a leader of 0.6, `admin apply` stores the new keys unchecked and says "Nothing was changed". Outputs later expire by one."""

from members_lib import *


def case():
    with old_grid(*SMALL) as g:
        m, alice = g.role("matchmaker"), g.user("alice")
        early = m if CONTROL else [next(n for n in m if n is not leader(g))]
        for n in early:
            upgrade(n)
            assert check(g)[0]
        (layout := g.work / "grid.yaml").write_text(g.admin.ok("admin", "layout").text + "\n  keep_outputs: 2s\n")
        applied = show(g.admin, "admin", "apply", layout)
        if applied.code != 0 or "keep_outputs" in applied.text + applied.err:
            return f"apply exits {applied.code}: {applied.text} {applied.err}"
        for n in m:
            if n not in early:
                upgrade(n)
                assert check(g)[0]
        task = alice.ok("submit", "--", "echo", "result").text
        if until(lambda: "expired" in alice.once("status", task).err, 30):
            raise Bug(f"apply said {applied.err!r}, yet the setting is in force and task {task} has expired")
        return "nothing was changed"


main(case)
