"""result() gives what the function gives at home, refuses with the remedy, or says that it could not tell.

Each case is a session of its own with a real grid. Several run at once, since they mostly wait.
"""

import json
import os
import pickle
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from importlib.util import find_spec

import numpy as np
import pytest

import tess
from tess import comparing, forks, ledger, results

FILES = {
    "sf.json": "2",
    "sf/a.txt": "2",
    "sf/b.txt": "3",
    "a.dat": "1",
    "b.dat": "1",
    "tables.sh": "cat *.dat",
    "matplotlibrc": "",
    "lib/weights.py": "W = 2",
    "../tilde/table": "2",
    "../tilde/.config/fsspec/conf.json": "{}",
    "config.py": "LIMIT = 10",
    "limited.py": "import config, csv\nother = csv\nother.field_size_limit(config.LIMIT)",
    "computed.py": "import csv, os\nother = csv\nother.field_size_limit(50 if os.path.exists('a' + '.dat') else 10)",
    "decided.py": "import math, os\nmath.cut = 50 if os.path.exists('a.dat') else 10",
    "cached.py": "import functools\n@functools.cache\ndef cuts(): return {'pt': 10}",
    "table.py": "GAIN = int(open('a.dat').read())",
    "twice.py": "import os\nHAS = os.path.exists('a.dat')\ndef has(): return os.path.exists('a.dat')",
    "deep/er/other": "",
    "deep/er/beside.py": "import os\ndef has(): return os.path.exists(os.path.dirname(__file__) + '/../../a.dat')",
}
HEAD = """\
import csv, ctypes, glob, multiprocessing, os, pathlib, random, subprocess, sys, threading, time, warnings
import numpy as np, tess
options, after = {}, lambda task: None
setbufsize = np.setbufsize  # under this name the setting is not sent, and only the checks can tell
def rare(events): return events.number.to_numpy() == 3456
def declared(fn):
    return fn if "reduce" in options else lambda e: (tess.Concat if type(x := fn(e)) is list else tess.Sum)(x)
def masked(events, value): return float(np.where(rare(events), value, 0).sum())
"""
TAIL = """
with warnings.catch_warnings(record=True) as said:
    warnings.simplefilter("always", tess.Unchecked)
    try:
        after(task := tess.map(declared(fn), "tree", columns="number", **{"entries_per_step": 1000} | options))
        print("gave", task.result(300), *(warning.message for warning in said if warning.category is tess.Unchecked))
    except tess.Error as error:
        print("refused:", error)
"""
DIFFERS = "refused: .* the function computes something else in a job than here: "
UNMADE = "refused: .* it could not be checked: .*"
IS_JOB = "('TESS_TASK' in os.environ)"


def lacks(look, name, more=""):
    """The look shows in no answer that is repeated at home, so only the ledger can tell."""
    return f"{more}\ndef fn(events): return masked(events, bool({look}) * rare(events))", f"cannot see .*/{name}, which"


def gives(look, value, more=""):
    return f"{more}\ndef fn(events): return masked(events, {look})", f"^gave {float(value)}$"


