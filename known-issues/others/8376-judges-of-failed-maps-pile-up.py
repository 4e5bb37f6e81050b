#!/usr/bin/env python3
"""Maps that fail on a typing error do not each leave a copy of the session behind."""

import numpy as np
import uproot
from known_lib import *

START = "import os, subprocess, tempfile, time, tess\n"


def session(g, code):
    env = {**os.environ, "TESS_CONFIG": str(g.admin.config)}
    done = subprocess.run(
        [sys.executable, "-c", START + code], cwd=g.work / "home", env=env, capture_output=True, text=True
    )
    return done.stdout.strip() or done.stderr.strip()[-500:]


@contextmanager
def with_events():
    with tempfile.TemporaryDirectory() as archive:
        os.mkdir(f"{archive}/tree")
        with uproot.recreate(f"{archive}/tree/a.root") as file:
            file.mktree("Events", {"number": "i8"}).extend({"number": np.arange(1000)})
        with small("--archive", archive, "--mount", sys.prefix, lease="6s") as g:
            g.admin.ok("dataset", "add", "tree", "tree/")
            (g.work / "home").mkdir()
            yield g


def judges(g):
    """The copies that sessions in the home of this grid have left."""
    found = []
    for path in Path("/proc").glob("[0-9]*"):
        try:
            if (path / "cwd").resolve() == g.work / "home" and b"import os" in (path / "cmdline").read_bytes():
                found.append(int(path.name))
        except OSError:
            pass
    return found


MAP = f"""
for i in range(5):
    try:
        tess.map(lambda events: tess.Sum(len(events.{"number" if CONTROL else "nubmer"})), "tree", columns="number").wait()
    except tess.TaskFailed:
        pass
"""


def body():
    with with_events() as g:
        session(g, MAP)
        g.__exit__()
        until(lambda: not judges(g), 45)
        for pid in (left := judges(g)):
            os.kill(pid, signal.SIGTERM)
        failed(f"{len(left)} copies outlive their session and their grid") if left else passed("none is left")


case(body)
