"""What the cases of the Python package share. Needs tess on PATH, $HEP_PREFIX and $TESS_SRC.

Importing it starts the script again under $HEP_PREFIX's Python, with the checkout's package.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import traceback
import warnings

CONTROL = os.environ.get("CONTROL") == "1"

if not os.environ.get("CASE_IN_HEP"):
    try:
        prefix = os.environ["HEP_PREFIX"]
        env = {
            **os.environ,
            "CASE_IN_HEP": "1",
            "PYTHONDONTWRITEBYTECODE": "1",
            "OPENBLAS_NUM_THREADS": "1",
            "PYTHONPATH": os.path.join(os.path.abspath(os.environ["TESS_SRC"]), "python", "src"),
            "PATH": os.environ["PATH"] + os.pathsep + os.path.join(prefix, "bin"),
        }
        python = os.path.join(prefix, "bin", "python3")
        os.execve(python, [python, os.path.abspath(sys.argv[0]), *sys.argv[1:]], env)
    except (KeyError, OSError) as error:
        print(f"ERROR: set HEP_PREFIX and TESS_SRC: {error!r}")
        sys.exit(2)


class Bug(Exception):
    """The system behaved wrongly."""


def cli(*words, check=True):
    done = subprocess.run(["tess", *map(str, words)], capture_output=True, text=True, timeout=170)
    if check and done.returncode:
        raise RuntimeError(f"tess {' '.join(map(str, words))}: {done.stderr.strip()}")
    return done


def python(*words, **env):
    """Runs another Python session, and returns it."""
    return subprocess.run(
        [sys.executable, *map(str, words)], capture_output=True, text=True, timeout=170, env={**os.environ, **env}
    )


def write_events(path, first, last):
    """A TTree Events whose column event counts from first, and whose column pt is event % 100."""
    import numpy as np
    import uproot

    os.makedirs(os.path.dirname(path), exist_ok=True)
    event = np.arange(first, last, dtype="i8")
    with uproot.recreate(path) as file:
        file.mktree("Events", {"event": "i8", "pt": "f8"}).extend({"event": event, "pt": (event % 100).astype("f8")})


def run(case, *options):
    """Calls case() in a fresh folder with a grid over ./archive. It returns what held, or raises Bug."""
    warnings.filterwarnings("ignore", "these jobs cannot save")
    folder = tempfile.mkdtemp(prefix="case-")
    os.chdir(folder)
    sys.path.insert(0, folder)
    os.mkdir("archive")
    os.environ["TESS_CONFIG"] = os.path.join(folder, "grid", "client.yaml")
    try:
        cli(
            "up",
            "--dir",
            "grid",
            "--archive",
            "archive",
            "--mount",
            sys.prefix,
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
        verdict, code = f"PASS: {case()}", 0
    except Bug as bug:
        verdict, code = f"FAIL: {bug}", 3
    except BaseException as error:
        traceback.print_exc()
        verdict, code = f"ERROR: {error!r}", 2
    cli("down", "--dir", os.path.join(folder, "grid"), check=False)
    os.chdir("/")
    shutil.rmtree(folder, ignore_errors=True)
    print(" ".join(verdict.split()), flush=True)
    sys.exit(code)
