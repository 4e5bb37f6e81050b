"""Z bosons and the jets that come with them, with uproot: dimuon.py OUTPUT INPUT FIRST LAST [INPUT FIRST LAST]..."""

from typing import Any

import awkward as ak
import numpy as np
import uproot

import tess
from tess.source import StreamSource

COLUMNS = ["MET_pt", "Muon_pt", "Muon_eta", "Muon_phi", "Muon_charge", "Jet_pt", "Jet_eta", "Jet_phi", "Jet_mass"]
CHUNK = 100_000


def histograms(events: Any) -> np.ndarray:
    """Return four rows of counts, with underflow and overflow. The first has each event once."""
    muons = ak.zip({name: events[f"Muon_{name}"] for name in ("pt", "eta", "phi", "charge")})
    jets = ak.zip({name: events[f"Jet_{name}"] for name in ("pt", "eta", "phi", "mass")})

    a, b = ak.unzip(ak.combinations(muons, 2))
    mass = np.sqrt(2 * a.pt * b.pt * (np.cosh(a.eta - b.eta) - np.cos(a.phi - b.phi)))[a.charge != b.charge]

    jet, muon = ak.unzip(ak.cartesian([jets, muons], nested=True))
    apart = (jet.eta - muon.eta) ** 2 + ((jet.phi - muon.phi + np.pi) % (2 * np.pi) - np.pi) ** 2 > 0.4**2
    ht = ak.sum(jets.pt[(jets.pt > 30) & ak.all(apart, axis=2)], axis=1)

    x, y, z = jets.pt * np.cos(jets.phi), jets.pt * np.sin(jets.phi), jets.pt * np.sinh(jets.eta)
    vectors = ak.zip({"x": x, "y": y, "z": z, "e": np.sqrt(jets.pt**2 + z**2 + jets.mass**2)})
    a, b, c = ak.unzip(ak.combinations(vectors, 3))
    x, y, z, e = (a[name] + b[name] + c[name] for name in "xyze")
    three = np.sqrt(np.abs(e**2 - x**2 - y**2 - z**2))
    top = three[ak.argmin(abs(three - 172.5), axis=1, keepdims=True)]

    flat = (ak.flatten(values, axis=None).to_numpy() for values in (events.MET_pt, mass, ht, top))
    return np.stack([np.bincount(np.clip(values // 4 + 1, 0, 101).astype(int), minlength=102) for values in flat])


def mapped(events: Any) -> tess.Sum:
    return tess.Sum(histograms(events))


def analyse(path: str, first: int, last: int) -> np.ndarray:
    total = np.zeros((4, 102), int)
    handler = StreamSource if path.startswith("http:") else uproot.MemmapSource
    with uproot.open({path: "Events"}, handler=handler, array_cache=None) as tree:
        for start in range(first, last, CHUNK):  # an RNTuple's own iterate, in uproot 5.7, reads past entry_stop
            total += histograms(
                tree.arrays(filter_name=COLUMNS, entry_start=start, entry_stop=min(start + CHUNK, last))
            )
    return total


if __name__ == "__main__":
    for output, *words in tess.steps():
        ranges = zip(words[::3], map(int, words[1::3]), map(int, words[2::3]), strict=True)
        np.save(output, sum(analyse(*one) for one in ranges))
