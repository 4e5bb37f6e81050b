"""A grid of `tess up` in a temporary folder, for the cases beside this file."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

CONTROL = bool(os.environ.get("CONTROL"))


def tess(*words, ok=True):
    p = subprocess.run(["tess", *map(str, words)], capture_output=True, text=True, timeout=100)
    if ok and p.returncode:
        raise RuntimeError(f"tess {words} exited {p.returncode}: {p.stderr}")
    return p


def submit(*words):
    return tess("submit", *words).stdout.strip()


def case(main, *options):
    """main returns whether the bug shows, and what it saw."""
    work = Path(tempfile.mkdtemp(prefix="ledger-"))
    os.chdir(work)
    Path("archive").mkdir()
    os.environ["TESS_CONFIG"] = str(work / "grid/client.yaml")
    try:
        tess("up", "--dir", "grid", "--archive", "archive", "--regions", 1, "--lease", "5s", "--detach", *options)
        bug, saw = main()
        code = 3 if bug else 0
    except Exception:
        traceback.print_exc()
        code, saw = 2, "the script broke"
    finally:
        tess("down", "--dir", "grid", ok=False)
        os.chdir("/")
        shutil.rmtree(work, ignore_errors=True)
    print({0: "OK", 3: "BUG", 2: "HARNESS"}[code] + ":", saw)
    sys.exit(code)
