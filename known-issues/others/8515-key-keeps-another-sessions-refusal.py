#!/usr/bin/env python3
"""A session that would pass a keyed map gets its result, though an earlier session could not check it."""

import numpy as np
import uproot
from known_lib import *

START = "import functools, os, pathlib, subprocess, time, tess\n"


def session(g, code):
    env = {**os.environ, "TESS_CONFIG": str(g.admin.config)}
    done = subprocess.run(
        [sys.executable, "-c", START + code], cwd=g.work / "home", env=env, capture_output=True, text=True
    )
    return done.stdout.strip() or done.stderr.strip()[-500:]


@contextmanager
def with_events():
    with tempfile.TemporaryDirectory() as archive:
        os.mkdir(f"{archive}/tree")
        for i in range(2):
            with uproot.recreate(f"{archive}/tree/{i}.root") as file:
                file.mktree("Events", {"number": "i8"}).extend({"number": np.arange(1000) + 1000 * i})
        with small("--archive", archive, "--mount", sys.prefix, lease="20s") as g:
            g.admin.ok("dataset", "add", "tree", "tree/")
            (g.work / "home").mkdir()
            yield g


MAP = """
import sys
if %r:
    sys.modules["fractions"] = None  # as if this package were not installed at home
def count(events):
    import fractions
    return tess.Sum(int(fractions.Fraction(len(events.number))))
print(tess.map(count, "tree", key=%r).result())
"""


def body():
    with with_events() as g:
        if "could not be checked" not in (first := session(g, MAP % (True, "a"))):
            broken(first)
        said = session(g, MAP % (False, "b" if CONTROL else "a"))
        (passed if said == "2000" else failed if "could not be checked" in said else broken)(said)


case(body)
