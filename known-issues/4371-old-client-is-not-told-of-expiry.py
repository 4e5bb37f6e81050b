#!/usr/bin/env python3
"""The operator has set keep_outputs, and a user still has the tess of 0.6.0 ($TESS_OLD).
Right: they are told that their task will expire, or it is kept or refused. CONTROL=1 uses the new tess."""

from remote_lib import *


def case():
    with small_grid(lease="6s") as g:
        common.apply(g, keep_outputs="15s")
        argv = [
            "tess" if CONTROL else os.environ["TESS_OLD"],
            "submit",
            "--config",
            g.admin.config,
            "--wait",
            "--",
            "echo",
            "1",
        ]
        said = subprocess.run(argv, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if said.returncode or "expire" in said.stdout or "expir" not in g.admin.ok("show", 1, "--json").text:
            passed(said.stdout)
        until(lambda: "has expired" in g.admin.once("show", 1).err, "the expiry", 60)
        failed("the outputs were deleted, and their owner had not been told")


main(case)
