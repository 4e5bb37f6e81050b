"""Fill the muons' momentum on the grid and on this machine, and compare the two."""

import sys
from typing import Any

import awkward as ak
import numpy as np
import uproot

import tess


def fill(events: Any) -> tess.Sum:
    return tess.Sum(np.histogram(ak.flatten(events.Muon_pt).to_numpy(), bins=50, range=(0, 100))[0])


task = tess.map(fill, dataset="signal", tree="Events", columns=["Muon_pt"])
counts = task.result()

if not np.array_equal(counts, fill(uproot.concatenate("archive/signal/*.root:Events", ["Muon_pt"])).value):
    sys.exit("the histograms differ")
print(f"task {task.id} found {counts.sum()} muons, most near {2 * counts.argmax() + 1} GeV: identical")
