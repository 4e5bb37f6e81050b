#!/usr/bin/env python3
"""A function returns a dictionary from each event's number to its pt. One file of the skim has one event.

No key is in two ranges, so the result is right. CONTROL=1 gives that file 30 events.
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
    for i, n in enumerate([40, 30 if control else 1, 25]):
        columns = {"event": 3000 * i + np.arange(n), "pt": dice.exponential(30, n), "eta": dice.normal(0, 1.2, n)}
        with uproot.recreate(f"archive/d/{i}.root") as file:
            file.mktree("Events", {name: column.dtype for name, column in columns.items()}).extend(columns)
        files.append(ak.Array(columns))
    cli("dataset", "add", "d", "d")

    def fn(events):
        return dict(zip(events.event.tolist(), events.pt.tolist(), strict=True))

    try:
        got = tess.map(fn, "d", entries_per_step=1000).result(progress=False)
    except tess.TaskFailed as error:
        raise Bug(f"sound work was refused: {str(error)[-250:]}") from None
    want = fn(ak.concatenate(files))
    if got != want:
        raise Bug(f"a direct run gives {want}, and tess {got}")
    return str(got)[:200]


run(case)
