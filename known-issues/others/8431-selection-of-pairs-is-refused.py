#!/usr/bin/env python3
"""The function returns tess.Concat(table[cut]) of a table of pairs of jets, which has more rows than any column.
Right: it is joined, as in 0.9.0. CONTROL=1 adds reset_index(drop=True).
Needs the Python in $HEP_PREFIX."""

from known_lib import *

DATA = """
import awkward as ak, numpy as np, uproot
for i in range(4):
    event, rng = np.arange(1000) + 1000 * i, np.random.default_rng(i)
    jets = ak.unflatten(rng.uniform(0, 100, 5000), np.full(1000, 5))
    columns = {"event": event, "met": rng.uniform(0, 100, 1000), "Jet_pt": jets}
    with uproot.recreate(f"{i}.root") as file:
        file.mktree("Events", {"event": "i8", "met": "f8", "Jet_pt": "var * float64"}).extend(columns)
"""
SCRIPT = """
import glob, sys, awkward as ak, numpy as np, pandas as pd, tess
CONTROL, OPTIONS = sys.argv[1] == "True", {"python": sys.executable, "files_per_job": 1}

def rows(events):
    pairs = ak.combinations(events.Jet_pt, 2)
    table = pd.DataFrame({"ht": ak.flatten(pairs["0"] + pairs["1"]).to_numpy()})
    table = table[table.ht > 100]
    return tess.Concat(table.reset_index(drop=True) if CONTROL else table)

try:
    tess.map(rows, "ev", **OPTIONS).result()
except tess.TaskFailed as error:
    print(str(error)[-200:])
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