CASES = {
    "a relative name": lacks("os.path.exists('sf.json')", "home/sf.json"),
    "one in a merged task": lacks("os.path.exists('sf.json')", "home/sf.json", "options = dict(files_per_job=1)"),
    "compiled code": lacks("ctypes.CDLL(None).access(b'sf/a.txt', 0) + 1", "sf/a.txt"),
    "another program": lacks("subprocess.call(['test', '-e', 'sf.json'])", "sf.json"),
    "another program's listing": lacks("'a.dat' in subprocess.getoutput('ls')", "home/a.dat"),
    "a shell's pattern": lacks("subprocess.getoutput('cat *.dat')[1:]", "b.dat", "options = dict(send='a.dat')"),
    "a search": lacks("subprocess.check_output(['find', '.', '-name', 'sf.*'])", "a.dat"),
    "stars that list nothing, or only what was sent": gives(
        "int(subprocess.getoutput('echo $((2 * 3))')) + int(subprocess.getoutput('cat sf/a.* | tr \\'*\\' 0'))",
        8,
        "options = dict(send='sf')",
    ),
    "the home folder": lacks("os.path.exists(os.path.expanduser('~/table'))", "tilde/table"),
    "a part of a pattern": lacks("glob.glob('*.dat')[1:]", "b.dat", "options = dict(send='a.dat')"),
    "a listing": lacks("'b.txt' in os.listdir('sf')", "sf/b.txt", "options = dict(send='sf/a.txt')"),
    "a name above a module": lacks(
        "beside.has()", "a.dat", "from deep.er import beside\noptions = dict(send=beside.__file__)"
    ),
    "a name that an import has missed too": lacks("twice.has()", "a.dat", "import twice"),
    "a file that decides a setting": lacks("math.cut > 20 and decided", "a.dat", "import decided, math"),
    "a module in the caller's folder": lacks(
        "sys.path.append(os.path.abspath('lib')) or importlib.util.find_spec('weights')",
        "lib(/weights.py)?",
        "import importlib.util",
    ),
    "a file that only an import reads": gives("table.GAIN", 1, "import table"),
    "names that nobody has": gives("1 + os.path.exists('none') + len(glob.glob('*.csv'))", 1),
    "what packages probe": gives("len([os.path.exists('matplotlib' + 'rc'[:len(events)])])", 1),
    "a file that comes later": (
        "fn = lambda events: 1 + os.path.exists('later')\nafter = lambda task: (task.wait(), open('later', 'w'))",
        r"^gave 5\b",
    ),
    "a sent file in the home folder": gives(
        "int(pathlib.Path('~/table').expanduser().read_text())", 2, "options = dict(send=os.path.expanduser('~/table'))"
    ),
    "a sent file's last name": gives("int(open('b.txt').read())", 3, "options = dict(send='sf/b.txt')"),
    "a variable": gives("int(os.environ.get('GAIN', 1))", 4, "options = dict(env={'GAIN': '4'})"),
    "a setting": (
        "setbufsize(16)\nfn = lambda events: np.getbufsize()",
        DIFFERS + "result is 8192 in the job, and 16",
    ),
    "a setting in a rare branch": (
        "setbufsize(16)\nfn = lambda events: np.getbufsize() if rare(events).any() else 0",
        "for entries 2000 to 2500 of part 2.root the function computes something else",
    ),
    "a setting that only rare events show": (
        "setbufsize(16)\ndef fn(events):\n    size = np.getbufsize()\n    return masked(events, size)",
        DIFFERS + r"in fn\(\), the numbers of size add up to 8192 in the job, and 16 here",
    ),
    "one that no short range shows": (
        "setbufsize(16)\nfn = lambda events: np.getbufsize() * int(len(events) > 100)\n"
        "options = dict(entries_per_step=None)",
        DIFFERS,
    ),
    "one that an import makes through another name": (
        "import config\nconfig.LIMIT = 5\nimport limited\n"
        "def fn(events):\n    limit = limited and csv.field_size_limit()\n    return masked(events, limit)",
        DIFFERS + ".* limit add up to 10 in the job, and 5 here",
    ),
    "one from a file whose name is computed": (
        "import computed\ndef fn(events):\n    limit = computed and csv.field_size_limit()\n"
        "    return masked(events, limit)",
        "import did not find .*/a.dat: put it in send=",
    ),
    "a change to what a cache holds": (
        "import cached\ncached.cuts()['pt'] = 50\ndef fn(events):\n    pt = cached.cuts()['pt']\n"
        "    return masked(events, pt)",
        DIFFERS + ".* pt add up to 10 in the job, and 50 here",
    ),
    "the order of a set": ("fn = lambda events: list(set('abcdefghijklmnop'))", DIFFERS),
    "setup": (
        "def setup(): np.setbufsize(16)\noptions = dict(setup=setup)\n"
        "fn = lambda events: masked(events, np.getbufsize())\nafter = lambda task: print(np.getbufsize())",
        "^16\ngave 16.0$",
    ),
    "what setup makes, a second time": (
        "def setup():\n    global LOCK\n    LOCK = threading.Lock()\nsetup()\n"
        "options = dict(setup=setup, files_per_job=2)\n"
        "def fn(events):\n    with LOCK: return len(events)",
        "^gave 3800$",
    ),
    "no check": (
        "setbufsize(16)\noptions = dict(check=False)\nfn = lambda e: masked(e, np.getbufsize())",
        "8192.0$",
    ),
    "values of the machine's": (
        "def fn(events):\n    began, cores = time.perf_counter(), int(os.environ.get('OMP_NUM_THREADS', 99))\n"
        "    for name in set('abcdefgh'): last = ord(name)\n    return len(events)",
        "^gave 3800$",
    ),
    "memory that nothing has written": (
        "setbufsize(16)\ndef fn(events):\n"
        "    np.full(3001, 1.0 * np.getbufsize())  # which is freed, and handed out again\n"
        "    buffer = np.empty(3001)\n    buffer[: len(events)] = 1\n"
        "    return int(buffer[: len(events)].sum())",
        "^gave 3800$",
    ),
    "a value that each process has for itself": (
        "def fn(events):\n    variables = len(str(os.environ | {'TMPDIR': ''}))\n    return len(events)",
        "^gave 3800$",
    ),
    "a time taken": (
        "def fn(events):\n    began = time.perf_counter()\n"
        "    return {'n': len(events), 's': time.perf_counter() - began}",
        r"^gave {'n': 3800, 's': \S+}$",
    ),
    "a variable that the session has": (
        "os.environ['YEAR'] = '2018'\nfn = lambda events: masked(events, rare(events) * int(os.getenv('YEAR', 0)))",
        "lacks the variable YEAR, which .* put it in env=",
    ),
    "the name of the host": (
        f"def fn(events):\n    host = 'node' if {IS_JOB} else 'desk'\n"
        "    return {'hosts': {host}, host: len(events)}",
        r"'node': 3800}$",
    ),
    "a setting in a text, beside the name of the host": (
        f"setbufsize(16)\nfn = lambda events: [str({IS_JOB}), str(np.getbufsize())]",
        DIFFERS,
    ),
    "a histogram's edges": (
        "fn = lambda events: dict(zip(('counts', 'edges'), np.histogram(events.number.to_numpy(), 4, (0, 4000))))",
        r"cannot join result\['edges'\], the edges of",
    ),
    "counts that rise, beside shorter ones": (
        "fn = lambda events: {'a': np.arange(3.0) * np.sum(events.number), 'b': np.full(2, len(events)),\n"
        "    'c': np.arange(5.0) * len(events)}",
        r"^gave {'a'",
    ),
    "the last digits": (f"fn = lambda events: len(events) * (1 + 1e-9 * {IS_JOB})", r"^gave 3800.00000\d*$"),
    "an event more": (f"fn = lambda events: len(events) + {IS_JOB}", DIFFERS),
    "an event more on another processor": (
        f"fn = lambda events: len(events) + {IS_JOB}\nimport tess.witness\ntess.witness.machine = str",
        "^gave 3805$",
    ),
    "half a yield on another processor, beside a large count": (
        f"fn = lambda events: {{'all': len(events), 'signal': len(events) / 99 / (1 + {IS_JOB})}}\n"
        "import tess.witness\ntess.witness.machine = str",
        DIFFERS + r"result\['signal'\]",
    ),
    "an event in the next bin on another processor": (
        f"fn = lambda events: np.bincount((events.number.to_numpy() % 1000 == 5) * (1 + {IS_JOB}), minlength=3)\n"
        "import tess.witness\ntess.witness.machine = str",
        r"^gave .* is unchecked: .* result\[1\] is 0 in the job",
    ),
    "a slight setting on another processor": (
        "setbufsize(8176)\nfn = lambda events: np.getbufsize()\nimport tess.witness\ntess.witness.machine = str",
        DIFFERS,
    ),
    "a generator with no seed": (f"fn = lambda events: np.random.default_rng().integers(1) + {IS_JOB}", DIFFERS),
    "a sound one with no seed": ("fn = lambda events: np.random.default_rng().random(3)", r"^gave \[.*\]$"),
    "numbers that no run repeats": (
        "fn = lambda events: np.frombuffer(os.urandom(8), np.uint8)",
        r"^gave \[.*\] the result of task \d+ is unchecked: result is another at each run",
    ),
    "a function that raises at home": (f"fn = lambda events: 1 / {IS_JOB}", UNMADE + "ZeroDivisionError.*check=False"),
    "a function that never ends at home": (
        f"fn = lambda events: time.sleep(0 if {IS_JOB} else 1e6) or 1",
        UNMADE + "had not ended",
    ),
    "keys whose hashes are those of texts": (
        "import dataclasses\n@dataclasses.dataclass(frozen=True)\nclass Region:\n    name: str\n"
        "fn = lambda events: {Region('signal'): len(events)}",
        r"^gave {Region\(name='signal'\): 3800}$",
    ),
    "a slow function": (
        "setbufsize(16)\nfn = lambda events: time.sleep(4.5) or np.getbufsize()\n"
        "options = dict(max_jobs=1, files_per_job=1)",
        DIFFERS,
    ),
    "a difference that a new process cannot follow up": (
        f"setbufsize(16)\ndef setup(): assert {IS_JOB} or sys.argv[0] == 'main.py' and os.getpid() == PID\n"
        "PID, options, fn = os.getpid(), dict(setup=setup), lambda events: np.getbufsize()",
        DIFFERS + ".*A new process that was to tell why failed.*AssertionError",
    ),
    "a function that reads its file itself": (
        "import uproot\ndeclared = lambda fn: fn\ndef fn(events, chunk):\n"
        "    return tess.Sum(len(uproot.open(chunk.url)['Events']['number'].array()[chunk.first : chunk.last]))",
        "^gave 3800$",
    ),
    "writes": (
        "def fn(events):\n    open('a.dat', 'w').write('7'), os.system('echo 1 > new')\n"
        "    return (int(open('a.dat').read()), os.remove('a.dat'), os.remove('new'))[0]\n"
        "after = lambda task: print(task.result(), open('a.dat').read(), os.path.exists('new'))",
        "^35 1 False\ngave 35$",
    ),
    "a file that is open at home": (
        "log = open('log', 'w')\nlog.write('once')\nimport logging\nlogging.basicConfig(stream=log)\n"
        "fn = lambda events: logging.warning('twice') or 1\n"
        "after = lambda task: (task.result(), log.close(), print(open('log').read()))",
        "^once\ngave 5$",
    ),
    "a sent file that is edited afterwards": (
        "options = dict(send='a.dat')\nfn = lambda events: int(open('a.dat').read())\n"
        "after = lambda task: pathlib.Path('a.dat').write_text('22')",
        "^gave 5$",
    ),
    "a setting, beside a sent file that is edited afterwards": (
        "setbufsize(16)\noptions = dict(send='a.dat')\nfn = lambda events: np.getbufsize()\n"
        "after = lambda task: pathlib.Path('a.dat').write_text('22')",
        DIFFERS,
    ),
    "a cut that is changed afterwards": (
        "CUT = 1\nfn = lambda events: CUT\nafter = lambda task: globals().update(CUT=2)",
        "^gave 5$",
    ),
    "all of the working folder": gives("len(os.listdir()) > 9", 1, "options = dict(send='.')"),
    "a reduce of the user's": ("fn, options = len, dict(reduce=lambda a, b: a + b, chunk_size=100)", "^gave 3800$"),
    "a helper in another Python": gives(
        "subprocess.call([sys.executable, 'deep/er/beside.py']) + 1", 1, "options = dict(send='deep/er')"
    ),
    "no tracer": ("fn, options = len, dict(env={'TESS_TRACE': '0'})", "^refused: a Python function must be traced"),
    "a histogram that is used again": (
        "H = np.zeros(4, int)\ndef fn(events):\n"
        "    H[:] = np.bincount(events.number.to_numpy() // 100 % 4, minlength=4)\n"
        "    return H\noptions = dict(chunk_size=100)",
        r"^gave \[1000 1000  900  900\]$",
    ),
    "an array for each event": (
        "fn = lambda events: {'x': events.number.to_numpy()[::2]}",
        r"cannot join result\['x'\], an array whose shape or labels differ",
    ),
    "as many bins as events": (
        "fn = lambda events: np.histogram(events.number.to_numpy(), 100, (0, 100))[0]\n"
        "options = dict(entries_per_step=100)",
        r"^gave \[1 1 1 ",
    ),
    "an error's hint": (
        "def fn(events): return open('sf.json')",
        r"(?s)\A(?!.*fsspec).*The job looked for \S+/sf.json, and cannot see it",
    ),
    **{
        f"a pool that is started by {method}": (
            "def twice(n): return 2 * n\n"
            f"def fn(events):\n"
            f"    with multiprocessing.get_context('{method}').Pool(1) as pool: return pool.apply(twice, [1])\n"
            "options = dict(entries_per_step=2500)",
            "^gave 6$",
        )
        for method in ("fork", "spawn")
    },
}
CASES |= {
    "the order of a set that only a rare event shows": (
        "from zlib import crc32\n"
        "fn = lambda events: float(np.where(rare(events), crc32(''.join(set('abcdefgh')).encode()), 0).sum())\n"
        "after = lambda task: print('alike' if crc32(''.join(set('abcdefgh')).encode()) == task.result() else 'gave')",
        "refused|^alike",
    ),
    "a setting that no variable holds": (
        "setbufsize(16)\nfn = lambda events: float(np.where(rare(events), np.getbufsize(), 0).sum())",
        "refused|^gave 16.0$",
    ),
}
CASES["a plain setting that only a rare event shows, in a sum of all"] = (
    "np.setbufsize(16)\nfn = lambda events: float(np.where(rare(events), np.getbufsize(), 1).sum())",
    "^gave 3815.0$",
)
READS = "def fn(events): return masked(events, len(subprocess.getoutput('sh tables.sh')) * rare(events))\n"
CASES |= {
    "a script's pattern": (READS + "options = dict(send=['tables.sh', 'a.dat'])", "cannot see .*/b.dat"),
    "a script's pattern in a folder that was sent whole": (READS + "options = dict(send='.')", "^gave 2.0$"),
    "a listing of the working folder that no command shows": lacks(
        "'a.dat' in subprocess.getoutput('eval ls')", "a.dat"
    ),
    "a listing by compiled code, after an import's": lacks(
        "importlib.util.find_spec('no_such') or "
        "ctypes.CDLL(None).glob(b'*.dat', 0, None, ctypes.create_string_buffer(256)) + 1",
        r"\S+",
        "import importlib.util\noptions = dict(send='a.dat')",
    ),
}
STILL_OPEN = {
    "a setting that only a rare event shows, in a sum of all": (
        "setbufsize(16)\nfn = lambda events: float(np.where(rare(events), np.getbufsize(), 1).sum())",
        "refused|^gave 3815.0$",
    ),
}
CASES |= STILL_OPEN
if find_spec("ROOT"):
    CASES["ROOT's histograms, and its threads at home"] = (
        """import ROOT
def setup(): ROOT.gInterpreter.Declare("bool odd(long n) { return n % 2; }")
def fn(events):
    frame = ROOT.RDF.FromNumpy({"n": np.ascontiguousarray(events.number.to_numpy())})
    return frame.Filter("odd(n)").Histo1D(("h", "", 4, 0, 4000), "n").GetValue().Clone()
ROOT.EnableImplicitMT(2), ROOT.RDataFrame(1000).Count().GetValue(), ROOT.gStyle.SetHistLineColor(3)
options = dict(setup=setup, memory="1GB", entries_per_step=2500)
after = lambda task: print(task.result().GetEntries())""",
        r"^1900.0\ngave Name: h Title:  NbinsX: 4$",
    )


