"""Print the count and sum of one column of a ROOT file, through RDataFrame: frame.py FILE OBJECT COLUMN."""

import sys

import ROOT


def total(path: str, name: str, column: str) -> tuple[int, float]:
    frame = ROOT.RDataFrame(name, path)
    count = frame.Define("n", f"double({column}.size())").Sum("n")
    added = frame.Define("x", f"Sum(ROOT::RVecD({column}))").Sum("x")
    return int(count.GetValue()), float(added.GetValue())


if __name__ == "__main__":
    print(*total(*sys.argv[1:]))
