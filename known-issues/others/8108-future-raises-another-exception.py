#!/usr/bin/env python3
"""An Executor's functions raise an exception whose class takes two arguments, and call sys.exit("text").
Right: "A future raises whatever its function raised". CONTROL=1 has them raise ValueError. Needs the Python in $HEP_PREFIX."""

from known_lib import *

SCRIPT = """
import os, sys, tess

class NoFit(Exception):
    def __init__(self, mass, status):
        super().__init__(f"no fit at {mass}: status {status}")

def fit(kind):
    raise kind(125, 3) if kind is not SystemExit else kind("no such card")

with tess.Executor(python=sys.executable) as grid:
    for kind in [ValueError] if sys.argv[1] == "True" else [NoFit, SystemExit]:
        try:
            grid.submit(fit, kind).result()
        except kind:
            pass
        except BaseException as error:
            print(f"{kind.__name__} came as {type(error).__name__};")
"""


def main():
    prefix = os.environ["HEP_PREFIX"]
    with small("--mount", prefix) as g:
        source = Path(os.environ.get("TESS_SRC") or Path(__file__).resolve().parents[1]) / "python/src"
        env = {**os.environ, "TESS_CONFIG": str(g.admin.config), "PYTHONPATH": str(source)}
        (home := g.work / "home").mkdir()
        (home / "fits.py").write_text(SCRIPT)
        command = [f"{prefix}/bin/python3", "fits.py", str(CONTROL)]
        said = subprocess.run(command, cwd=home, env=env, capture_output=True, text=True, timeout=90, check=True).stdout
        failed(said) if said else passed("each future raises what its function raised")


case(main)
