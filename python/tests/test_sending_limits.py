"""Functions that ought to give in a job what they give at home."""

import subprocess
import sys

import pytest
from test_sending import SEND, UNKEYED, python, with_files

import tess

HERE = "import os\nHERE = os.path.dirname(os.path.abspath(__file__))\n"
YEAR = """\
import functools
class Year:
    @functools.cache
    def __new__(cls, year): return super().__new__(cls)
    def __init__(self, year): self.year = year
    def __getnewargs__(self): return (self.year,)
LUMI = {Year(2017): 2, Year(2018): 3}
def fn(): return LUMI.get(Year(2018), 1)
"""


def both(folder, module, script="from mine import fn", send=SEND):
    """Return what fn prints at home, and in a job that was sent every file."""
    files = {"mine.py": module, "config.py": "PT = 10\n", "gain.txt": "7"}
    return with_files(folder, script, files, files, send=send)


def test_a_cached_constructor_knows_the_objects_that_were_sent(tmp_path):
    assert both(tmp_path, YEAR) == ("3\n", "3\n")


def test_a_sent_files_path_may_be_a_key(tmp_path):
    module = HERE + "TABLES = {HERE + '/gain.txt': 7}\ndef fn(): return sum(TABLES.values())\n"
    assert both(tmp_path, module) == ("7\n", "7\n")


def test_a_sent_files_path_may_be_a_key_beside_compiled_code(tmp_path):
    module = HERE + "import ctypes\nP = HERE + '/gain.txt'\nT = {P: -7}\ndef fn(): return ctypes.CDLL(None).abs(T[P])\n"
    assert both(tmp_path, module) == ("7\n", "7\n")


def test_a_sent_files_path_may_be_copied(tmp_path):
    module = HERE + "import copy\nCFG = {'dir': HERE, 'pt': 7}\ndef fn(): return copy.deepcopy(CFG)['pt']\n"
    assert both(tmp_path, module) == ("7\n", "7\n")


def test_a_setting_that_an_import_assigns_to_a_package_is_noticed(tmp_path):
    module = "import config, math\nmath.ptcut = config.PT\ndef fn(): return math.ptcut\n"
    expected, got = both(tmp_path, module, "import config\nconfig.PT = 50\nfrom mine import fn")
    assert got == expected or "RuntimeError" in got


def test_a_constructor_that_declares_nothing_may_get_a_changed_setting(tmp_path):
    module = """\
import config
class Unused:
    def __init__(self): Declare('')
class Cut:
    def __init__(self, pt):
        super().__init__()
        self.pt = pt
LOOSE = Cut(config.PT)
def fn(): return LOOSE.pt
"""
    assert both(tmp_path, module, "import config\nconfig.PT = 50\nfrom mine import fn") == ("50\n", "50\n")


def test_an_object_has_what_new_sets_and_its_state_omits(tmp_path):
    module = """\
class Table:
    def __new__(cls):
        made = super().__new__(cls)
        made.cache = {}
        return made
    def __getstate__(self): return {'pt': 7}
TABLE = Table()
def fn(): return TABLE.cache
"""
    assert both(tmp_path, module) == ("{}\n", "{}\n")


@pytest.mark.usefixtures("grid")
def test_objects_that_their_class_keeps_stay_apart_in_a_result():
    class Shift:
        def __new__(cls, name="nominal"):
            return cls.kept.setdefault(name, super().__new__(cls))

        def __init__(self, name="nominal"):
            self.name = name

    Shift.kept = {}
    result = tess.map(lambda _: tess.Concat([Shift("up"), Shift("down")]), dataset="wide", columns=["x0"]).result()
    assert {shift.name for shift in result} == {"up", "down"}


DATA = {"sf/a.txt": "2", "sf/b.txt": "3", "sf/more/c.txt": "5"}
HOLDS = "import glob, numpy, os, pathlib, shutil, subprocess\nSF = os.path.abspath('sf')\n"


@pytest.mark.parametrize(
    "use",
    [
        "sorted((p, open(p).read()) for p in glob.glob(SF + '/**/*.txt', recursive=True))",
        "sorted((p, p.read_text()) for p in pathlib.Path(SF).rglob('*.txt'))",
        "sorted((p, sorted(names)) for p, _, names in os.walk(SF))",
        "[os.path.isfile(SF + '/' + name) for name in ('a.txt', 'none.txt', 'more', 'none/a.txt')]",
        "numpy.loadtxt(SF + '/a.txt'), open(shutil.copy(SF + '/b.txt', 'copy')).read()",
    ],
)
def test_the_callers_folder_reads_as_at_home(tmp_path, use):
    expected, got = with_files(tmp_path, f"{HOLDS}def fn(): return {use}", DATA, DATA, send=UNKEYED)
    assert got == expected