def session(folder, script, env=os.environ):
    for name, text in FILES.items():
        (folder / "home" / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / "home" / name).write_text(text)
    tail = TAIL.replace("\n", "\n    ")
    (folder / "home/main.py").write_text(f"{HEAD}{script}\nif __name__ == '__main__':{tail}")
    env = env | {"HOME": str(folder / "tilde"), "PYTHONHASHSEED": "1"}
    done = subprocess.run([sys.executable, "main.py"], cwd=folder / "home", env=env, capture_output=True, text=True)
    return done.stdout.strip() or done.stderr


@pytest.fixture(scope="module")
def sessions(request, grid, tmp_path_factory):
    wanted = [item.callspec.params["name"] for item in request.session.items if "sessions" in item.fixturenames]
    env = dict(os.environ)  # which no thread may read, since pytest removes a variable after each test
    with ThreadPoolExecutor(4) as pool:
        yield {name: pool.submit(session, tmp_path_factory.mktemp("case"), CASES[name][0], env) for name in wanted}


@pytest.mark.parametrize("name", CASES)
def test_a_session(request, sessions, name):
    if name in STILL_OPEN:
        assert sessions[name].result().startswith(("gave", "refused"))
        request.applymarker(pytest.mark.xfail(reason="2062: no range that is repeated shows it", strict=True))
    assert re.search(CASES[name][1], printed := sessions[name].result()), printed


