#!/usr/bin/env python3
"""A user has a pool that holds both slots of a grid, and opens and closes a second one, as in another notebook. Another user then submits long jobs.
Right: the first pool still has its slots, so its next call starts at once. CONTROL=1 opens no second pool. Needs the Python in $HEP_PREFIX."""

from known_lib import *

SCRIPT = """
import subprocess, sys, time, tess

def square(x):
    time.sleep(1)
    return x * x

with tess.Pool(slots=2, python=sys.executable) as pool:
    [future.result() for future in [pool.submit(square, x) for x in (1, 2)]]
    if sys.argv[1] == "False":
        with tess.Pool(slots=2, python=sys.executable) as other:
            other.submit(square, 3).result()
    time.sleep(3)
    subprocess.run(["tess", "submit", "--config", sys.argv[2], "--count", "2", "--", "sleep", "25"], check=True, capture_output=True)
    time.sleep(3)
    began = time.monotonic()
    pool.submit(square, 4).result()
    print(time.monotonic() - began)
"""


def main():
    prefix = os.environ["HEP_PREFIX"]
    with small("--mount", prefix) as g:
        source = Path(os.environ.get("TESS_SRC") or Path(__file__).resolve().parents[1]) / "python/src"
        env = {**os.environ, "TESS_CONFIG": str(g.user("alice").config), "PYTHONPATH": str(source)}
        (home := g.work / "home").mkdir()
        (home / "pools.py").write_text(SCRIPT)
        command = [f"{prefix}/bin/python3", "pools.py", str(CONTROL), g.user("bob").config]
        took = float(
            subprocess.run(command, cwd=home, env=env, capture_output=True, text=True, timeout=100, check=True).stdout
        )
        (failed if took > 12 else passed)(f"the open pool's call of one second took {took:.0f} s")


case(main)
