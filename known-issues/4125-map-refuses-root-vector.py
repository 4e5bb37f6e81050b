#!/usr/bin/env python3
"""A function returns its counts in a TVectorD, which 0.7.0 added rightly.

CONTROL=1 returns numpy's array.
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
        import ROOT

        counts = np.zeros(2) if control else ROOT.TVectorD(2)
        counts[0], counts[1] = len(events), int(ak.sum(events.pt > 30))
        return counts

    try:
        got = list(tess.map(fn, "d").result(progress=False))
    except tess.TaskFailed as error:
        raise Bug(f"sound work was refused: {str(error)[-250:]}") from None
    want = list(fn(ak.concatenate(files)))
    if not np.allclose(got, want):
        raise Bug(f"a direct run gives {want}, and tess {got}")
    return str(got)[:200]


run(case)
