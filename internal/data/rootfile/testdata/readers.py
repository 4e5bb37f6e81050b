"""Read columns as physicists do, each time from a URL of its own, and print a line of JSON for each reading.

usage: readers.py URL FOLDER [FILE...]

It writes files to FOLDER and reads them with ROOT and with uproot. Of the other files, uproot reads a few columns at random.
"""

import itertools
import json
import random
import sys

import awkward
import numpy
import ROOT
import uproot

server, folder, *others = sys.argv[1:]
numbers = itertools.count()

ROOT.gInterpreter.Declare("""
void write_objects(const char *path) {
   TFile file(path, "RECREATE");
   TTree tree("Events", "");
   TClonesArray tracks("TVector3");
   TLorentzVector met;
   tree.Branch("tracks", &tracks, 32000, 99);
   tree.Branch("met", &met);
   tree.SetAutoFlush(2000);
   for (int i = 0; i < 10000; i++) {
      tracks.Clear();
      for (int k = 0; k < i % 5; k++)
         new (tracks[k]) TVector3(gRandom->Rndm(), gRandom->Rndm(), gRandom->Rndm());
      met.SetX(gRandom->Rndm());
      tree.Fill();
   }
   tree.Write();
}
""")


def write():
    frame = ROOT.RDataFrame(20000).Define("nJet", "int(rdfentry_ % 5)")
    for name in ("Jet_pt", "Jet_eta", "Muon_pt"):
        frame = frame.Define(name, "ROOT::RVecF v(nJet); for (auto &x : v) x = gRandom->Rndm(); return v;")
    for i in range(8):
        frame = frame.Define(f"x{i}", "gRandom->Rndm()")
    options = ROOT.RDF.RSnapshotOptions()
    options.fAutoFlush = 4000
    frame.Snapshot("deep/Events", f"{folder}/tree.root", "", options)
    options = ROOT.RDF.RSnapshotOptions()
    options.fOutputFormat = ROOT.RDF.ESnapshotOutputFormat.kRNTuple
    options.fApproxZippedClusterSize = 300_000
    frame.Snapshot("Events", f"{folder}/rntuple.root", "", options)
    ROOT.write_objects(f"{folder}/objects.root")
    with uproot.recreate(f"{folder}/counted.root") as file:
        for _ in range(5):
            jets = {name: awkward.unflatten(numpy.random.rand(8000), numpy.arange(4000) % 5) for name in ("pt", "eta", "phi")}
            data = {"x0": numpy.random.rand(4000), "Jet": awkward.zip(jets), "x1": numpy.random.rand(4000)}
            file["Events"].extend(data) if "Events" in file else file.mktree("Events", data)


def with_uproot(url, tree, columns):
    with uproot.open({url: tree}, handler=uproot.MultithreadedHTTPSource) as events:
        for column in columns:
            events[column].array()


def with_rdataframe(url, tree, columns):
    frame = ROOT.RDataFrame(tree, url)
    for total in [frame.Sum(column) for column in columns]:
        total.GetValue()


def with_draw(url, tree, columns):
    with ROOT.TFile.Open(url) as file:
        assert file[tree].Draw(":".join(columns), "", "goff") > 0


def read(reader, file, tree, columns):
    number = str(next(numbers))
    reader(f"{server}/{number}{file}", tree, columns)
    print(json.dumps({"Number": number, "Reader": reader.__name__, "File": file, "Tree": tree, "Columns": columns}), flush=True)


write()
for name, tree, columns in [
    ("tree", "deep/Events", ["Jet_pt", "x3"]),
    ("rntuple", "Events", ["Jet_pt", "x3"]),
    ("objects", "Events", ["tracks.fY"]),
    ("counted", "Events", ["Jet_eta"]),
]:
    for reader in (with_uproot, with_rdataframe, with_draw)[: 2 if name == "rntuple" else 3]:
        read(reader, f"{folder}/{name}.root", tree, columns)

for file in others:
    try:
        with uproot.open(file) as opened:
            trees = opened.keys(filter_classname=["TTree", "TNtuple", "ROOT::RNTuple"], cycle=False)[:2]
            names = {tree: opened[tree].keys() for tree in trees}
    except Exception:  # what uproot cannot read shows nothing
        continue
    for tree, columns in names.items():
        for column in random.Random(1).sample(columns, min(len(columns), 3)):
            try:
                read(with_uproot, file, tree, [column])
            except Exception:
                continue
