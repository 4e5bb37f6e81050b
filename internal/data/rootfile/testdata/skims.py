"""Writes the files in skims/: python3 skims.py, with ROOT and uproot.

Each has 100 Events and one entry of Runs. The name of each but `source*` says whether its Runs is a copy.
"""

import os

import awkward as ak
import numpy as np
import ROOT
import uproot

os.makedirs("skims", exist_ok=True)
os.chdir("skims")
RUNS = {
    "run": np.array([1], "u4"),
    "sumw": np.array([-12.1]),
    "count": np.array([-300], "i8"),
    "scales": ak.Array([[1.5, float("nan"), 2.5]]),
}


def write(name: str, runs: dict[str, object], at: str = "Runs", events: int = 40) -> None:
    for form in ("tree", "rntuple"):
        with uproot.recreate(f"{name}-{form}.root") as file:
            make = file.mktree if form == "tree" else file.mkrntuple
            make("Events", {"x": np.arange(events, dtype="f4")})
            make(at, runs)


write("source", RUNS, events=100)
write("copy", RUNS)
write("copy-in-folder", RUNS, at="meta/Runs")
write("copy-of-one-column", {"sumw": np.array([-12.1], "f4")})
write("copy-with-more", RUNS | {"kept": np.array([40])})
write("own-sum", RUNS | {"sumw": np.array([-4.0])})
write("own-count", RUNS | {"count": np.array([300], "i4")})
write("own-scales", RUNS | {"scales": ak.Array([[1.5, float("nan"), 2.0]])})
write("own-columns", {"run": RUNS["run"], "kept": np.array([40])})
write("own-name", RUNS, at="RangeSums")
write("own-empty", {"sumw": np.array([], "f8")})

for form, code in (("tree", "kTTree"), ("rntuple", "kRNTuple")):
    options = ROOT.RDF.RSnapshotOptions()
    options.fOutputFormat = getattr(ROOT.RDF.ESnapshotOutputFormat, code)
    runs = ROOT.RDataFrame("Runs", "source-tree.root")
    runs.Snapshot("Runs", f"copy-snapshot-{form}.root", "", options)
    runs.Redefine("sumw", "sumw / 2").Snapshot("Runs", f"own-sum-snapshot-{form}.root", "", options)
    runs.Redefine("count", "-count").Snapshot("Runs", f"own-count-snapshot-{form}.root", "", options)
    vector = runs.Redefine("scales", "std::vector<float>{1.5, 7, 2.5}")
    vector.Snapshot("Runs", f"own-vector-snapshot-{form}.root", "", options)
with ROOT.TFile("source-tree.root") as source, ROOT.TFile("copy-clone.root", "recreate"):
    source.Get("Runs").CloneTree().Write()
