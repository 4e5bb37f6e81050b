"""What these cases share: a verdict, a small grid in a network with only loopback, and the Python that has uproot.

The tess package is found through PYTHONPATH, or else in python/src of the folder from which a case is run.
"""

import importlib.util
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from contextlib import contextmanager
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
HEP = Path(os.environ.get("HEP_PREFIX") or Path(os.environ.get("TESS_CI_TOOLS", "/opt/tess-ci"), "hep"))


class Verdict(BaseException):
    pass


def judge(is_right, text):
    raise Verdict(0 if is_right else 3, ("PASS: " if is_right else "FAIL: ") + text)


def case(body, hep=False):
    """Runs the case, prints its verdict last, and exits."""
    if not os.environ.get("PUBLIC_INSIDE"):
        env = {**os.environ, "PUBLIC_INSIDE": "1", "PYTHONDONTWRITEBYTECODE": "1", "PYTHONWARNINGS": "ignore"}
        env["PYTHONPATH"] = os.pathsep.join(filter(None, [env.get("PYTHONPATH"), os.path.abspath("python/src")]))
        env["PATH"] += os.pathsep + str(HEP / "bin")
        again = [str(HEP / "bin/python") if hep else sys.executable, *sys.argv]
        if subprocess.run(["unshare", "-n", "true"], capture_output=True).returncode == 0:
            again = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "-", *again]
        os.execvpe(again[0], again, env)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        body()
        code, text = 2, "ERROR: no verdict"
    except Verdict as verdict:
        code, text = verdict.args
    except Exception as error:
        traceback.print_exc()
        code, text = 2, f"ERROR: {error!r:.600} {getattr(error, 'stderr', None) or ''}"
    print(" ".join(text.split()), flush=True)
    os._exit(code)


def cli(*words, check=True):
    done = subprocess.run(["tess", *map(str, words)], capture_output=True, text=True, check=check, timeout=200)
    return done.stdout.strip() if check else done


def until(test, seconds, what):
    end = time.monotonic() + seconds
    while not (value := test()):
        if time.monotonic() > end:
            raise RuntimeError(f"after {seconds} s, still not: {what}")
        time.sleep(0.2)
    return value


class Grid:
    def __init__(self, work, slots):
        self.work, self.archive, self.children = work, work / "archive", []
        self.archive.mkdir()
        options = ["--regions", 1, "--pilots", 1, "--slots", slots, "--lease", "10s", "--archive", self.archive]
        self.env = {}
        if package := importlib.util.find_spec("tess"):
            self.env = {"PYTHONPATH": str(Path(package.origin).parent.parent), "PYTHONWARNINGS": "ignore"}
            options += ["--mount", self.env["PYTHONPATH"]]
        cli("up", "--dir", work / "grid", "--detach", *options, *(["--mount", HEP] if HEP.exists() else []))
        self.nodes = json.loads((work / "grid/processes.json").read_text())
        os.environ["TESS_CONFIG"] = str(work / "grid/client.yaml")

    @staticmethod
    def alive(node):
        try:  # the folder in its command line tells it from a stranger with a reused id
            return node["dir"].encode() in Path(f"/proc/{node['pid']}/cmdline").read_bytes()
        except OSError:
            return False

    def folder(self, name):
        (self.archive / name).mkdir(parents=True, exist_ok=True)
        return self.archive / name

    def reclaim(self):
        """Gives the pilot notice, and starts another in its place once it has gone."""
        pilot = next(node for node in self.nodes if node["role"] == "pilot")
        if self.alive(pilot):
            os.kill(pilot["pid"], signal.SIGTERM)
        until(lambda: not self.alive(pilot), 60, "the pilot has left")
        time.sleep(0.5)
        self.children.append(subprocess.Popen(pilot["argv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        pilot["pid"] = self.children[-1].pid

    def stop(self):
        for node in self.nodes:
            if self.alive(node):
                os.kill(node["pid"], signal.SIGKILL)
        time.sleep(0.5)


@contextmanager
def grid(slots=2):
    work, g = Path(tempfile.mkdtemp(prefix="pub-")), None
    work.chmod(0o755)
    try:
        os.chdir(work)
        yield (g := Grid(work, slots))
    finally:
        if g:
            g.stop()
        shutil.rmtree(work, ignore_errors=True)


def events(g, name="mc", files=1, entries=1000):
    """Adds a dataset of trees with event, and one to three jets of 20 to 69 GeV."""
    import awkward as ak
    import numpy as np
    import uproot

    for i in range(files):
        event = np.arange(entries) + entries * i
        count = event % 3 + 1
        jets = ak.zip({"pt": ak.unflatten(20.0 + np.arange(count.sum()) % 50, count)})
        with uproot.recreate(g.folder(name) / f"part{i}.root") as file:
            file.mktree("Events", {"event": "int64", "Jet": jets.type.content}).extend({"event": event, "Jet": jets})
    cli("dataset", "add", name, name)
    return name


def skimmed(g, fn, dataset, name, **options):
    """Returns the task and its files. A refusal is right too, so it ends the case, except in a control."""
    import tess

    try:
        task = tess.map(fn, dataset, write=name, env=g.env, **options)
        task.result()
    except tess.Error as error:
        if CONTROL or "refused" not in str(error):
            raise
        judge(True, "the skim was refused: " + str(error)[-300:])
    task.get(folder := tempfile.mkdtemp(dir=g.work))
    return task, sorted(Path(folder).rglob(name))


def by_root(code, *paths):
    """Runs Python with ROOT in another process, and returns the last line that it prints."""
    done = subprocess.run([sys.executable, "-c", "import ROOT, sys\n" + code, *map(str, paths)], capture_output=True)
    return (done.stdout.decode(errors="replace").strip().splitlines() or [f"exit {done.returncode}"])[-1]


def resumed(g, *command, send=(), seconds=7):
    """Runs a job with --auto-save, and reclaims its machine once. Returns its state and what it printed."""
    task = cli("submit", "--auto-save", "--save-every", "2s", *(w for f in send for w in ("--send", f)), "--", *command)
    until(lambda: json.loads(cli("jobs", task, "--json"))["state"] == "running", 60, "the job runs")
    time.sleep(seconds)
    g.reclaim()
    cli("wait", task, "--timeout", "150s", check=False)
    job = json.loads(cli("show", f"{task}.0", "--json"))["jobs"][0]
    print(
        "attempts:",
        [(a["outcome"], a["usage"]["saves"], a["usage"]["declined"]) for a in job["attempts"] if a.get("usage")],
    )
    return json.loads(cli("jobs", task, "--json"))["state"], cli(
        "logs", f"{task}.0", "--stdout", check=False
    ).stdout.strip()
