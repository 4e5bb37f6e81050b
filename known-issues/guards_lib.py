"""Helpers for the cases on guards: verdicts, users in groups, and a cap on the grid's memory."""

import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

from common import Client, Grid

CONTROL = os.environ.get("CONTROL") == "1"
LEFT = []  # further folders to remove at the end


class Bug(Exception):
    """The system behaved wrongly."""


def user(g, name, *groups):
    config = g.work / f"{name}.yaml"
    g.admin.ok(
        "admin", "token", "issue", "user", name, *[w for group in groups for w in ("--group", group)], "--save", config
    )
    return Client(name, config, g.record)


def status(client, task):
    return client.ok("status", task, "--json").rows()[0]


def until(check, seconds, pause=0.3):
    """Returns the first true result of check, or its last one."""
    deadline = time.monotonic() + seconds
    while not (result := check()) and time.monotonic() < deadline:
        time.sleep(pause)
    return result


def log(g, node):
    return (g.dir / "logs" / f"{node.name}.log").read_text(errors="replace")


def main(case, *options):
    """Runs case(grid), which returns what held or raises Bug."""
    work = Path(tempfile.mkdtemp(prefix="repro-"))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with Grid(work, "--cache-size", "256MB", *options) as g:
            verdict, code = f"PASS: {case(g)}", 0
    except Bug as bug:
        verdict, code = f"FAIL: {bug}", 3
    except BaseException as error:
        traceback.print_exc()
        verdict, code = f"ERROR: {error!r}", 2
    subprocess.run(["rm", "-rf", work, *LEFT])
    print(" ".join(verdict.split()), flush=True)
    os._exit(code)
