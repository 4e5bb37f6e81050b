"""Keep the events with two muons of opposite charge: skim.py OUTPUT INPUT [FIRST LAST]"""

import sys

import awkward as ak
import numpy as np
import uproot

output, path, *entries = sys.argv[1:]
first, last = map(int, entries) if entries else (None, None)
with uproot.open(path) as file:
    events = file["Events"].arrays(filter_name="Muon_*", entry_start=first, entry_stop=last)
events = events[(ak.num(events.Muon_pt) == 2) & (ak.sum(events.Muon_charge, axis=1) == 0)]
columns = {
    f"{name}{muon + 1}": events[f"Muon_{name}"][:, muon].to_numpy().astype(np.float64)
    for name in ("pt", "eta", "phi")
    for muon in (0, 1)
}
with uproot.recreate(output) as file:
    file.mktree("Pairs", dict.fromkeys(columns, "float64")).extend(columns)
print(f"kept {len(events)} events")
