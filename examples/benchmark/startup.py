"""Time a PyROOT RDataFrame script over ten small files on one slot, with and without --stay-up.

Needs what speed.py does, and can share its WORK.
"""

import argparse
import os
import sys
import time
from pathlib import Path

import numpy as np
import uproot
from setting import BYTES_PER_EVENT, Dataset, grid, prepare, run

import tess

SCRIPT = """\
import sys
import ROOT

events = ROOT.RDataFrame("Events", sys.argv[1:]).Filter("nMuon == 2").Filter("Muon_charge[0] != Muon_charge[1]")
events = events.Define("mass", "ROOT::VecOps::InvariantMass(Muon_pt, Muon_eta, Muon_phi, Muon_mass)")
mass = events.Histo1D(("mass", "", 100, 0, 400), "mass")
output = ROOT.TFile("hist.root", "RECREATE")
mass.Write()
output.Close()
"""


def counts(path: str) -> np.ndarray:
    with uproot.open({path: "mass"}) as mass:
        return np.asarray(mass.values(flow=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", metavar="WORK", type=Path)
    work = parser.parse_args().work
    dataset = Dataset("ten", 10, int(20e6 / BYTES_PER_EVENT))
    prepare(work, [dataset])
    Path("analyse.py").write_text(SCRIPT)
    for _ in range(2):  # the first fills the page cache
        start = time.monotonic()
        run(sys.executable, "analyse.py", *dataset.paths())
    print(f"plain, one process   {time.monotonic() - start:5.1f} s")
    with grid([dataset], 1, 1):
        for name, runner in {"{input}": [], "{input}, --stay-up": ["-m", "tess.stay"]}.items():
            start = time.monotonic()
            task = tess.submit(
                [sys.executable, *runner, "analyse.py", "{input}"],
                dataset=dataset.name,
                files_per_job=dataset.files,
                stay_up=bool(runner),
                send=["analyse.py", Path(tess.__file__).parent],
                output="hist.root",
                merge="hadd {output} {parts}",
                env={"PATH": os.environ["PATH"]},
                memory="2GB",
            )
            task.wait()
            task.get(f"startup-{len(runner)}")
            print(f"{name:20} {time.monotonic() - start:5.1f} s")
            if not np.array_equal(counts(f"startup-{len(runner)}/0/hist.root"), counts("hist.root")):
                sys.exit("the histograms differ")
            run("rm", "-r", f"startup-{len(runner)}")


if __name__ == "__main__":
    main()
