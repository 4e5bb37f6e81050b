#!/usr/bin/env python3
"""A law branch only reads an SQLite database in WAL mode, which lies in its input folder, and keeps the connection.
Right: it ends well, as at home and in 0.9.0. CONTROL=1 closes the connection. Needs law in $HEP_PREFIX."""

import sqlite3

from known_lib import *

TASKS = """
import os, sqlite3, sys, law
from tess.law import TessWorkflow

STORE = os.path.dirname(os.path.abspath(__file__)) + "/store"

class Conditions(law.ExternalTask):
    def output(self):
        return law.LocalDirectoryTarget(STORE + "/in")

class Look(TessWorkflow, law.LocalWorkflow):
    def create_branch_map(self):
        return [1]

    def tess_options(self):
        return {"python": sys.executable}

    def requires(self):
        return Conditions()

    def output(self):
        return law.LocalFileTarget(STORE + "/out.json")

    def run(self):
        self.db = sqlite3.connect(STORE + "/in/c.db")
        self.output().dump(self.db.execute("select count(*) from t").fetchall())
        CLOSE
"""


def main():
    prefix = os.environ["HEP_PREFIX"]
    with small("--mount", prefix) as g:
        (folder := (home := g.work / "home") / "store/in").mkdir(parents=True)
        (db := sqlite3.connect(folder / "c.db")).executescript("pragma journal_mode=wal; create table t(a)")
        db.close()
        (home / "tasks.py").write_text(TASKS.replace("CLOSE", "self.db.close()" * CONTROL))
        source = Path(os.environ.get("TESS_SRC") or Path(__file__).resolve().parents[1]) / "python/src"
        env = {**os.environ, "TESS_CONFIG": str(g.admin.config), "PYTHONPATH": f"{home}:{source}"}
        env["LAW_HOME"] = str(g.work / "law")
        command = [f"{prefix}/bin/law", "run", "tasks.Look", "--workflow", "tess", "--local-scheduler", "--no-lock"]
        done = subprocess.run(command, cwd=home, env=env, capture_output=True, text=True, timeout=90)
        if why := re.search("the branch has changed .*", done.stdout + done.stderr):
            failed(why[0])
        broken(done.stderr[-1000:]) if done.returncode else passed("it ends well")


case(main)
