#!/usr/bin/env python3
# C21: if a task's first five jobs fail alike, the rest are held. This task is first held for its owner's quota, before any job has run.
# They make room and release it, as told. CONTROL=1: they make room first. Right is: it is held for its failures.
import json
from pathlib import Path

from ledger_lib import CONTROL, case, submit, tess


def main():
    Path("grid.yaml").write_text(
        tess("admin", "layout").stdout.replace("settings:\n", "settings:\n  output_quota: 1MB\n")
    )
    tess("admin", "apply", "grid.yaml")
    old = submit("--wait", "--", "sh", "-c", "head -c 2000000 /dev/urandom >x")
    if CONTROL:
        tess("rm", old)
    task = submit("--count", 100, "--", "sh", "-c", "sleep .05; exit 3")
    if not CONTROL:
        assert "quota" in tess("wait", task, "--timeout", "30s", ok=False).stderr
        tess("rm", old)
        tess("release", task)
    assert tess("wait", task, "--timeout", "90s", ok=False).returncode == 1
    s = json.loads(tess("status", task, "--json").stdout)
    return not s["held"], f"{s['failed']} of 100 jobs failed, and {s['held']} are held"


case(main, "--pilots", 2)
