import os
import re
import subprocess
import sys
from pathlib import Path

import awkward as ak
import numpy as np
import uproot

ROOT = Path(__file__).parents[2]


def test_the_readmes_analysis(tmp_path):
    blocks = re.findall(r"```\w+\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)
    start, analysis = (next(block for block in blocks if words in block) for words in ("tess up", "tess.map"))
    (tmp_path / "data/dimuon").mkdir(parents=True)
    pt = ak.unflatten(np.random.default_rng(1).exponential(20, 3000), np.arange(3000) % 3)
    for i in range(3):
        with uproot.recreate(tmp_path / f"data/dimuon/{i}.root") as file:
            file.mktree("Events", {"Muon_pt": "var * float64"}).extend({"Muon_pt": pt[1000 * i :][:1000]})
    (tmp_path / "analysis.py").write_text(analysis)
    start = start.partition("\n")[2].replace("--archive /data", "--archive data")
    script = (
        f"trap 'tess down --dir grid >&2; rm -rf grid' EXIT\n{{ {start} }} >&2\n$CONDA_PREFIX/bin/python analysis.py"
    )
    env = os.environ | {"CONDA_PREFIX": sys.prefix}
    printed = subprocess.check_output(["sh", "-ec", script], cwd=tmp_path, env=env, text=True)
    assert printed.strip() == str(np.histogram(ak.flatten(pt).to_numpy(), bins=50, range=(0, 100))[0])
