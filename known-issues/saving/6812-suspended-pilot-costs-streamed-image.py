#!/usr/bin/env python3
"""Right: a paused pilot costs an --auto-save job at most an interval, also with --stream=http.

The pilot and its job are suspended after 20 s, as a batch system does it, and another pilot on that host takes the job. With CONTROL=1 the first is killed.
"""

from saving_lib import *


def body():
    with Grid(lease="3s") as g:
        desk, first = Desk(), g.pilot()
        (g.dir / "archive/small").write_text("events")
        g.ok("dataset", "add", "small", "small")
        task = g.ok(
            "submit",
            "--auto-save",
            "--save-every",
            "3s",
            "--dataset",
            "small",
            "--stream=http",
            "--",
            "sh",
            "-c",
            'curl -s {input} && exec "$@"',
            "-",
            *desk.command(30),
        )
        until(lambda: desk.reached() > 20, 60, "the job has run for 20 s")
        family = [first.child.pid, *below(first.child.pid)]
        try:
            for pid in family[:1] if CONTROL else family:
                os.kill(pid, signal.SIGKILL if CONTROL else signal.SIGSTOP)
            g.pilot()
            until(lambda: g.ended(task), 150, "the job has ended", 1)
        finally:
            for pid in below(first.child.pid):
                os.kill(pid, signal.SIGKILL)
        text = f"the job lost {desk.redone()} s of work, with a save every 3 s: {g.get(task)[1]['jobs'][0].get('auto_save')}"
        failed(text) if desk.redone() > 8 else passed(text)


case(body)
