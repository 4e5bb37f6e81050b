#!/usr/bin/env python3
"""A session whose machine slept while its jobs ended gets its result when it wakes."""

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


MAP = """
task = tess.map(lambda events: time.sleep(1) or tess.Sum(len(events.number)), "tree")
print(task.id, flush=True)
open("../woken").read()
print(task.result())
"""


def body():
    with with_events() as g:
        os.mkfifo(g.work / "woken")
        env = {**os.environ, "TESS_CONFIG": str(g.admin.config)}
        child = subprocess.Popen(
            [sys.executable, "-c", START + MAP],
            cwd=g.work / "home",
            env=env,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        task, asleep = child.stdout.readline().strip(), judges(g)
        for pid in asleep:
            os.kill(pid, signal.SIGSTOP)
        try:
            wanted = "due" if CONTROL else "lapsed"
            until(lambda: g.admin.ok("status", "--json", task).rows()[0]["verdict"]["state"] == wanted, 150, wanted, 2)
        finally:
            for pid in asleep:
                os.kill(pid, signal.SIGCONT)
        (g.work / "woken").write_text("")
        said = child.communicate()[0].strip()
        (passed if said.endswith("1000") else failed if "has gone" in said else broken)(said[-900:])


case(body)
