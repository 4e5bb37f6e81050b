#!/usr/bin/env python3
"""A function smears pt by 2%, with a seed from the events as the manual advises, and returns its mean.

result() refuses a mean, says the manual. CONTROL=1 does not smear.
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
        smear = np.random.default_rng(int(events.event[0])).normal(1, 0 if control else 0.02, len(events))
        return float(np.mean(events.pt.to_numpy() * smear))

    try:
        got = tess.map(fn, "d").result(progress=False)
    except tess.TaskFailed as error:
        return f"it was refused: {str(error)[-250:]}"
    want = fn(ak.concatenate(files))
    if not np.isclose(got, want, rtol=0.05):
        raise Bug(f"a direct run gives {want}, and tess {got}")
    return str(got)[:200]


run(case)
