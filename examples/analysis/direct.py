"""Run the same analysis in one process, without tess, and print its histograms: python3 direct.py ARCHIVE"""

import json
import sys
import tempfile
from pathlib import Path
from types import SimpleNamespace

import awkward as ak
import physics
import uproot
from samples import SAMPLES

if len(sys.argv) != 2:
    sys.exit(__doc__)
histograms = {}
with tempfile.TemporaryDirectory() as scratch:
    skims = {}  # the sample of each
    for name in SAMPLES:
        for path in sorted(Path(sys.argv[1], name).glob("*.root")):
            skims[skim := f"{scratch}/{name}-{path.name}"] = name
            physics.skim(str(path), skim)
    physics.train(model := f"{scratch}/model.json", [*skims], [SAMPLES[name]["kind"] for name in skims.values()])
    for skim in skims:
        physics.score(model, skim, skim + "-scores.root")
    for name, meta in SAMPLES.items():
        own = [skim for skim in skims if skims[skim] == name]
        scores = uproot.concatenate({skim + "-scores.root": "Scores" for skim in own})
        events = ak.with_field(uproot.concatenate(dict.fromkeys(own, "Events")), scores, "fisher")
        weights = physics.sum_of_weights(uproot.concatenate({f"{sys.argv[1]}/{name}/*.root": "Runs"}))
        for scale in physics.SCALES:
            filled = physics.fill(events, SimpleNamespace(meta=meta, labels={"scale": scale}))
            histograms[f"{name} {scale}"] = physics.normalise(filled, meta, weights)
print(json.dumps(histograms, indent=1, sort_keys=True))
