#!/usr/bin/env python3
"""A function returns each file's mean under the file's name, and each file is one range.

Nothing is added, so the result is right. CONTROL=1 returns each file's sum.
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
    for i, n in enumerate([3000] * 4):
        columns = {"event": 3000 * i + np.arange(n), "pt": dice.exponential(30, n), "eta": dice.normal(0, 1.2, n)}
        with uproot.recreate(f"archive/d/{i}.root") as file:
            file.mktree("Events", {name: column.dtype for name, column in columns.items()}).extend(columns)
        files.append(ak.Array(columns))
    cli("dataset", "add", "d", "d")

    def fn(events, chunk):
        return {chunk.path: float((ak.sum if control else ak.mean)(events.pt))}

    try:
        got = tess.map(fn, "d", entries_per_step=100_000).result(progress=False)
    except tess.TaskFailed as error:
        raise Bug(f"sound work was refused: {str(error)[-250:]}") from None
    want = {f"d/{i}.root": fn(events, tess.Chunk())[""] for i, events in enumerate(files)}
    if not all(np.isclose(got[key], want[key]) for key in want):
        raise Bug(f"a direct run gives {want}, and tess {got}")
    return str(got)[:200]


run(case)
