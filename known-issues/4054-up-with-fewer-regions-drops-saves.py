#!/usr/bin/env python3
"""A job saves 40 MB in the second region of a grid of `tess up`. The grid is stopped, and started again with `--regions 1`.
Right: the job resumes from its save, or `up` refuses as it does for a store. CONTROL=1 keeps both regions."""

from known_lib import *


def main():
    with small(regions=2) as g:
        a, desk = g.admin, Desk()
        (g.work / "job.sh").write_text(
            f"trap 'echo resumed > state; head -c 40000000 /dev/urandom >> state; exit 85' TERM\n{desk.curl}/say/start/$(head -c 7 state || echo afresh)\n"
            "while :; do sleep 0.1; done\n"
        )
        a.ok("admin", "site", "drain", "r0-s0")
        task = a.ok(
            "submit", "--send", g.work / "job.sh", "--checkpoint", "state", "--save-every", "2s", "--", "sh", "job.sh"
        ).text
        until(lambda: len(desk.said("start")) >= 4, 60, "three saves")
        a.ok("admin", "site", "resume", "r0-s0")
        a.ok("admin", "site", "drain", "r1-s0")
        a.ok("down", "--dir", g.dir)
        before = len(desk.said("start"))
        try:
            if (up := show(a, "up", "--dir", g.dir, "--detach", "--regions", 2 if CONTROL else 1)).code:
                passed("refused") if "cache" in up.err else broken(up.err)
            until(lambda: len(desk.said("start")) > before, 120, "the job starts again")
            show(a, "why", task)
        finally:
            a.once("down", "--dir", g.dir)
        if desk.said("start")[before] == ["afresh"]:
            failed("`up` deleted both copies of the job's saves, and it began again")
        passed("the job resumed")


case(main)