@pytest.mark.usefixtures("grid")
def test_another_session_still_checks_files_if_the_map_has_no_verdict(tmp_path):
    script = (
        "import os, tess\nprint(tess.map(lambda e: tess.Sum(len(e) + os.path.exists('a')), 'tree', check=False).id)"
    )
    task = tess.MapTask(int(subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path)))
    assert task.result() == 3800
    (tmp_path / "a").touch()
    with pytest.raises(tess.TaskFailed, match=f"cannot see {tmp_path}/a"):
        task.result()
    assert task.result(check=False) == 3800


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize("files_per_job", [1, 4])  # so with a merge on the grid, and without
def test_another_session_is_refused_a_checked_map_that_lacked_a_file(tmp_path, files_per_job):
    script = f"""import os, tess
print(tess.map(lambda e: tess.Sum(len(e) + os.path.exists('a')), 'tree', files_per_job={files_per_job}).id)"""

    def take_up():
        return tess.MapTask(int(subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path)))

    assert take_up().result() == 3800
    (tmp_path / "a").touch()
    task = take_up()
    with pytest.raises(tess.TaskFailed, match=f"cannot see {tmp_path}/a"):
        task.result()
    assert task.result(check=False) == 3800


@pytest.mark.usefixtures("grid")
def test_another_session_with_the_same_key_checks_files_that_have_come_since(tmp_path):
    script = f"""import os, tess
print(tess.map(lambda e: tess.Sum(len(e) + os.path.exists('a')), 'tree', key={tmp_path.name!r}).result())"""

    def session():
        return subprocess.run([sys.executable, "-c", script], cwd=tmp_path, capture_output=True, text=True)

    assert session().stdout == "3800\n"
    (tmp_path / "a").touch()
    second = session()
    assert not second.stdout and re.search(f"TaskFailed: .* cannot see {tmp_path}/a", second.stderr)


