#!/usr/bin/env python3
"""With preserve_relative_paths, job 0 transfers ana, writes through ana/sr/plots -> ../plots and brings back ana/plots. Job 1 transfers only ana/sr. Job 0 must
bring back what it wrote. CONTROL=1 has it write to ana/plots itself."""

from sending_lib import *


def body():
    with small() as g:
        enter(g)
        c = g.admin
        put("ana/plots/README", "")
        put("ana/sr/card", "")
        os.symlink("../plots", "ana/sr/plots")
        put("run.sh", f"#!/bin/sh\nmkdir -p ana/plots; echo 91 >ana/{'' if CONTROL else 'sr/'}plots/m\n", 0o755)
        put(
            "j.sub",
            "executable=run.sh\npreserve_relative_paths=true\ntransfer_output_files=ana/plots\ntransfer_input_files=$(d)\nqueue d in (ana, ana/sr)\n",
        )
        got = committed(c, "--condor", "j.sub")
        (passed if isinstance(got, str) or "91" in got.values() else failed)(f"job 0 gave {got}")


case(body)
