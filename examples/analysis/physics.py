"""The physics of a toy search for a peak at 125 GeV. Nothing here needs a grid.

python3 physics.py skim INPUT OUTPUT
python3 physics.py train OUTPUT SKIM...      (the JSON file $TESS_INPUTS_FILE has each skim's metadata)
python3 physics.py score MODEL SKIM OUTPUT
"""

import json
import os
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import uproot

LUMINOSITY = 1000  # in inverse picobarns
EDGES = np.linspace(60, 200, 57)
SCALES = {"nominal": 1.0, "up": 1.02, "down": 0.98}
FEATURES = ["pt", "met"]


def write(path: str, trees: Mapping[str, Mapping[str, Any]]) -> None:
    with uproot.recreate(path) as file:
        for name, columns in trees.items():
            tree = file.mktree(name, {column: values.dtype for column, values in columns.items()})
            if any(map(len, columns.values())):
                tree.extend(columns)


def skim(source: str, output: str) -> None:
    """Keep the events with a hard lepton, and the tree Runs, which has the sum of the weights before that cut."""
    with uproot.open(source) as file:
        events, runs = (file[tree].arrays(library="np") for tree in ("Events", "Runs"))
    write(output, {"Events": {name: values[events["pt"] > 30] for name, values in events.items()}, "Runs": runs})


def features(path: str) -> Any:
    with uproot.open(path) as file:
        return np.column_stack([file["Events"][name].array(library="np") for name in FEATURES])


def train(output: str, skims: Sequence[str], kinds: Sequence[str]) -> None:
    """Find Fisher's discriminant between the simulated signal and background."""
    signal, background = (
        np.concatenate([features(path) for path, its in zip(skims, kinds, strict=True) if its == kind])
        for kind in ("signal", "background")
    )
    slopes = np.linalg.solve(np.cov(signal.T) + np.cov(background.T), signal.mean(0) - background.mean(0))
    offset = -slopes @ (signal.mean(0) + background.mean(0)) / 2
    Path(output).write_text(json.dumps({"slopes": slopes.round(9).tolist(), "offset": round(float(offset), 9)}))


def score(model: str, source: str, output: str) -> None:
    """Write a friend of a skim: one score for each of its events, and a copy of pt to show their order."""
    fit, values = json.loads(Path(model).read_text()), features(source)
    write(output, {"Scores": {"score": values @ fit["slopes"] + fit["offset"], "pt": values[:, FEATURES.index("pt")]}})


def fill(events: Any, chunk: Any) -> dict[str, Any]:
    """Histogram the mass of the events that look like signal. Only simulation has weights, and is varied."""
    simulated = chunk.meta["kind"] != "data"
    events = events[events.fisher.score > 0]
    mass = events.mass.to_numpy() * (SCALES[chunk.labels["scale"]] if simulated else 1)
    weight = events.genWeight.to_numpy() if simulated else np.ones(len(events))
    return {f"w{power}": np.histogram(mass, EDGES, weights=weight**power)[0] for power in (1, 2)}


def sum_of_weights(runs: Any) -> float:
    return float(np.sum(runs.genEventSumw)) if "genEventSumw" in runs.fields else 0.0


def normalise(filled: Mapping[str, Any], meta: Mapping[str, str], weights: float) -> dict[str, list[float]]:
    """Return the events that are expected in each bin, and their errors."""
    factor = 1 if meta["kind"] == "data" else LUMINOSITY * float(meta["xsec"]) / weights
    return {"events": (factor * filled["w1"]).tolist(), "errors": (factor * np.sqrt(filled["w2"])).tolist()}


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["skim", source, output]:
            skim(source, output)
        case ["train", output, *skims]:
            inputs = json.loads(Path(os.environ["TESS_INPUTS_FILE"]).read_text())
            train(output, skims, [one["meta"]["kind"] for one in inputs])
        case ["score", model, source, output]:
            score(model, source, output)
        case _:
            sys.exit(__doc__)
