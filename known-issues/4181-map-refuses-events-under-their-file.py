#!/usr/bin/env python3
"""A function returns, under its file's path, a count and a dictionary by event. No event is in two ranges.

CONTROL=1 uses the file's base name as the key.
"""

from python_lib import CONTROL, Bug, cli, run


def case():
    import os

    import awkward as ak
    import numpy as np
    import uproot

    import tess

    os.mkdir("archive/d")
    dice, files, control = np.random.default_rng(3), [], CONTROL
    for i in range(3):
        columns = {"event": 10000 * i + np.arange(4000), "pt": dice.exponential(30, 4000)}
        with uproot.recreate(f"archive/d/{i}.root") as file:
            file.mktree("Events", {name: column.dtype for name, column in columns.items()}).extend(columns)
        files.append(ak.Array(columns))
    cli("dataset", "add", "d", "d")

    def fn(events, chunk):
        picked = events[events.pt > 150]
        by_event = dict(zip(picked.event.tolist(), picked.pt.tolist(), strict=True))
        return {os.path.basename(chunk.path) if control else chunk.path: {"n": len(events), "picked": by_event}}

    try:
        got = tess.map(fn, "d", entries_per_step=2000).result(progress=False)
    except tess.TaskFailed as error:
        raise Bug(f"sound work was refused: {str(error)[-280:]}") from None
    assert [(one["n"], len(one["picked"])) for one in got.values()] == [(len(f), ak.sum(f.pt > 150)) for f in files], (
        got
    )
    return "each file has its count and its events"


run(case)