@pytest.mark.usefixtures("grid")
def test_a_retry_does_not_take_a_module_that_it_would_not_run(tmp_path):
    (tmp_path / "ana.py").write_text("import tess\nfn = lambda e: tess.Sum(len(e) * int(open('gain.txt').read()))")
    script = "import ana, tess\nprint(tess.map(ana.fn, 'tree', send='ana.py').id)"
    task = tess.MapTask(int(subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path)))
    with pytest.raises(tess.TaskFailed, match=r"gain\.txt"):
        task.wait()
    (tmp_path / "gain.txt").write_text("2")
    (tmp_path / "ana.py").write_text("def fn(events): return 0")
    retry = ["tess", "retry", str(task.id), "--send=gain.txt"]
    refused = subprocess.run([*retry, "--send=ana.py"], cwd=tmp_path, capture_output=True, text=True)
    assert "call tess.map again" in refused.stderr
    subprocess.run(retry, cwd=tmp_path, check=True)
    assert task.result(check=False) == 7600


def test_a_fork_that_waits_for_a_lost_thread_is_ended():
    script = """
import os, threading
from tess import forks
lock, held = threading.Lock(), threading.Event()
threading.Thread(target=lambda: (lock.acquire(), held.set(), threading.Event().wait()), daemon=True).start()
held.wait()
reading, writing = os.pipe()
waiting = forks.leave(lambda seconds: forks.run(lock.acquire, seconds))
os.close(writing)
print(os.read(reading, 1))  # so no fork holds the pipe
try: forks.ask(waiting, (0.1,), 300)
except forks.Failed as error: print(error)
"""
    assert subprocess.check_output([sys.executable, "-c", script], text=True).startswith("b''\nhad not ended after")


