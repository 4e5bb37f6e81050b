# ruff: noqa: SIM115, E501
# A threaded RDataFrame that writes a tree as it goes. Threads write in any order, so the rows are sorted before they are hashed.
import hashlib

import numpy as np
import ROOT

ROOT.EnableImplicitMT(2)
ROOT.gInterpreter.Declare(
    "double f(ULong64_t e){double x=e%1000*.001;for(int i=0;i<600;i++)x=std::sin(x+e*1e-7)+.1;return x;}"
)
ROOT.RDataFrame(16_000_000).Define("e", "(ULong64_t)rdfentry_").Filter("e%4==0").Define("x", "f(e)").Snapshot(
    "t", "tree.root", ["e", "x"]
)
a = ROOT.RDataFrame("t", "tree.root").AsNumpy(["e", "x"])
order = np.argsort(a["e"])
print(len(order), hashlib.sha256(a["e"][order].tobytes() + a["x"][order].tobytes()).hexdigest(), file=open("out", "w"))
