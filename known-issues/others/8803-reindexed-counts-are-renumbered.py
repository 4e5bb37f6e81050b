#!/usr/bin/env python3
"""The function returns tess.Concat of value_counts().reindex(range(3)), and the session adds them by label.
Right: the counts of one call on all events, or a refusal. CONTROL=1 reindexes by a list.
Needs the Python in $HEP_PREFIX."""

from known_lib import *

DATA = """
import awkward as ak, numpy as np, uproot
for i in range(4):
    event, rng = np.arange(1000) + 1000 * i, np.random.default_rng(i)
    with uproot.recreate(f"{i}.root") as file:
        file.mktree("Events", {"event": "i8", "met": "f8"}).extend({"event": event, "met": rng.uniform(0, 100, 1000)})
"""
SCRIPT = """
import glob, os, subprocess, sys, time, awkward as ak, numpy as np, pandas as pd, uproot, tess
CONTROL, OPTIONS = sys.argv[1] == "True", {"python": sys.executable, "files_per_job": 1}

def counts(events):
    labels = [0, 1, 2] if CONTROL else range(3)
    return tess.Concat(pd.Series(events.event.to_numpy() % 3).value_counts().reindex(labels, fill_value=0))

try:
    got = tess.map(counts, "ev", **OPTIONS).result().groupby(level=0).sum().to_dict()
    if got != {0: 1334, 1: 1333, 2: 1333}:
        print("the remainders by three are", got)
except tess.TaskFailed as error:
    assert "is refused" in str(error), error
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
