"""Print the count and sum of one column of a ROOT file: column.py FILE OBJECT COLUMN."""

import sys

import awkward as ak
import numpy as np
import uproot


def total(path: str, name: str, column: str) -> tuple[int, float]:
    handler = uproot.XRootDSource if path.startswith("root:") else None  # its default needs one more package
    with uproot.open({path: name}, handler=handler) as events:
        values = ak.to_numpy(ak.flatten(events[column].array(), axis=None))
    return len(values), float(values.astype(np.float64).sum())


if __name__ == "__main__":
    print(*total(*sys.argv[1:]))
