#!/usr/bin/env python3
"""One input has no events, so the function that makes friends returns [] for it. The friends become a dataset, as the manual shows.
Right: a map takes that dataset as its friend, as in 0.9.0. CONTROL=1 leaves that input out.
Needs the Python in $HEP_PREFIX."""

from known_lib import *

DATA = """
import awkward as ak, numpy as np, uproot
for i in range(4):
    event, rng = np.arange(1000) + 1000 * i, np.random.default_rng(i)
    with uproot.recreate(f"{i}.root") as file:
        file.mktree("Events", {"event": "i8", "met": "f8"}).extend({"event": event, "met": rng.uniform(0, 100, 1000)})
with uproot.recreate("../none.root") as file:
    file.mktree("Events", {"event": "i8", "met": "f8"})
"""
SCRIPT = """
import glob, os, subprocess, sys, time, awkward as ak, numpy as np, pandas as pd, uproot, tess
CONTROL, OPTIONS = sys.argv[1] == "True", {"python": sys.executable, "files_per_job": 1}

def score(events):
    return [{"event": int(number), "score": 1.0} for number in events.event]

def add(*words):
    subprocess.run(["tess", "dataset", "add", *words], check=True, capture_output=True)

add("all", "ev/", *[] if CONTROL else ["none.root"])
(scores := tess.map(score, "all", write="f.root", **OPTIONS)).result()
add("scores", f"--from-task={scores.id}")
try:
    assert tess.map(lambda events: tess.Sum(len(events.nn.score)), "all", friend={"nn": "scores"}, **OPTIONS).result() == 4000
except tess.Error as error:
    print("the map is refused:", error)
"""


def main():
    prefix = os.environ["HEP_PREFIX"]
    python = f"{prefix}/bin/python3"
    with tempfile.TemporaryDirectory() as archive:
        (folder := Path(archive, "ev")).mkdir()
        subprocess.run([python, "-c", DATA], cwd=folder, check=True)
        with small("--mount", prefix, "--archive", archive, lease="10s") as g:
            g.admin.ok("dataset", "add", "ev", "ev/")
            source = Path(os.environ.get("TESS_SRC") or Path(__file__).resolve().parents[1]) / "python/src"
            env = {**os.environ, "TESS_CONFIG": str(g.admin.config), "PYTHONPATH": str(source)}
            env["PATH"] += f":{prefix}/bin"
            (home := g.work / "home").mkdir()
            (home / "work.py").write_text(SCRIPT)
            command = [python, "work.py", str(CONTROL)]
            said = subprocess.run(command, cwd=home, env=env, capture_output=True, text=True, timeout=200, check=True)
            failed(said.stdout) if said.stdout else passed("it is right")


case(main)
