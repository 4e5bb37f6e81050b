"""What these scripts share. They need `tess` on PATH, and its Python package in $TESS_SRC/python/src or on PYTHONPATH.

Importing this starts the script again under the Python of $HEP_PREFIX (default $TESS_CI_TOOLS/hep), and in a network
with only loopback if it may make one.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
import warnings
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
PREFIX = os.environ.get("HEP_PREFIX") or os.path.join(os.environ.get("TESS_CI_TOOLS", "/opt/tess-ci"), "hep")

if not os.environ.get("MAPS_LIB_STARTED"):
    package = [os.path.abspath(os.path.join(os.environ.get("TESS_SRC", "."), "python", "src"))]
    env = {**os.environ, "MAPS_LIB_STARTED": "1", "PYTHONDONTWRITEBYTECODE": "1", "OPENBLAS_NUM_THREADS": "1"}
    env["PYTHONPATH"] = os.pathsep.join([*filter(os.path.isdir, package), *filter(None, [env.get("PYTHONPATH")])])
    env["PATH"] += os.pathsep + os.path.join(PREFIX, "bin")
    words = [os.path.join(PREFIX, "bin", "python3"), os.path.abspath(sys.argv[0]), *sys.argv[1:]]
    try:
        if subprocess.run("unshare -n ip link set lo up", shell=True, capture_output=True).returncode == 0:
            words = ["unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", *words]
        os.stat(os.path.join(PREFIX, "bin", "python3"))
        os.execvpe(words[0], words, env)
    except OSError as error:
        print(f"ERROR: set HEP_PREFIX: {error!r}")
        sys.exit(2)


class Bug(Exception):
    """The system behaved wrongly."""


def cli(*words, check=True):
    done = subprocess.run(["tess", *map(str, words)], capture_output=True, text=True, timeout=170)
    if check and done.returncode:
        raise RuntimeError(f"tess {' '.join(map(str, words))}: {done.stderr.strip()}")
    return done


def session(text, *words):
    """Runs another Python session, and returns what it prints."""
    Path(name := f"session{len(os.listdir())}.py").write_text(text)
    done = subprocess.run([sys.executable, name, *map(str, words)], capture_output=True, text=True, timeout=200)
    if done.returncode:
        raise RuntimeError(f"the session failed: {done.stderr[-1500:]}")
    return done


def write_tree(path, **columns):
    import awkward as ak
    import uproot

    os.makedirs(os.path.dirname(path), exist_ok=True)
    with uproot.recreate(path) as file:
        file.mktree("Events", {name: ak.Array(one).type.content for name, one in columns.items()}).extend(columns)


def write_events(path, first, last):
    """A TTree Events whose column event counts from first, and whose column pt is event % 100."""
    import numpy as np

    event = np.arange(first, last, dtype="i8")
    write_tree(path, event=event, pt=(event % 100).astype("f8"))


class Node:
    """One of the grid's processes. It is signalled only while its id is still its own."""

    def __init__(self, about):
        self.name, self.role, self.pid, self.argv, self.dir = (about[k] for k in ("name", "role", "pid", "argv", "dir"))
        self.child = None

    def alive(self):
        if self.child:
            return self.child.poll() is None
        try:
            return self.dir.encode() in Path(f"/proc/{self.pid}/cmdline").read_bytes()
        except OSError:
            return False

    def signal(self, number):
        if self.alive():
            os.kill(self.pid, number)

    def start(self):
        with open(f"grid/logs/{self.name}.log", "ab") as log:
            self.child = subprocess.Popen(
                self.argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        self.pid = self.child.pid


nodes = []


def run(case, *options):
    """Calls case() in a fresh folder with a grid over ./archive. It returns what held, or raises Bug."""
    warnings.filterwarnings("ignore", "these jobs cannot save")
    os.chmod(folder := tempfile.mkdtemp(prefix="case-"), 0o755)
    os.chdir(folder)
    sys.path.insert(0, folder)
    os.mkdir("archive")
    os.mkdir("site")
    os.environ["TESS_CONFIG"] = os.path.join(folder, "grid", "client.yaml")
    try:
        cli(
            "up",
            "--dir",
            f"{folder}/grid",
            "--archive",
            "archive",
            "--mount",
            sys.prefix,
            "--mount",
            f"{folder}/site",
            "--regions",
            1,
            "--pilots",
            1,
            "--lease",
            "6s",
            "--cache-size",
            "256MB",
            "--detach",
            *options,
        )
        nodes.extend(map(Node, json.loads(Path("grid/processes.json").read_text())))
        verdict, code = f"PASS: {case()}", 0
    except Bug as bug:
        verdict, code = f"FAIL: {bug}", 3
    except BaseException as error:
        traceback.print_exc()
        verdict, code = f"ERROR: {error!r}", 2
    for node in nodes:
        if node.child:
            node.signal(signal.SIGKILL)
            node.child.wait()
        else:
            node.signal(signal.SIGCONT)
    cli("down", "--dir", os.path.join(folder, "grid"), check=False)
    os.chdir("/")
    if not os.environ.get("KEEP"):
        shutil.rmtree(folder, ignore_errors=True)
    print(" ".join(verdict.split()), flush=True)
    os._exit(code)
