#!/usr/bin/env python3
"""Right: a map over one file gives what one call on the whole file gives, or is refused.

Bug 2390. tess.Sum holds a mean, a constant, and the counts of an np.histogram with no range=.
CONTROL=1 declares them as the manual says.
"""

import maps_lib as lib
import numpy as np
import uproot

import tess

FUNCTIONS = {
    "the mean": lambda e: tess.Sum(float(np.mean(e.pt.to_numpy()))),
    "the luminosity": lambda e: tess.Sum(59.7 + 0 * len(e)),
    "the histogram": lambda e: tess.Sum(np.histogram(e.pt.to_numpy(), bins=4)[0]),
}
SOUND = {
    "the sum": lambda e: tess.Sum(float(np.sum(e.pt.to_numpy()))),
    "the luminosity": lambda e: tess.Same(59.7 + 0 * len(e)),
    "the histogram": lambda e: tess.Sum(np.histogram(e.pt.to_numpy(), bins=4, range=(0, 400))[0]),
}


def case():
    lib.write_tree("archive/d/a.root", pt=np.random.default_rng(1).exponential(40, 20000))
    lib.cli("dataset", "add", "d", "d/")
    whole, faults = uproot.open("archive/d/a.root")["Events"].arrays(), []
    for what, function in (SOUND if lib.CONTROL else FUNCTIONS).items():
        try:
            found = tess.map(function, "d").result(progress=False)
        except tess.TaskFailed:
            if lib.CONTROL:
                raise
            continue
        if not np.allclose(found, right := tess.plain(function(whole))):
            faults.append(f"{what} is {np.round(found, 1)} in place of {np.round(right, 1)}")
    if faults:
        raise lib.Bug("; ".join(faults))
    return "each is that of a direct run, or was refused"


lib.run(case)
