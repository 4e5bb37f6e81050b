"""Times a skim, and a map over it, against a direct script. `skims.py make FOLDER`, and then `skims.py run FOLDER`.

The grid must serve FOLDER, with the datasets small and large.
"""

import sys
import time
from pathlib import Path

import awkward as ak
import numpy as np
import pyarrow.parquet as pq
import uproot

import tess

verb, folder = sys.argv[1], Path(sys.argv[2])


def cut(events):
    return events[ak.any(events.Muon_pt > 40, axis=1)]


def total(events):
    return tess.Sum(float(ak.sum(events.x0)))


def direct(size, name):
    chunks = (
        cut(e)
        for path in sorted((folder / size).iterdir())
        for e in uproot.iterate({path: "Events"}, step_size="20 MB")
    )
    if name.endswith(".root"):
        with uproot.recreate(folder / name, compression=uproot.ZSTD(1)) as file:
            tree = None
            for events in chunks:
                tree = (
                    tree
                    if tree is not None
                    else file.mktree("Events", {f: events[f].type.content for f in events.fields})
                )
                tree.extend({f: events[f] for f in events.fields})
        return
    tables = (ak.to_arrow_table(events, extensionarray=False) for events in chunks)
    with pq.ParquetWriter(
        folder / name, (first := next(tables)).schema, compression="zstd", use_dictionary=False
    ) as file:
        file.write_table(first)
        for table in tables:
            file.write_table(table)


def timed(work):
    began = time.monotonic()
    return work(), round(time.monotonic() - began, 2)


for size, files, count in [("small", 1, 50_000), ("large", 4, 1_500_000)]:
    if verb == "make":
        (folder / size).mkdir(parents=True)
        for i in range(files):
            rng = np.random.default_rng(i)
            with uproot.recreate(folder / size / f"{i}.root", compression=uproot.ZSTD(1)) as file:
                for at in range(0, count, 50_000):
                    n = rng.poisson(2, 50_000)
                    muons = {
                        f: ak.unflatten(rng.exponential(20, n.sum()).astype("f4"), n) for f in ("pt", "eta", "phi")
                    }
                    columns = {"Muon": ak.zip(muons), **{f"x{k}": rng.random(50_000, "f4") for k in range(12)}}
                    if not at:
                        tree = file.mktree("Events", {key: ak.Array(c).type.content for key, c in columns.items()})
                    tree.extend(columns)
        continue
    for name in ("skim.parquet", "skim.root") * 2:
        _, alone = timed(lambda size=size, name=name: direct(size, name))
        (skim, counts), grid = timed(
            lambda size=size, name=name: (s := tess.map(cut, size, write=name), s.result(progress=False))
        )
        found, after = timed(lambda skim=skim: tess.map(total, input_task=skim).result(progress=False))
        here = (
            pq.read_table(folder / name)["x0"].to_numpy()
            if "parquet" in name
            else uproot.open(folder / name)["Events/x0"].array()
        )
        assert len(here) == counts["written"] and np.isclose(found, np.sum(here), rtol=1e-4)
        print(size, name, f"task {skim.id}: direct {alone} s, tess {grid} s, next map {after} s", flush=True)
