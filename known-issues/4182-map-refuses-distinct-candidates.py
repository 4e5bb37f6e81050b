#!/usr/bin/env python3
"""A function keeps a cutflow, drops repeated events from its rare candidates, and fills a histogram of them.

No event is repeated, so the result is right. CONTROL=1 does not look for repeats.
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

    def fn(events):
        picked = events[events.pt > 230]
        if not control:
            picked = picked[np.unique(picked.event.to_numpy(), return_index=True)[1]]
        return {"all": len(events), "picked": len(picked), "pt": np.histogram(picked.pt.to_numpy(), 5, (200, 400))[0]}

    try:
        got = tess.map(fn, "d", entries_per_step=2000).result(progress=False)
    except tess.TaskFailed as error:
        raise Bug(f"sound work was refused: {str(error)[-250:]}") from None
    assert str(got) == str(fn(ak.concatenate(files))), got
    return str(got)


run(case)
