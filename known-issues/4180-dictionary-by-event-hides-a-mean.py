#!/usr/bin/env python3
"""A function returns its candidates by event, and a summary with a mean. The mean must be refused or warned of.

CONTROL=1 returns no candidates.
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
        picked = events[events.pt > (1e9 if control else 50)]
        candidates = dict(zip(picked.event.tolist(), picked.pt.tolist(), strict=True))
        return {"candidates": candidates, "summary": {"n": len(events), "mean": float(np.mean(events.pt))}}

    import warnings

    with warnings.catch_warnings(record=True) as said:
        try:
            got = tess.map(fn, "d").result(progress=False)["summary"]["mean"]
        except tess.TaskFailed as error:
            assert "mean'" in str(error), error
            return "the mean was refused"
    want = fn(ak.concatenate(files))["summary"]["mean"]
    if abs(got - want) > 1 and not said:
        raise Bug(f"the mean is {got:.1f}, with no warning, and {want:.1f} in a direct run")
    return f"{got}, {[str(one.message) for one in said]}"


run(case)
