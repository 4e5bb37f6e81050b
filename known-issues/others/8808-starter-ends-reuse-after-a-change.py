#!/usr/bin/env python3
"""A site's file is changed between two maps, while the first one's starter waits. The second map is then sent again with reuse.
Right: that reuses the second's steps. CONTROL=1 leaves the file as it is.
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

import json
path = sys.argv[2] + "/gain"

def scaled(events):
    return tess.Sum(len(events) * int(open(path).read()))

def is_reused(gain):
    task = tess.map(scaled, "ev", reuse=True, **OPTIONS)
    assert task.result() == 4000 * gain
    shown = json.loads(subprocess.check_output(["tess", "show", "--json", f"{task.id}.0"]))
    return any(one["usage"]["reused"] for one in shown["jobs"][0]["attempts"])

for gain in (1,) if CONTROL else (1, 2):
    open(path, "w").write(str(gain))
    time.sleep(1.2)
    assert not is_reused(gain)
if not is_reused(gain):
    print("the last map ran again, though nothing had changed since the one before")
"""


def main():
    prefix = os.environ["HEP_PREFIX"]
    python = f"{prefix}/bin/python3"
    with tempfile.TemporaryDirectory() as archive, tempfile.TemporaryDirectory() as site:
        Path(site).chmod(0o755)
        (folder := Path(archive, "ev")).mkdir()
        subprocess.run([python, "-c", DATA], cwd=folder, check=True)
        with small("--mount", prefix, "--mount", site, "--archive", archive, lease="10s") as g:
            g.admin.ok("dataset", "add", "ev", "ev/")
            source = Path(os.environ.get("TESS_SRC") or Path(__file__).resolve().parents[1]) / "python/src"
            env = {**os.environ, "TESS_CONFIG": str(g.admin.config), "PYTHONPATH": str(source)}
            env["PATH"] += f":{prefix}/bin"
            (home := g.work / "home").mkdir()
            (home / "work.py").write_text(SCRIPT)
            command = [python, "work.py", str(CONTROL), site]
            said = subprocess.run(command, cwd=home, env=env, capture_output=True, text=True, timeout=200, check=True)
            failed(said.stdout) if said.stdout else passed("it is right")


case(main)
