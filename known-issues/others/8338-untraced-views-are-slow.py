#!/usr/bin/env python3
"""A program of many tiny reads runs with --entries and TESS_TRACE=0, which the manual offers to speed such a program up.
Right: a later range reads about as fast as the first. CONTROL=1 adds --also-read '*'. Needs HEP_PREFIX and FUSE."""

from known_lib import *

PYTHON = os.environ["HEP_PREFIX"] + "/bin/python3"
MAKE = """
import numpy as np, uproot
with uproot.recreate("f.root", compression=None) as f:
    f.mktree("Events", {"w": "float64"}).extend({"w": np.random.rand(15_000_000)})
    f.mktree("Runs", {"sumw": "float64"}).extend({"sumw": np.array([8000.0])})
"""
READ = """
import os, random, sys, time
file, began = os.open(sys.argv[1], os.O_RDONLY), time.monotonic()
for _ in range(20000):
    os.pread(file, 4000, random.randrange(110 << 20))
print(time.monotonic() - began)
"""


def main():
    with small("--mount", os.environ["HEP_PREFIX"], lease="10s") as g:
        os.chdir(g.dir / "archive")
        subprocess.run([PYTHON, "-c", MAKE], check=True)
        g.admin.ok("dataset", "add", "mc", "f.root")
        Path("read.py").write_text(READ)
        words = ["--dataset", "mc", "--entries", "Events", "--entries-per-step", 7_500_000, "--send", "read.py"]
        words += ["--also-read", "*"] if CONTROL else []
        command = "--", PYTHON, "read.py", "{input}", "{first}", "{last}"
        first, later = map(float, run(g.admin, *words, "--env", "TESS_TRACE=0", *command)[2][0].split())
        (failed if later > 3 * first else passed)(f"the first range's reads took {first:.2f} s, and then {later:.2f} s")


case(main)
