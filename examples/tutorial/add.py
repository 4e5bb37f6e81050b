"""Add histograms, as ROOT's hadd does: add.py OUTPUT PART..."""

import sys

import uproot

parts = [uproot.open(path)["mass"].to_numpy() for path in sys.argv[2:]]
with uproot.recreate(sys.argv[1]) as output:
    output["mass"] = sum(counts for counts, _ in parts), parts[0][1]
