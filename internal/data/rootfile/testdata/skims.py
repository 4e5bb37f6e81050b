"""Writes the files in skims/: python3 skims.py, with ROOT and uproot."""

import array
import os
import subprocess
from collections.abc import Iterable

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
for name, runs in {"source": RUNS, "friend-with-sum": RUNS | {"sumw": np.array([-4.0])}}.items():
    for form in ("tree", "rntuple"):
        with uproot.recreate(f"{name}-{form}.root") as file:
            make = file.mktree if form == "tree" else file.mkrntuple
            make("Events", {"x": np.arange(100, dtype="f4")})
            make("Runs", runs)

with ROOT.TFile("folders.root", "recreate") as file:
    events, x = ROOT.TTree("Events", ""), array.array("f", [0])
    events.Branch("x", x, "x/F")
    for x[0] in range(100):
        events.Fill()
    events.Write()
    ROOT.TParameter["double"]("sumw", 1000.5).Write()
    ROOT.TParameter["double"]("xsec", 729.8, "f").Write()
    ROOT.TNamed("note", "text").Write()
    ROOT.TNamed("note", "text").Write()
    file.mkdir("empty")
    file.mkdir("meta").mkdir("deep").WriteObject(ROOT.TH1S("cutflow", "", 3, 0, 3), "cutflow")

for name, trees in {
    "input": {"truth": range(300), "nominal": range(100), "sumWeights": range(1)},
    "sound": {"nominal": range(100)},
    "named-otherwise": {"scores": range(100)},
    "short": {"nominal": range(40), "sumWeights": range(1)},
    "short-named-otherwise": {"scores": range(40)},
    "of-others": {"nominal": range(100, 200)},
}.items():
    with uproot.recreate(f"friend-{name}.root") as file:
        for tree, numbers in trees.items():
            file.mktree(tree, {"event": np.array(numbers)})
for name, trees in {
    "input": {"nominal": 50, "sumWeights": 1}, "sound": {"scores": 50, "sumWeights": 1}, "short": {"scores": 49, "sumWeights": 1},
    "one-left": {"scores": 1, "sumWeights": 1}, "none-left": {"scores": 0, "sumWeights": 1}, "only": {"sumWeights": 1},
}.items():
    with uproot.recreate(f"booked-{name}.root") as file:
        for tree, entries in trees.items():
            file.mktree(tree, {"total" if tree == "sumWeights" else "eventNumber": np.arange(entries)})
LATE = 10**9 + np.arange(8)
for name, late in {"late": LATE, "late-reversed": LATE[::-1].copy(), "late-rounded": LATE.astype("f4")}.items():
    with uproot.recreate(f"friend-{name}.root") as file:
        file.mkrntuple("Events", {"event": late})

# Each of these has 3,000 events, numbered from 5,000,000,000 in several baskets or clusters.
BASE, ALL = 5 * 10**9, range(3000)


def numbered(name: str, order: Iterable[int], leaves: str = "event/l", shuffled: bool = False, kept: bool = False) -> None:
    with ROOT.TFile(f"numbered-{name}.root", "recreate"):
        tree, row, pt = ROOT.TTree("Events", ""), array.array("Q", [7, 0]), ROOT.RVecF([20, 30])
        tree.Branch("id" if ":" in leaves else leaves[:-2], row if ":" in leaves else memoryview(row)[1:], leaves, 4000)
        tree.Branch("pt", pt)
        for number in order:
            row[1] = BASE + number
            tree.Fill()
        tree.SetBit(ROOT.TTree.kEntriesReshuffled, shuffled)
        ROOT.gDirectory.WriteTObject(tree) if kept else tree.Write()


numbered("tree", ALL)
numbered("kept", ALL, kept=True)
numbered("leaves", ALL, "other/l:event/l")
numbered("low-bits", ALL, "event/i")
numbered("threads-in-order", ALL, shuffled=True)
numbered("last-swapped", [*ALL[:-2], *ALL[:-3:-1]])
numbered("kept-last-swapped", [*ALL[:-2], *ALL[:-3:-1]], kept=True)
numbered("alike", [0] * len(ALL))
numbered("not", ALL, "score/l")
numbered("not-by-threads", ALL, "score/l", shuffled=True)
ROOT.gInterpreter.Declare("""
void writeFields(const char *name, int addedAt, bool swapped) {
  auto model = ROOT::RNTupleModel::Create();
  model->MakeField<std::vector<int>>("run");
  auto writer = ROOT::RNTupleWriter::Recreate(std::move(model), "Events", name);
  auto updater = writer->CreateModelUpdater();
  auto entry = writer->CreateEntry();
  for (int i = 0; i < 3000; i++) {
    if (i == addedAt) {
      updater->BeginUpdate();
      updater->AddField(std::make_unique<ROOT::RField<std::int64_t>>("event"));
      updater->CommitUpdate();
      entry = writer->CreateEntry();
    }
    if (i >= addedAt) *entry->GetPtr<std::int64_t>("event") = 5000000000 + (swapped && i >= 2998 ? 5997 - i : i);
    writer->Fill(*entry);
    if (i % 1000 == 999) writer->CommitCluster(i == 999);
  }
}""")
ROOT.writeFields("numbered-fields.root", 0, False)
ROOT.writeFields("numbered-fields-last-swapped.root", 0, True)
ROOT.writeFields("numbered-fields-from-1500.root", 1500, False)

# Friends of those, with no event numbers.
with uproot.recreate("scores-uproot.root") as file:
    file.mkrntuple("Events", {"score": np.zeros(1000)}).extend({"score": np.ones(2000)})
fields = ROOT.RDF.RSnapshotOptions()
fields.fOutputFormat = ROOT.RDF.ESnapshotOutputFormat.kRNTuple
for name, threads in {"one-thread": 1, "threads": 4}.items():
    ROOT.EnableImplicitMT(threads) if threads > 1 else ROOT.DisableImplicitMT()
    ROOT.RDataFrame(len(ALL)).Define("score", "1.f").Snapshot("Events", f"scores-{name}.root", ["score"], fields)
ROOT.DisableImplicitMT()
subprocess.run(["hadd", "-f", "scores-threads-merged.root", "scores-threads.root"], check=True)

for name, compression in {"old-compression": 301, "unclosed": 101}.items():
    file, events = ROOT.TFile(f"{name}.root", "recreate", "", compression), ROOT.TTree("Events", "")
    events.Branch("x", x, "x/F")
    events.Fill()
    events.Write()
    file.Flush() if name == "unclosed" else file.Close()
os._exit(0)
