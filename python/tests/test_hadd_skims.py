import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import uproot

SCRIPT = Path(__file__).parents[2] / "examples/tutorial/hadd_skims.py"
MAKE = """
import ROOT
options = ROOT.RDF.RSnapshotOptions()
options.fOutputFormat = ROOT.RDF.ESnapshotOutputFormat.kRNTuple
for name, cut in (("a", "x < 3"), ("e", "x < 0"), ("f", "x < 0"), ("b", "x > 7")):
    events = ROOT.RDataFrame(10).Define("x", "(int)rdfentry_")
    events.Filter(cut).Snapshot("Events", name + ".root", ["x"], options)
    with ROOT.TFile.Open(name + ".root", "update"):
        events.Histo1D(("seen", "", 1, 0, 10), "x").Write()
"""


def test_empty_parts_keep_their_histograms(tmp_path):
    if not shutil.which("hadd"):
        pytest.skip("needs ROOT")
    subprocess.run([sys.executable, "-c", MAKE], cwd=tmp_path, check=True)
    for parts, want in {"aeb": [0, 1, 2, 8, 9], "efba": [8, 9, 0, 1, 2], "ef": []}.items():
        command = [sys.executable, SCRIPT, f"{parts}.root", *(f"{part}.root" for part in parts)]
        subprocess.run(command, cwd=tmp_path, check=True)
        with uproot.open(tmp_path / f"{parts}.root") as merged:
            assert merged["seen"].values().tolist() == [10 * len(parts)]
            assert merged["Events"].num_entries == len(want)
            assert not want or merged["Events"]["x"].array().tolist() == want
