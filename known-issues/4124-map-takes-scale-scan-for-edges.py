#!/usr/bin/env python3
"""A function returns a sum of pt for five energy scales, beside a histogram of four bins.

Both are sums over events. CONTROL=1 gives the histogram six bins.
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
        counts = np.histogram(events.pt.to_numpy(), 6 if control else 4, (0, 100))[0]
        return {"pt": counts, "sums": np.array([ak.sum(events.pt * scale) for scale in (0.9, 0.95, 1, 1.05, 1.1)])}

    try:
        got = tess.map(fn, "d").result(progress=False)
    except tess.TaskFailed as error:
        raise Bug(f"sound work was refused: {str(error)[-250:]}") from None
    want = fn(ak.concatenate(files))
    if not all(np.allclose(got[key], want[key]) for key in want):
        raise Bug(f"a direct run gives {want}, and tess {got}")
    return str(got)[:200]


run(case)
