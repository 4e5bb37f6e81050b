#!/usr/bin/env python3
"""A sound map passes though its script then removes the working folder, or edits a module that the function imports."""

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


FOLDER = f"""
os.chdir(folder := tempfile.mkdtemp(dir="."))
task = tess.map(lambda events: tess.Sum(len(events.number)), "tree")
os.chdir("..")
if not {CONTROL}:
    os.rmdir(folder)
print(task.result())
"""
MODULE = f"""
open("helper.py", "w").write("K = 1")
def count(events):
    import helper
    return tess.Sum(len(events.number) * helper.K)
task = tess.map(count, "tree")
if not {CONTROL}:
    open("helper.py", "w").write("K = 22")
print(task.result())
"""


def body():
    with with_events() as g:
        for said in (wrong := {session(g, code) for code in (FOLDER, MODULE)} - {"1000"}):
            print(said)
        passed("both gave 1000") if not wrong else failed(f"{len(wrong)} of 2 were refused")


case(body)
