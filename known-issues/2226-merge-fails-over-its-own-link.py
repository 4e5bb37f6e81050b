#!/usr/bin/env python3
"""The task has calib -> v1 from `--send .`; its waiting merge was given `--send calib`. A `retry --send .` mends only the script. The merge must then run.
CONTROL=1 has calib as a plain folder."""

from sending_lib import *


def body():
    with small() as g:
        enter(g)
        c = g.admin
        put("calib/k" if CONTROL else "v1/k", "v1")
        if not CONTROL:
            os.symlink("v1", "calib")
        put("run.sh", "exit 1")
        task = c.ok("submit", "--send", ".", "--output", "o", "--", "sh", "run.sh").text
        c.once("wait", task, "--timeout", "40s")
        merge = c.ok(
            "merge", task, "--send", "calib", "--output", "o", "--", "sh", "-c", "cat calib/k {parts} | tee {output}"
        ).text
        put("run.sh", ": >o")
        show(c, "retry", task, "--send", ".")
        c.ok("wait", task, "--timeout", "40s")
        got = printed(c, merge) or failed("the merge failed: " + c.ok("why", merge).text)
        (passed if got == ["v1"] else failed)(f"the merge committed {got}")


case(body)
