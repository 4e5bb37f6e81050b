#!/usr/bin/env python3
"""A search returns the highest pt and a luminosity for each range that has a candidate. Few events are candidates.

result() refuses a number that does not add up, says the manual. CONTROL=1 loosens the cut.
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

    def fn(events):
        pt = events.pt[events.pt > (20 if control else 200)]
        return {"n": len(pt), "highest": float(ak.max(pt)), "lumi": 59.7} if len(pt) else None

    try:
        got = tess.map(fn, "d").result(progress=False)
    except tess.TaskFailed as error:
        return f"it was refused: {str(error)[-250:]}"
    want = fn(ak.concatenate(files))
    if not all(np.isclose(got[key], want[key]) for key in want):
        raise Bug(f"a direct run gives {want}, and tess {got}")
    return str(got)[:200]


run(case)
