# An uproot loop over a real file, with smearing from a random generator.
import sys

import numpy as np
import uproot

tree = uproot.open(sys.argv[1], array_cache=None)["Events"]
rng, hist = np.random.default_rng(1), np.zeros(100)
with open("out", "w") as out:
    for i in range(int(sys.argv[2])):
        pt = np.concatenate(tree.arrays(["Jet_pt", "Jet_eta", "Muon_pt"], library="np")["Jet_pt"])
        hist += np.histogram(pt * rng.normal(1, 0.1, len(pt)), 100, (0, 300), weights=np.exp(-pt / 90))[0]
        print(i, hist.sum().hex(), file=out)
