#!/usr/bin/env python3
"""A job over --entries fills a histogram from its range alone, and never reads Runs. Two ranges have 9 events in a first bin.

The file's Runs is an RNTuple with NanoAOD's nLHEScaleSumw = 9. CONTROL=1 has 8 events there.
"""

import sys
from pathlib import Path

from python_lib import CONTROL, Bug, cli, run, write_events

FILL = f"""
import sys, numpy as np, uproot
pt = uproot.open(sys.argv[1])["Events/pt"].array(library="np", entry_start=int(sys.argv[2]), entry_stop=int(sys.argv[3]))
with uproot.recreate("h.root") as out:
    out["pt"] = np.histogram(pt, [0, {8 if CONTROL else 9}, 50, 100])
"""


def case():
    import awkward as ak
    import numpy as np
    import uproot

    write_events("archive/d/0.root", 0, 300)
    with uproot.update("archive/d/0.root") as file:
        file.mkrntuple(
            "Runs",
            {"genEventSumw": np.array([731.5]), "nLHEScaleSumw": np.array([9]), "LHEScaleSumw": ak.Array([[1.1] * 9])},
        )
    cli("dataset", "add", "d", "d")
    Path("h.py").write_text(FILL)
    flags = "--dataset d --entries Events --entries-per-step 100 --send h.py --output h.root --wait"
    merge, command = f"{sys.prefix}/bin/hadd {{output}} {{parts}}", ["h.py", "{input}", "{first}", "{last}"]
    done = cli("submit", *flags.split(), "--merge", merge, "--", sys.executable, *command, check=False)
    if done.returncode:
        raise Bug(f"sound work failed: {done.stderr[-330:]}")
    return "the job committed"


run(case)
