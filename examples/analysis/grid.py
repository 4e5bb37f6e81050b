"""Run the analysis on the grid, and print its histograms as JSON: python3 grid.py DESTINATION:FOLDER"""

import json
import subprocess
import sys

import physics
from samples import SAMPLES

import tess

if len(sys.argv) != 2:
    sys.exit(__doc__)
folder = sys.argv[1]
for name, meta in SAMPLES.items():
    flags = [f"--meta={key}={value}" for key, value in meta.items()]
    subprocess.run(["tess", "dataset", "add", name, name, *flags], check=True, stdout=sys.stderr)

# All five stages are submitted at once. Each starts when those that it names are done.
code, program = physics.__file__, [sys.executable, "physics.py"]
skim = tess.submit(
    [*program, "skim", "{input}", "skim.root"], dataset=[*SAMPLES], send=code, estimate="1m", deliver=f"{folder}/skim"
)
model = tess.submit(
    [*program, "train", "model.json", "{inputs}"], input_task=skim, gather=True, send=code, estimate="1m"
)
scores = tess.submit(
    [*program, "score", "{model}", "{input}", "scores.root"],
    input_task=skim,
    with_={"model": model},
    send=code,
    estimate="1m",
    deliver=f"{folder}/scores",
)
weights = tess.map(lambda runs: tess.Sum(physics.sum_of_weights(runs)), input_task=skim, tree="Runs")
filled = tess.map(
    lambda events, chunk: {name: tess.Sum(counts) for name, counts in physics.fill(events, chunk).items()},
    input_task=skim,
    friend={"fisher": scores},
    columns=["mass", "fisher.score"],
    optional="genWeight",
    each={"scale": physics.SCALES},
)

sums, results, metas = weights.results(), filled.results(), filled.meta()
histograms = {
    f"{name} {scale}": physics.normalise(results[f"{name} scale={scale}"], metas[name], sums[name])
    for name in metas
    for scale in physics.SCALES
}
skim.wait()  # until their outputs are at the destination, and checked
scores.wait()
print(json.dumps(histograms, indent=1, sort_keys=True))
