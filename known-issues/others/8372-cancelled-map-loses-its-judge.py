#!/usr/bin/env python3
"""A map that is cancelled, and retried while its session lives, gives its result."""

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


MAP = f"""
task = tess.map(lambda events: time.sleep(0.5) or tess.Sum(len(events.number)), "tree")
if not {CONTROL}:
    task.cancel()
    time.sleep(3)
    subprocess.run(["tess", "retry", "--cancelled", str(task.id)], check=True, capture_output=True)
try:
    print(task.result(60))
except (TimeoutError, tess.TaskFailed):
    print(task.status()["verdict"]["state"])
"""


def body():
    with with_events() as g:
        said = session(g, MAP)
        (passed if said == "1000" else failed if said in ("due", "lapsed") else broken)(said)


case(body)
