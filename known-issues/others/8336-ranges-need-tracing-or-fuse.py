#!/usr/bin/env python3
"""A sound task with --entries reads only its tree, of a file that also has Runs. No machine has tracing or FUSE.
Right: it is done, as in release 0.9.0, or waits for another machine. CONTROL=1 leaves FUSE on. Needs HEP_PREFIX."""

from known_lib import *

PYTHON = os.environ["HEP_PREFIX"] + "/bin/python3"
MAKE = """
import numpy as np, uproot
with uproot.recreate("f.root") as f:
    f.mktree("Events", {"w": "float64"}).extend({"w": np.full(4000, 2.0)})
    f.mktree("Runs", {"sumw": "float64"}).extend({"sumw": np.array([8000.0])})
"""


def main():
    with small() as g:
        os.chdir(g.work)
        subprocess.run([PYTHON, "-c", MAKE], check=True)
        g.admin.ok("dataset", "upload", "mc", "f.root")
        for pilot in g.role("pilot"):
            restart(pilot, "--no-tracing", *([] if CONTROL else ["--no-fuse"]))
        words = "--dataset", "mc", "--entries", "Events", "--entries-per-step", 2000
        task, code, _ = run(g.admin, *words, "--", "echo", "{input}", "{first}", "{last}", timeout="120s")
        if jobs(g.admin, task)[0]["state"] == "failed":
            failed(g.admin.ok("why", task).text[:400])
        passed("it waits" if code else "it is done")


case(main)
