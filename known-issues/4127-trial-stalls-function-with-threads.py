#!/usr/bin/env python3
"""A function keeps a pool of threads between calls. The job's trial waits for them, in a fork that has none.

0.7.0 took 2 s. CONTROL=1 makes the pool anew for each call.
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

    import functools
    import time
    from concurrent.futures import ThreadPoolExecutor

    @functools.cache
    def pool():
        return ThreadPoolExecutor(4)

    def fn(events):
        return (ThreadPoolExecutor(4) if control else pool()).submit(len, events).result()

    began = time.monotonic()
    assert tess.map(fn, "d").result(progress=False) == sum(map(len, files))
    if (took := time.monotonic() - began) > 55:
        raise Bug(f"counting 12,000 events took {took:.0f} s")
    return f"it took {took:.0f} s"


run(case)
