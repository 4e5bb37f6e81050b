"""Write files of twenty columns, or sum two of them: columns.py write FOLDER, or columns.py READER FILE."""

import sys

how, path = sys.argv[1:]
if how == "uproot":
    import uproot

    events = uproot.open({path: "Events"})
    print(sum(sum(events[name].array().tolist()) for name in ("x3", "x14")))
    sys.exit()

import ROOT  # noqa: E402

if how == "rdataframe":
    print(ROOT.RDataFrame("Events", path).Define("both", "Long64_t(x3) + x14").Sum["Long64_t"]("both").GetValue())
elif how == "draw":
    with ROOT.TFile.Open(path) as file:
        events = file["Events"]
        count = events.Draw("x3 + x14", "", "goff")
        print(sum(int(events.GetV1()[i]) for i in range(count)))
else:
    frame = ROOT.RDataFrame(200_000)
    for i in range(20):
        frame = frame.Define(f"x{i}", "int(gRandom->Integer(1u << 31))")
    options = ROOT.RDF.RSnapshotOptions()
    options.fAutoFlush, options.fBasketSize = 25_000, 128_000
    frame = frame.Snapshot("Events", f"{path}/ttree", "", options)
    options = ROOT.RDF.RSnapshotOptions()
    options.fOutputFormat, options.fApproxZippedClusterSize = ROOT.RDF.ESnapshotOutputFormat.kRNTuple, 4_000_000
    frame.Snapshot("Events", f"{path}/rntuple", "", options)