@pytest.mark.usefixtures("grid")
def test_a_job_has_the_sent_files_and_the_order_of_sets(tmp_path):
    for name, text in {**DATA, "other/a.txt": "9"}.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    script = f"""{HOLDS}import tess, warnings
NAMES = set("abcdefghijklmnop")
def fn(_):
    warnings.warn("it looks for its source")
    return {{(*NAMES, *sorted(open(p).read() for p in glob.glob(SF + "/*.txt")))}}
print(tess.map(fn, "tree", reduce=set.union, send="sf", files_per_job=2).result() == fn(0))
try:
    tess.map(lambda _: open(SF + "/a.txt").read(), "tree", send="other/a.txt").result()
except tess.TaskFailed as failure:
    print("cannot see" in failure.traceback)
"""
    (tmp_path / "main.py").write_text(script)
    assert subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path, text=True) == "True\nTrue\n"


def test_a_set_has_the_callers_order(tmp_path):
    script = (
        "A = set('abcdefgh')\ndef fn():\n    A.discard('c')\n    return A, list(A), [x for x in {'i', 'j', 'k', 'l'}]"
    )
    expected, got = with_files(tmp_path, script, {"a": ""}, ["a"], send=UNKEYED)
    assert got == expected


def test_a_helper_notes_what_its_own_process_has_declared(tmp_path):
    module = """\
import builtins
DONE = set()
def Declare(code): setattr(builtins, code, 1)
def once(code):
    if code not in DONE:
        DONE.add(code)
        Declare(code)
once('early')
def fn(): once('late'); return builtins.early, builtins.late
"""
    assert both(tmp_path, module, "from mine import fn\nfn()") == ("(1, 1)\n",) * 2


@pytest.mark.parametrize("made", ["random.Random(SEED)", "np.random.default_rng(SEED)"])
def test_a_generator_with_a_long_seed_keeps_its_state(tmp_path, made):
    module = f"import random, numpy as np\nSEED = 2**127 + 1\nRNG = {made}\ndef fn(): return RNG.random()"
    expected, got = both(tmp_path, module)
    assert got == expected


@pytest.mark.parametrize(
    "statement", ["np.mine = lambda: config.PT", "np.mine = cut", "np.fill_diagonal(np.eye(2), config.PT)"]
)
def test_an_import_may_give_a_package_code_that_reads_a_changed_setting(tmp_path, statement):
    module = "import config, numpy as np\ndef cut(): return config.PT\nnp.mine = cut\n"
    module += f"{statement}\ndef fn(): return np.mine()"
    assert both(tmp_path, module, "import config\nconfig.PT = 50\nfrom mine import fn") == ("50\n", "50\n")


def test_a_result_is_what_was_returned_or_is_refused(tmp_path):
    script = """
from tess import results
class Shift:
    kept = {}
    def __new__(cls, name="nominal"): return cls.kept.setdefault(name, super().__new__(cls))
class Twice(int):
    def __new__(cls, n=0): return super().__new__(cls, 2 * n)
import pickle
got = pickle.loads(results.dumps([Twice(2), Shift()]))
try: results.dumps({Shift("up"): 1})
except pickle.PicklingError as error: print(got == [4, Shift()], "has a Shift as a key" in str(error))
"""
    assert python(tmp_path, script) == "True True\n"


def test_a_setting_that_reaches_a_package_through_an_object_is_carried(tmp_path):
    module = "import config, decimal\nC = decimal.getcontext()\nC.prec = config.PT\n"
    script = "import config, decimal\nconfig.PT = 5\nimport mine\nfn = lambda: mine and decimal.Decimal(1) / 3"
    assert both(tmp_path, module, script) == ("0.33333\n",) * 2


def test_a_long_seed_that_is_computed_is_not_taken_for_none(tmp_path):
    module = "import numpy as np\nRNG = np.random.default_rng(int('9' * 38))\ndef fn(): return RNG.random()"
    expected, got = both(tmp_path, module)
    assert got == expected


@pytest.mark.xfail(reason="1242: what any other hook reads may be a password, and is not sent", strict=True)
def test_a_hook_that_computes_has_its_setting_though_no_code_names_it(tmp_path):
    module = "import codecs, os\nMARK = 2 * os.sep\ncodecs.register_error('mine', lambda error: (MARK, error.end))\n"
    assert both(tmp_path, module + "def fn(): return chr(956).encode('ascii', 'mine')") == ("b'//'\n",) * 2


def test_a_filter_has_a_computed_setting_though_no_code_names_it(tmp_path):
    module = """\
import logging, os
LEVEL = len(os.sep) * 20 + 20
logging.getLogger("q").addFilter(lambda record: record.levelno >= LEVEL)
def fn(): return logging.getLogger("q").warning("x")
"""
    assert both(tmp_path, module) == ("None\n",) * 2
