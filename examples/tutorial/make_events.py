"""Write toy muon events as ROOT files: make_events.py ARCHIVE"""

import sys
from pathlib import Path

import awkward as ak
import numpy as np
import uproot

FILES = 4
EVENTS = 60_000


def write(path: Path, resonant: bool, seed: int) -> None:
    rng = np.random.default_rng(seed)
    mass = np.abs(91.19 + 1.25 * rng.standard_cauchy(EVENTS)) if resonant else 40 + rng.exponential(30, EVENTS)
    eta = rng.normal(0, 0.9, EVENTS)
    phi = rng.uniform(0, np.pi, EVENTS)
    pairs = {
        "pt": (mass / 2 / np.cosh(eta))[:, None] * rng.normal(1, 0.02, (EVENTS, 2)),
        "eta": np.stack([eta, -eta], axis=1),
        "phi": np.stack([phi, phi - np.pi], axis=1),
        "charge": np.tile([1, -1], (EVENTS, 1)),
    }
    seen = ak.from_regular(rng.random((EVENTS, 2)) < 0.8)  # the detector misses some muons
    muons = ak.zip({name: ak.from_regular(values) for name, values in pairs.items()})[seen]
    path.parent.mkdir(parents=True, exist_ok=True)
    with uproot.recreate(path) as file:
        file.mktree("Events", {"Muon": muons.type.content}).extend({"Muon": muons})


for number in range(FILES):
    write(Path(sys.argv[1], "signal", f"part{number:02}.root"), True, number)
    write(Path(sys.argv[1], "background", f"part{number:02}.root"), False, FILES + number)
