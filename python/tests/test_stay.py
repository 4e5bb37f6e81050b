"""Each step of a script under tess.stay does what it does by itself. A file of steps stands in for the pilot."""

import gzip
import os
import subprocess
import sys
import tempfile
from importlib.util import find_spec
from pathlib import Path

import pytest

HEAD = "import os, sys\nstep, out = sys.argv[1], os.environ['OUT'] + sys.argv[1]\n"
SCRIPTS = {
    "an open file": HEAD + "def kept(): pass\nfile = open(out, 'w')\nprint(*range(5000), file=file)",
    "an open gzip": HEAD + "import gzip\nfile = gzip.open(out, 'wt')\nprint(*range(5000), file=file)",
    "an exit handler": HEAD + "import atexit\natexit.register(lambda: open(out, 'w').write(step))",
    "a thread": HEAD + "import threading\nthreading.Timer(0.1, lambda: open(out, 'w').write(step)).start()",
    "an own module": "import options\nopen(options.out, 'w').write(options.step)",
    "a changed library": "import numpy\n" + HEAD + "numpy.pi += 1\nopen(out, 'w').write(str(numpy.pi))",
    "scratch files": HEAD
    + "for name in ('log', os.environ['TMPDIR'] + '/log', os.environ['HOME'] + '/log'):\n"
    + "    open(name, 'a').write(step)\n    open(out, 'a').write(open(name).read())\nos.makedirs('a/b')\nos.chdir('a')",
    "a loop": "import os, tess\nfor (step,) in tess.steps():\n    open(os.environ['OUT'] + step, 'w').write(step)",
    "its name": HEAD + "open(out, 'w').write(f'{__name__} {os.path.basename(__file__)} {sys.argv} {__spec__}')",
}


def start(folder, script, *arguments, **env):
    for name in ("work", "tmp", "home"):
        (folder / name).mkdir(parents=True)
    (folder / "work/script.py").write_text(script)
    (folder / "work/options.py").write_text(HEAD)
    env = {**os.environ, "TMPDIR": f"{folder}/tmp", "HOME": f"{folder}/home", "OUT": f"{folder}/out", **env}
    return subprocess.run([sys.executable, *arguments], cwd=folder / "work", env=env).returncode


def stay(folder, script):
    (folder / "in/steps").mkdir(parents=True)
    (folder / "steps").write_text("".join(f"0 {step} 0 0 \n" for step in range(3)))
    pipes = {"TESS_ASK": f"{folder}/in/steps/ask", "TESS_STEP": f"{folder}/steps"}
    (folder / "shared").mkdir()  # stands for /tmp, where other tests come and go
    main = f"from tess import fresh; fresh.TEMPORARY = ['{folder}/shared']\n"
    main += "import runpy; runpy.run_module('tess.stay', None, '__main__')"
    return start(folder, script, "-c", main, "script.py", "{slice}", **pipes)


def read(path):
    data = path.read_bytes()
    return gzip.decompress(data) if data.startswith(b"\x1f\x8b") else data


@pytest.mark.parametrize("name", SCRIPTS)
def test_a_step_is_a_fresh_run(tmp_path, name):
    assert stay(tmp_path, SCRIPTS[name]) == 0
    for step in "012":
        assert start(tmp_path / step, SCRIPTS[name], "script.py", step) == 0
        assert read(tmp_path / f"out{step}") == read(tmp_path / step / f"out{step}") != b""


def test_steps_draw_different_random_numbers(tmp_path):
    assert stay(tmp_path, "import numpy.random\n" + HEAD + "open(out, 'w').write(str(numpy.random.random()))") == 0
    assert len({read(path) for path in tmp_path.glob("out*")}) == 3


@pytest.mark.skipif(not find_spec("ROOT"), reason="needs ROOT")
def test_steps_do_not_share_what_root_draws_at_its_import(tmp_path):
    drawn = "f'{ctypes.CDLL(None).rand()} {ROOT.TProcessID.GetSessionProcessID().GetTitle()}'"
    imports = "import ctypes, ROOT\nfrom ROOT import TH1D\n"
    assert stay(tmp_path, imports + HEAD + f"open(out, 'w').write({drawn})") == 0
    assert len({word for path in tmp_path.glob("out*") for word in read(path).split()}) == 6


