"""What guards a function must not spoil a sound one, nor upload what the user did not send."""

import subprocess
import sys

import pytest
from test_sending import SEND, UNKEYED, with_files
from test_sending_limits import DATA, HOLDS, both

CHAIN = """\
import functools, glob, os
@functools.cache
def tables(): return sorted(glob.glob(os.path.abspath("sf") + "/*.root"))
def fn(_):
    import ROOT
    chain = ROOT.TChain("Events")
    for path in tables(): chain.Add(path)
    return {chain.GetEntries()}
"""


@pytest.mark.usefixtures("grid")
def test_a_path_that_a_module_has_kept_gives_a_full_chain(tmp_path, archive):
    (tmp_path / "sf").mkdir()
    (tmp_path / "sf/a.root").write_bytes((archive / "broken/a.root").read_bytes())
    (tmp_path / "mine.py").write_text(
        CHAIN + "KEPT, find = {}, tables\ndef tables(): return KEPT.setdefault(0, find())"
    )
    script = "import tess, mine\nprint(mine.fn(0), tess.map(mine.fn, 'tree', reduce=set.union, send='sf').result())"
    assert subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, text=True) == "{100} {100}\n"


@pytest.mark.parametrize("statement", ["np.seterr(all='ignore')", "Declare('')"])
def test_a_function_that_sets_something_has_the_callers_changes(tmp_path, statement):
    module = f"""\
import numpy as np
SEEN, Declare = set(), len
def fn(run=5):
    {statement}
    if run in SEEN:
        return 0
    SEEN.add(run)
    return 1
"""
    assert both(tmp_path, module, "import mine\nmine.SEEN.add(5)\nfn = mine.fn") == ("0\n", "0\n")


@pytest.mark.parametrize("seed", ["7", "'text'", "2**127"])
@pytest.mark.parametrize("draws", [0, 1, 5000])
def test_a_generator_whose_seed_is_an_option_keeps_its_state(tmp_path, seed, draws):
    module = f"import random\nRNG = random.Random(dict(seed={seed})['seed'])\n"
    module += f"for _ in range({draws}): RNG.random()\ndef fn(): return RNG.random()"
    expected, got = both(tmp_path, module)
    assert got == expected


READS = "import functools, json, logging, os, numpy as np\ndef read(): return json.load(open('private/login.json'))\n"
PRIVATE = {
    "a folder's names": "OUT = os.path.abspath('private')\ndef fn(): return len(OUT) > 0",
    "a cache's entries": "@functools.cache\ndef load(name): return read() if name == 'login' else [1]\n"
    "load('login')\ndef fn(): return load('table')",
    "what a handler reads": "LOGIN = read()\nclass Chat(logging.Handler):\n    def emit(self, record): len(LOGIN)\n"
    "logging.getLogger('alarms').addHandler(Chat())\ndef fn(): return logging.getLogger('q').name",
    "the rest of a setting's global": "CFG = {'all': 'ignore', 'word': os.environ.get('WORD')}\n"
    "np.seterr(all=CFG['all'])\ndef fn(): return np.geterr()",
    "a variable": "np.word = os.environ.get('WORD')\ndef fn(): return np.sum([1])",
}


@pytest.mark.parametrize("name", PRIVATE)
def test_what_no_sent_code_reads_is_not_uploaded(tmp_path, monkeypatch, name):
    monkeypatch.setenv("WORD", "hunter2")
    files = {"mine.py": READS + PRIVATE[name], "private/login.json": '["hunter2"]', "private/hunter2": "", "a": ""}
    expected, got = with_files(tmp_path, "from mine import fn", files, ["a"], send=UNKEYED)
    assert b"hunter2" not in (tmp_path / "job/sent").read_bytes()
    assert got == expected


@pytest.mark.parametrize(("value", "printed"), [("10", "10\n"), ("50", "os.environ.CUT goes into")])
def test_a_variable_that_decides_a_packages_setting_must_be_given(tmp_path, value, printed):
    module = "import math, os\nos.environ.setdefault('CUT', '10')\nmath.cut = os.environ['CUT']\n"
    script = f"import os\nos.environ['CUT'] = '{value}'\nfrom mine import fn"
    assert printed in both(tmp_path, module + "def fn(): return math.cut", script)[1]


