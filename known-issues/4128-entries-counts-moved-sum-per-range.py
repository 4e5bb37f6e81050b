#!/usr/bin/env python3
"""A skim over --entries puts the file's sum of weights, unscaled, in the first bin of its own cutflow.

The job fails, says saving.md. FROM=histogram takes the sum from a bin, and not from Runs.
CONTROL=1 copies it only when {first} is 0.
"""

import os
import sys
from pathlib import Path

from python_lib import CONTROL, Bug, cli, run, write_events

SKIM = f"""
import sys, numpy as np, uproot
file, first, last = uproot.open(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
sumw = file["cutflow"].values()[0] if {os.environ.get("FROM") == "histogram"} else file["Runs/genEventSumw"].array()[0]
with uproot.recreate("skim.root") as out:
    out["cutflow"] = np.array([sumw * (first == 0 or not {CONTROL}), last - first], "f8"), np.arange(3.0)
"""


def case():
    import numpy as np
    import uproot

    write_events("archive/d/0.root", 0, 1000)
    with uproot.update("archive/d/0.root") as file:
        file.mktree("Runs", {"genEventSumw": "f8"}).extend({"genEventSumw": np.array([2500.0])})
        file["cutflow"] = np.array([2500.0, 6250.0]), np.arange(3.0)  # the weights, and their squares
    cli("dataset", "add", "d", "d")
    Path("skim.py").write_text(SKIM)
    flags = "--dataset d --entries Events --entries-per-step 250 --send skim.py --output skim.root --wait"
    merge, command = f"{sys.prefix}/bin/hadd {{output}} {{parts}}", ["skim.py", "{input}", "{first}", "{last}"]
    done = cli("submit", *flags.split(), "--merge", merge, "--", sys.executable, *command, check=False)
    if done.returncode:
        assert not CONTROL and ("Runs" in done.stderr or "cutflow" in done.stderr), done.stderr
        return "the job failed, and named the sum"
    cli("get", done.stdout.strip(), "out")
    if (got := uproot.open("out/0/skim.root")["cutflow"].values()[0]) != 2500:
        raise Bug(f"the skim's sum of weights is {got}, and the input's 2500")
    return "the sum of weights is 2500"


run(case)