@pytest.mark.parametrize(
    ("ending", "code"),
    [
        ("sys.exit(3)", 3),
        ("os.kill(os.getpid(), 15)", -15),
        ("open('../shared/scratch', 'w')", 0),
        ("os.mkdir('locked', 0o500)", 0),
        ("open('options.py', 'a').write('#')", 0),
        ("import subprocess\nsubprocess.Popen(['tail', '-f', '/dev/null', f'--pid={os.getppid()}'])", 0),
    ],
)
def test_no_step_follows_a_failure_or_what_cannot_be_undone(tmp_path, ending, code):
    assert stay(tmp_path, HEAD + "open(out, 'w').close()\n" + ending) == code
    assert [path.name for path in tmp_path.glob("out*")] == ["out0"]


def staying(folder, script, inside="work", temporary="none", **options):
    """Start a script under tess.stay with named pipes, beside a file that the command has set up."""
    for name in ("work/run", "tmp", "in/steps"):  # and no TMPDIR, as after some set-up scripts
        (folder / name).mkdir(parents=True)
    (folder / inside / "script.py").write_text(script)
    (folder / "work/card").write_text("25")
    env = {**os.environ, "TMPDIR": str(folder / (temporary or "")), "HOME": f"{folder}/tmp", "OUT": f"{folder}/out"}
    if temporary is None:
        del env["TMPDIR"]
    for name in ("TESS_ASK", "TESS_STEP"):
        env[name] = f"{folder}/in/steps/{name}"
        os.mkfifo(env[name])
    main = "from tess import fresh; fresh.TEMPORARY = []; import runpy; runpy.run_module('tess.stay', None, '__main__')"
    program = subprocess.Popen(
        [sys.executable, "-c", main, "script.py", "{slice}"], cwd=folder / inside, env=env, **options
    )
    return program, open(env["TESS_ASK"], "rb", 0), open(env["TESS_STEP"], "r+b", 0)


def test_no_step_is_taken_once_a_set_up_file_has_gone(tmp_path):
    program, asks, steps = staying(tmp_path, HEAD + "open(out, 'w').close()")
    with asks, steps:
        asks.readline()
        steps.write(b"0 0 0 0 \n")
        asks.readline()
        (tmp_path / "work/card").unlink()
        steps.write(b"0 1 0 0 \n")
        assert asks.readline() == b""
        assert program.wait() == 0
        assert [path.name for path in tmp_path.glob("out*")] == ["out0"]
        assert steps.readline() == b"0 1 0 0 \n"


MAPPED = "import mmap\nfile = open('../card', 'r+b')\nmmap.mmap(file.fileno(), 0)[0] += 1"


@pytest.mark.parametrize(
    ("script", "fit"), [("open('../card', 'w')", False), (MAPPED, False), ("open('../card')", True)]
)
def test_no_step_follows_one_that_changed_a_file_above_its_folder_on_tmpfs(script, fit):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        assert serves_a_second_step(Path(folder), script, inside="work/run") == fit


def serves_a_second_step(folder, script, **options):
    program, asks, steps = staying(folder, script, **options)
    with asks, steps:
        asks.readline()
        steps.write(b"0 0 0 0 \n")
        asked = bool(asks.readline())
    program.kill()
    program.wait()
    return asked


def test_a_step_runs_with_no_tmpdir_at_all(tmp_path):
    assert serves_a_second_step(tmp_path, "", temporary=None)


def test_no_step_follows_a_mapped_write_in_any_watched_folder(tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        Path(folder, "card").write_text("25")
        assert not serves_a_second_step(tmp_path, MAPPED.replace("..", folder), temporary=folder)
        assert Path(folder, "card").read_text() == "35"


@pytest.mark.parametrize(("piped", "served"), [(False, 3), (True, 1)])
def test_every_step_reads_all_of_standard_input(tmp_path, piped, served):
    (tmp_path / "input").write_text("25")
    with open(tmp_path / "input") as file:
        script = HEAD + "open(out, 'w').write(sys.stdin.read())"
        program, asks, steps = staying(tmp_path, script, stdin=subprocess.PIPE if piped else file)
    if piped:
        program.stdin.write(b"25")
        program.stdin.close()
    with asks, steps:
        for step in range(3):
            if asks.readline():
                steps.write(b"0 %d 0 0 \n" % step)
        asks.readline()
    program.kill()
    program.wait()
    assert [path.read_text() for path in tmp_path.glob("out*")] == ["25"] * served
