#!/usr/bin/env python3
"""A group has a quota of 1 MB. A member uploads a dataset and software of 5 MB each. Right: they count, as they do against
a user's quota, so the second upload is refused or a task is held. CONTROL=1 sets the same quota for each user instead."""

from known_lib import *


def main():
    with small() as g:
        more = "  output_quota: 1MB" if CONTROL else "groups: [{name: all, quota: 1MB}]"
        (g.work / "grid.yaml").write_text(f"{g.admin.ok('admin', 'layout').text}\n{more}\n")
        g.admin.ok("admin", "apply", g.work / "grid.yaml")
        alice, folder = g.user("alice"), g.work / "files"
        alice.ok("quota")
        folder.mkdir()
        for command in ("dataset", "upload"), ("software", "add"):
            (folder / "f").write_bytes(os.urandom(5_000_000))
            if (r := show(alice, *command, "mine", folder)).code:
                passed("refused") if "quota" in r.err else broken(r.err)
        said = show(alice, "quota").text
        run(alice, "--", "true")[1] and passed("the task is held")
        failed(f"10 MB are stored under a quota of 1 MB, and a task runs: {said}")


case(main)
