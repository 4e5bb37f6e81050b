"""Fill the pair's mass with the momentum scale varied: fill.py nominal|up|down OUTPUT INPUT..."""

import sys

import numpy as np
import uproot

SCALES = {"nominal": 1.0, "up": 1.01, "down": 0.99}
EDGES = np.linspace(60, 120, 61)


def masses(path: str, scale: float) -> np.ndarray:
    with uproot.open(path) as file:
        p = file["Pairs"].arrays(library="np")
    pt1, pt2 = scale * p["pt1"], scale * p["pt2"]
    mass = np.sqrt(2 * pt1 * pt2 * (np.cosh(p["eta1"] - p["eta2"]) - np.cos(p["phi1"] - p["phi2"])))
    return np.asarray(mass[(pt1 > 20) & (pt2 > 20)])


values = np.concatenate([masses(path, SCALES[sys.argv[1]]) for path in sys.argv[3:]])
with uproot.recreate(sys.argv[2]) as output:
    output["mass"] = np.histogram(values, EDGES)
