#!/usr/bin/env python3
"""A cache is retired from one region by the guide (drain, check, remove), and its machine is given to another: the same
name, an empty folder, a new token with the other --region. There it takes over from that region's cache.
Right: jobs with inputs run in its new region (O5, O6, C33). CONTROL=1 gives it a new name."""

import os

from common import grid
from operator_lib import CONTROL, Bug, add_server, check, main, node


def case():
    with grid("--regions", 2, "--pilots", 1, "--lease", "3s", "--caches", 2) as g:
        a = g.admin

        def retire(name):
            a.ok("admin", "node", "drain", name)
            assert check(g)[0]
            a.ok("admin", "node", "remove", name)
            node(g, name).kill()

        for i in range(8):
            (g.dir / "archive" / f"f{i}").write_text(f"file {i}\n")
        a.ok("dataset", "add", "d", "f*")
        retire("r0-cache-1")
        name = "spare" if CONTROL else "r0-cache-1"
        add_server(g, "cache", name, ["--region", "r1"], ["--size", "2GiB"], folder="moved")
        assert check(g)[0]
        if not os.environ.get("BESIDE"):
            retire("r1-cache-0")
            retire("r1-cache-1")
        a.ok("admin", "site", "drain", "r0-s0")
        task = a.ok("submit", "--dataset", "d", "--files-per-job", 1, "--", "cat", "{input}").text
        if a.once("wait", task, "--timeout", "45s").code:
            print(a.ok("grid").text, a.ok("status", task).text, sep="\n")
            raise Bug(f"not done after 15 leases; the check says {check(g, 1)[1]!r}; why: {a.ok('why', task).text}")
        return "the task is done"


main(case)