@pytest.mark.parametrize(
    "made",
    [
        "{{name: {} for name in set('abcdefgh')}}",
        "argparse.Namespace(pt={}, folder=os.path.dirname(os.path.abspath(__file__)))",
        "np.array([{}, 2.5])",
        "Cuts({})",
    ],
)
@pytest.mark.parametrize(("pt", "printed"), [(10, "done\n"), (50, "mine.CFG goes into C++")])
def test_a_setting_that_stays_at_home_is_still_compared(tmp_path, made, pt, printed):
    module = "import argparse, builtins, os, numpy as np\nPT, Declare = getattr(builtins, 'pt', 10), str\n"
    module += "class Cuts:\n    def __init__(self, pt): self.pt, self.me = pt, self\n"
    module += f"CFG = {made.format('PT')}\nDeclare(CFG)\ndef fn(): return 'done'"
    assert printed in both(tmp_path, module, f"import builtins\nbuiltins.pt = {pt}\nfrom mine import fn")[1]


@pytest.mark.parametrize(
    "module",
    [
        "def load(pt):\n    np.seterr(all='ignore')\n    return [pt]\nCUTS = load(config.PT)\n"
        "def fn(): return np.sum(config.PT)",
        "def show(pt=config.PT):\n    np.seterr(all='ignore')\n    len([pt])\nshow()\ndef fn(): return np.sum(1)",
        "np.set_printoptions(precision=config.PT)\ndef fn(): return int(np.sum(1))",
        "import ROOT\nROOT.gPad.SetWidth(config.PT)\ndef fn(): return config.PT",
    ],
)
def test_a_change_that_reaches_no_setting_in_use_is_accepted(tmp_path, module):
    files = {
        "mine.py": "import config, numpy as np\n" + module,
        "config.py": "PT = 10",
        "ROOT.py": "class gPad: SetWidth = abs",
    }
    expected, got = with_files(tmp_path, "import config\nconfig.PT = 50\nfrom mine import fn", files, files)
    assert got == expected


@pytest.mark.parametrize("send", [SEND, UNKEYED], ids=["key", "no key"])
@pytest.mark.parametrize(
    "use",
    [
        "os.path.exists(SF + '/none.txt'), glob.glob(SF + '/none/*')",
        "sorted(os.listdir(SF))",
        "open(shutil.copy2(SF + '/a.txt', 'copy')).read(), sorted(os.listdir(shutil.copytree(SF, 'tree')))",
        "os.path.isdir(SF) or os.makedirs(SF), pathlib.Path(SF, 'new').write_text('1'), open(SF + '/new').read()",
        "os.makedirs(SF, exist_ok=True), open(SF + '/a.txt', 'a').write('1'), open(SF + '/a.txt').read()",
    ],
    ids=["missing", "listed", "copied", "written", "appended"],
)
def test_a_sent_folder_can_be_used_as_at_home(tmp_path, use, send):
    expected, got = with_files(tmp_path, f"{HOLDS}def fn(): return {use}", DATA, DATA, send=send)
    assert got == expected


def test_a_file_that_the_function_makes_may_be_left_from_a_run_at_home(tmp_path):
    script = f"""{HOLDS}OUT = os.path.abspath('out/table')
def fn():
    if not os.path.exists(OUT):
        os.makedirs(os.path.dirname(OUT), exist_ok=True)
        pathlib.Path(OUT).write_text('7')
    return open(OUT).read()
fn()"""
    assert with_files(tmp_path, script, DATA, DATA, send=UNKEYED) == ("7\n", "7\n")


def test_a_sent_set_is_found_by_its_type(tmp_path):
    script = "A = set('abcdefghijklmnop')\nfn = lambda: ({set: 'a set'}.get(type(A)), type(A) == set, list(A))"
    expected, got = with_files(tmp_path, script, {"a": ""}, ["a"], send=UNKEYED)
    assert got == expected


def test_objects_of_a_cached_constructor_that_a_job_cannot_know_are_refused(tmp_path):
    module = (
        "import functools\nclass Year:\n    @functools.cache\n    def __new__(cls, n): return object.__new__(cls)\n"
    )
    module += "LUMI = {Year(2018): 3}\ndef fn(): return LUMI.get(Year(2018), 1)"
    assert "give it __getnewargs__" in both(tmp_path, module)[1]
