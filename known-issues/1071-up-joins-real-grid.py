#!/usr/bin/env python3
"""An admin tries `tess up --dir .` in the folder that holds a real grid's client.yaml, where the operating guide leaves
it. That fails, and they try again. The real grid's servers have the guide's names.
Right: `tess up` makes a grid of its own or refuses, and the real one is untouched (O17).
CONTROL=1 uses a folder without that file."""

import shutil
import subprocess
import time

from common import grid
from operator_lib import CONTROL, NEW, Bug, check, log_of, main


def case():
    with grid("--regions", 1, "--pilots", 1, "--lease", "3s", "--caches", 1) as g:
        a, home = g.admin, g.work / "home"
        home.mkdir()
        if not CONTROL:
            shutil.copy(a.config, home / "client.yaml")
        before = a.ok("admin", "layout").text
        for _ in range(5):
            try:
                command = ["timeout", "-s", "INT", "12", NEW, "up", "--dir", ".", "--detach"]
                up = subprocess.run(command, cwd=home, capture_output=True)
                print(up.returncode, up.stderr.decode()[-150:])
            finally:
                subprocess.run([NEW, "down", "--dir", "."], cwd=home, capture_output=True)
            if dead := [n for n in g.nodes if not n.alive()]:
                for n in dead:
                    n.start()
                time.sleep(5)
                raise Bug(
                    f"the real grid's {[n.name for n in dead]} have exited; started again, "
                    f"{sum(n.alive() for n in dead)} run; {log_of(g, dead[0]).splitlines()[-1]}"
                )
        if a.ok("admin", "layout").text != before or not check(g)[0]:
            raise Bug("the real grid's layout has changed, or its check fails")
        return "the real grid is untouched"


main(case)
