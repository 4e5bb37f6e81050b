#!/usr/bin/env python3
"""The function returns tess.Concat of value_counts(), whose labels are small numbers with no name, and the session adds them by label.
Right: the counts of one call on all events, or a refusal. CONTROL=1 names the series.
Needs the Python in $HEP_PREFIX."""

from known_lib import *

DATA = """
import awkward as ak, numpy as np, uproot
for i in range(4):
    event, rng = np.arange(1000) + 1000 * i, np.random.default_rng(i)
    jets = ak.unflatten(rng.uniform(0, 100, 2000), np.full(1000, 2))
    columns = {"event": event, "met": rng.uniform(0, 100, 1000), "Jet_pt": jets}
    with uproot.recreate(f"{i}.root") as file:
        file.mktree("Events", {"event": "i8", "met": "f8", "Jet_pt": "var * float64"}).extend(columns)
"""
SCRIPT = """
import glob, sys, awkward as ak, numpy as np, pandas as pd, tess
CONTROL, OPTIONS = sys.argv[1] == "True", {"python": sys.executable, "files_per_job": 1}

def rows(events):
    jets = ak.sum(events.Jet_pt > 50, axis=1).to_numpy()
    return tess.Concat(pd.Series(jets, name="jets" if CONTROL else None).value_counts())

try:
    counts = tess.map(rows, "ev", **OPTIONS).result().groupby(level=0).sum()
    if len(counts) > 3:
        print("events of two jets have these numbers of hard ones:", counts.to_dict())
except tess.TaskFailed as error:
    assert "reset_index" in str(error), error
"""


def main():
    prefix = os.environ["HEP_PREFIX"]
    python = f"{prefix}/bin/python3"
    with tempfile.TemporaryDirectory() as archive:
        (folder := Path(archive, "ev")).mkdir()
        subprocess.run([python, "-c", DATA], cwd=folder, check=True)
        with small("--mount", prefix, "--archive", archive, lease="6s") as g:
            g.admin.ok("dataset", "add", "ev", "ev/")
            source = Path(os.environ.get("TESS_SRC") or Path(__file__).resolve().parents[1]) / "python/src"
            env = {**os.environ, "TESS_CONFIG": str(g.admin.config), "PYTHONPATH": str(source)}
            env["PATH"] += f":{prefix}/bin"
            (home := g.work / "home").mkdir()
            (home / "work.py").write_text(SCRIPT)
            command = [python, "work.py", str(CONTROL)]
            said = subprocess.run(command, cwd=home, env=env, capture_output=True, text=True, timeout=110, check=True)
            failed(said.stdout) if said.stdout else passed("it is right")


case(main)
