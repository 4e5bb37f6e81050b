"""Fill the mass of muon pairs into hist.root: analyse.py INPUT [FIRST LAST]"""

import sys

import awkward as ak
import numpy as np
import uproot

path, *entries = sys.argv[1:]
first, last = map(int, entries) if entries else (None, None)
with uproot.open(path) as file:
    events = file["Events"].arrays(["Muon_pt", "Muon_eta", "Muon_phi"], entry_start=first, entry_stop=last)
pairs = events[ak.num(events.Muon_pt) == 2]
a, b = pairs[:, 0], pairs[:, 1]
mass = np.sqrt(2 * a.Muon_pt * b.Muon_pt * (np.cosh(a.Muon_eta - b.Muon_eta) - np.cos(a.Muon_phi - b.Muon_phi)))
with uproot.recreate("hist.root") as output:
    output["mass"] = np.histogram(ak.to_numpy(mass), bins=60, range=(60, 120))
print(f"{len(pairs)} pairs in {len(events)} events")