def test_a_waiting_fork_ends_with_its_caller():
    script = "import os\nfrom tess import forks\nprint(forks.ask(forks.leave(lambda _: os.getpid()), (0,), 300))"
    status = f"/proc/{int(subprocess.check_output([sys.executable, '-c', script]))}/status"
    with pytest.raises((FileNotFoundError, ProcessLookupError, StopIteration)):
        while True:
            with open(status) as lines:
                next(line for line in lines if line.startswith("VmSize"))  # which a zombie lacks
            time.sleep(0.01)


def test_a_fork_leaves_the_callers_place_in_a_file_and_its_mapped_files(tmp_path):
    (tmp_path / "a").write_bytes(b"12")
    mapped = np.memmap(tmp_path / "a", mode="r+")
    with open(tmp_path / "a", "rb", buffering=0) as file:
        assert forks.run(lambda: file.read(1), 300) == file.read(1) == b"1"
    with pytest.raises(forks.Failed, match="ended the fork"):
        forks.run(lambda: (__import__("faulthandler").disable(), forks.shield(), mapped.fill(0)), 300)
    assert (tmp_path / "a").read_bytes() == b"12"


class Tally:
    def __init__(self, **counts):
        self.counts = counts


@pytest.mark.parametrize(
    ("theirs", "ours", "said"),
    [
        ({"a": 1, "b": [0.1 + 0.2]}, {"b": [0.3], "a": 1}, None),
        (np.array([np.nan, np.inf, 1e-20, 5]), np.array([np.nan, np.inf, 0, 5]), None),
        ({"b", "a", 0.1 + 0.2}, {"a", 0.3, "b"}, None),
        (10**30, 10**30 + 1, "result is 1"),
        (np.array([[1, 10**9]]), np.array([[1, 10**9 + 1]]), "result[0, 1] is 1000000000 in the job"),
        (1e-12, 2e-12, "result is 1e-12"),
        (Tally(a=1), Tally(a=2), "['counts']['a'] is 1 in the job, and 2 here"),
        ({"a": 1}, {"a": 1, "b": 1}, "result['b'] is nothing in the job"),
        ([1, 2], [1], "is an array of shape (2,) in the job"),
    ],
)
def test_answers_are_compared_with_room_for_rounding(theirs, ours, said):
    found = min(comparing.differing(comparing.flatten(theirs), comparing.flatten(ours)).values(), default=None)
    assert found is None if said is None else said in found


def test_a_result_of_release_0_6_opens_with_what_its_jobs_lacked(tmp_path):
    lacked = [[f"{tmp_path}/a[1]", 0, -1], [f"{tmp_path}/*.b", -1, 0], [f"{tmp_path}/c", 0, 0], ["*", -3, 0]]
    for name in ("a[1]", "x.b", "c/d"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).touch()
    for trailer, unseen in ((b"", []), (pickle.dumps(json.dumps(lacked)), ["x.b", "a[1]", "c/d"])):
        reader = results.Reader(pickle.dumps([7]) + trailer, {})
        assert reader.load() == [7]
        assert list(ledger.unseen(reader.evidence().lacks)) == [f"{tmp_path}/{name}" for name in unseen]
