"""Keep the events with two muons of opposite charge: skim.py OUTPUT INPUT..."""

import sys

import awkward as ak
import numpy as np
import uproot


def pairs(path: str) -> dict[str, np.ndarray]:
    with uproot.open(path) as file:
        events = file["Events"].arrays(["Muon_pt", "Muon_eta", "Muon_phi", "Muon_charge"])
    events = events[(ak.num(events.Muon_pt) == 2) & (ak.sum(events.Muon_charge, axis=1) == 0)]
    return {
        f"{name}{muon + 1}": events[f"Muon_{name}"][:, muon].to_numpy().astype(np.float64)
        for name in ("pt", "eta", "phi")
        for muon in (0, 1)
    }


parts = [pairs(path) for path in sys.argv[2:]]
columns = {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
with uproot.recreate(sys.argv[1]) as output:
    output.mktree("Pairs", dict.fromkeys(columns, "float64")).extend(columns)
print(f"kept {len(columns['pt1'])} events")
