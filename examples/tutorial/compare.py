"""Check the grid's histograms against those made on one machine: compare.py RESULTS LOCAL"""

import json
import sys
from pathlib import Path

import numpy as np
import uproot

results, local = Path(sys.argv[1]), Path(sys.argv[2])
expected = {path.name for path in local.glob("*-*.root")}
for job in json.loads((results / "manifest.json").read_text())["jobs"]:
    sample, syst = job["dataset"].split("-skim")[0], job["labels"]["syst"]
    counts, edges = uproot.open(results / str(job["job"]) / "hist.root")["mass"].to_numpy()
    if not np.array_equal(counts, uproot.open(local / f"{sample}-{syst}.root")["mass"].values()):
        sys.exit(f"{sample} {syst}: the histograms differ")
    expected.remove(f"{sample}-{syst}.root")
    mean = (edges[:-1] + 0.5) @ counts / max(counts.sum(), 1)
    print(f"{sample:10} {syst:7} {counts.sum():7.0f} events, mean {mean:.2f} GeV: identical")
if expected:
    sys.exit(f"the grid gave no result for {sorted(expected)}")
