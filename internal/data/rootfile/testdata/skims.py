"""Writes the files in skims/: python3 skims.py, with ROOT and uproot.

`source*` have 100 Events and one entry of Runs. `copy*` would count its sum again, and `own*` would not.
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
write("friend-with-sum", RUNS | {"sumw": np.array([-4.0])}, events=100)
write("copy", RUNS)
write("copy-in-folder", RUNS, at="meta/Runs")
write("copy-of-one-column", {"sumw": np.array([-12.1], "f4")})
write("copy-with-more", RUNS | {"kept": np.array([40])})
write("own-sum", RUNS | {"sumw": np.array([-4.0])})
write("copy-but-count", RUNS | {"count": np.array([300], "i4")})
LESS = {name: RUNS[name] for name in ("run", "count", "scales")}
write("own-count", LESS | {"count": np.array([300], "i4")})
write("own-scales", LESS | {"scales": ak.Array([[1.5, float("nan"), 2.0]])})
write("own-columns", {"run": RUNS["run"], "kept": np.array([40])})
write("own-name", RUNS | {"sumw": np.array([-4.0])}, at="RangeSums")
write("copy-renamed", RUNS, at="Sums")
write("copy-renamed-column", {"total": RUNS["sumw"]}, at="Sums")
write("copy-with-others", {"sumw": RUNS["sumw"], "xsec": np.array([831.8])})
with uproot.recreate("own-one-event.root") as file:
    file.mktree("Events", {"x": np.ones(1), "sumw": RUNS["sumw"]})
write("own-empty", {"sumw": np.array([], "f8")})

for form, code in (("tree", "kTTree"), ("rntuple", "kRNTuple")):
    options = ROOT.RDF.RSnapshotOptions()
    options.fOutputFormat = getattr(ROOT.RDF.ESnapshotOutputFormat, code)
    runs = ROOT.RDataFrame("Runs", "source-tree.root")
    runs.Snapshot("Runs", f"copy-snapshot-{form}.root", "", options)
    runs.Redefine("sumw", "sumw / 2").Snapshot("Runs", f"own-sum-snapshot-{form}.root", "", options)
    runs.Redefine("count", "-count").Snapshot("Runs", f"own-count-snapshot-{form}.root", "^(run|count|n?scales)$", options)
    vector = runs.Redefine("scales", "std::vector<float>{1.5, 7, 2.5}")
    vector.Snapshot("Runs", f"own-vector-snapshot-{form}.root", "^(run|count|n?scales)$", options)
with ROOT.TFile("source-tree.root") as source, ROOT.TFile("copy-clone.root", "recreate"):
    source.Get("Runs").CloneTree().Write()


def write_sums(name: str, bins: list[float], parameter: float, at: str = "cutflow") -> None:
    with ROOT.TFile(f"sums-{name}.root", "recreate"):
        histogram = ROOT.TH1D(at, "", len(bins), 0, len(bins))
        for i, content in enumerate(bins):
            histogram.Fill(i, content)
        histogram.Write()
        ROOT.TParameter["double"]("sumw", parameter).Write()


write_sums("source", [1000.5, 100, 0], 1000.5)
write_sums("filled-on", [1000.5, 100, 7], 400)
write_sums("renamed", [1000.5, 100, 0], 400, at="before")
write_sums("of-runs", [-12.1, 40, 0], 400)
write_sums("squares", [1000.5, 6000, 0], 1)
write_sums("own", [400, 40, 0], 400)
with uproot.recreate("sums-by-uproot.root") as file:
    file["cutflow"] = uproot.open("sums-source.root:cutflow")
for name, trees in {
    "input": {"truth": range(300), "nominal": range(100), "sumWeights": range(1)},
    "sound": {"nominal": range(100)},
    "named-otherwise": {"scores": range(100)},
    "short": {"nominal": range(40), "sumWeights": range(1)},
    "short-named-otherwise": {"scores": range(40)},
    "of-others": {"nominal": range(100, 200)},
}.items():
    with uproot.recreate(f"friend-{name}.root") as file:
        for tree, events in trees.items():
            file.mktree(tree, {"event": np.array(events)})
LATE = 10**9 + np.arange(8)
for name, events in {"late": LATE, "late-reversed": LATE[::-1].copy(), "late-rounded": LATE.astype("f4")}.items():
    with uproot.recreate(f"friend-{name}.root") as file:
        file.mkrntuple("Events", {"event": events})
for name, sumw in {"source": 731.5, "own": 12.5, "unit": 1200.0, "whole": 2500.0}.items():
    with uproot.recreate(f"nano-{name}.root") as file:
        file.mkrntuple("Events", {"x": np.zeros(300 if name == "own" else 1200)})
        file.mkrntuple("Runs", {"genEventSumw": np.array([sumw]), "nLHEScaleSumw": np.array([9]), "LHEScaleSumw": ak.Array([[1.1] * 9])})
for name, count in (("cutflow", 9), ("cutflow", 1200), ("pt", 1200), ("pt", 2500)):
    with uproot.recreate(f"{name}-{count}.root") as file:
        file[name] = np.array([count, 5, 3], "f8"), np.arange(4.0)
for name, sumw in {"source": 1000.5, "own": 400}.items():
    with ROOT.TFile(f"lists-{name}.root", "recreate") as file:
        books, inner = ROOT.TList(), ROOT.TObjArray()
        inner.SetName("inner")
        members = [ROOT.TH1D("empty", "", 1, 0, 1), ROOT.TNamed("note", "text"), ROOT.TH1D("cutflow", "", 3, 0, 3), inner]
        nested = [ROOT.TH2F("map", "", 1, 0, 1, 1, 0, 1), ROOT.TParameter["double"]("sumw", sumw)]
        members[2].SetBinContent(1, sumw)
        nested[0].SetBinContent(1, 1, sumw)
        for at, member in enumerate(nested):
            inner.AddAt(member, 2 * at)
        for member in members:
            books.Add(member, "hist")
        file.WriteObject(books, "books")
        books.Clear("nodelete")
        inner.Clear()
with ROOT.TFile("sparse.root", "recreate") as file:
    sparse = ROOT.THnSparseD("sumw", "", 1, np.ones(1, "i4"), np.zeros(1), np.ones(1))
    sparse.Fill(np.array([0.5]), 1000.5)
    file.WriteObject(sparse, "sumw")
