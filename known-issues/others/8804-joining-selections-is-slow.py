#!/usr/bin/env python3
"""The function returns tess.Concat(table[cut]), for 48 jobs of 50,000 events.
Right: the session joins them in about the time that it takes after reset_index(drop=True), as in 0.9.0. CONTROL=1 resets both.
Needs the Python in $HEP_PREFIX."""

from known_lib import *

DATA = """
import awkward as ak, numpy as np, uproot
for i in range(48):
    event, rng = np.arange(50000) + 50000 * i, np.random.default_rng(i)
    with uproot.recreate(f"{i}.root") as file:
        file.mktree("Events", {"event": "i8", "met": "f8"}).extend({"event": event, "met": rng.uniform(0, 100, 50000)})
"""
SCRIPT = """
import glob, os, subprocess, sys, time, awkward as ak, numpy as np, pandas as pd, uproot, tess
CONTROL, OPTIONS = sys.argv[1] == "True", {"python": sys.executable, "files_per_job": 1}

def seconds(resets):
    def rows(events):
        table = pd.DataFrame({"met": events.met.to_numpy()})
        table = table[table.met > 10]
        return tess.Concat(table.reset_index(drop=True) if resets else table)

    (task := tess.map(rows, "ev", check=False, **OPTIONS)).wait()
    start = time.process_time()
    task.result()
    return time.process_time() - start

plain, selected = seconds(True), seconds(CONTROL)
if selected > 2 + 3 * plain:
    print(f"result() took {selected:.1f} s of CPU, and {plain:.1f} s with reset_index")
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
