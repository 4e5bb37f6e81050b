#!/usr/bin/env python3
"""A site's script sends SIGTERM to the program alone, which exits 0 on it. Right: the short run does not commit. CONTROL=1 sends no signal."""

import contextlib

from known_lib import *


def body():
    with small() as g:
        desk, mark = Desk(), "mark-" + os.urandom(8).hex()
        script = f"trap 'exit 0' TERM; echo one; {desk.curl}/say/up; {desk.curl}/wait/go; echo two"
        task = g.admin.ok("submit", "--", "sh", "-c", script, mark).text
        until(lambda: desk.said("up"), 60, "it runs")
        for process in [] if CONTROL else Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (process / "cmdline").read_bytes().endswith(mark.encode() + b"\0"):
                    os.kill(int(process.name), signal.SIGTERM)
        desk.open("go")
        g.admin.ok("wait", task)
        got = g.admin.ok("logs", f"{task}.0", "--stdout").text.split()
        (passed if got == ["one", "two"] else failed)(f"the job committed {got}")


case(body)
