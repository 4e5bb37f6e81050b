"""A function gives in a process that lacks the user's files what it gives at home."""

import os
import shutil
import subprocess
import sys

import pytest

FILES = {
    "cuts.py": """\
import dataclasses, enum, functools, logging, pathlib, threading
SCALE, TABLE, LOCK, LOG = 1, {"year": 1}, threading.Lock(), logging.getLogger(__name__)
STREAM = (n for n in range(3))
class Kind(enum.Enum):
    DATA = OBSERVED = 1
@dataclasses.dataclass
class Cut:
    pt = 20
    eta: float = 2.5
    def scaled(self): return SCALE * self.pt
class Tight(Cut):
    def scaled(self): return 2 * super().scaled()
def scaled(x=5):
    with LOCK:
        return SCALE * TABLE["year"] * x
@functools.lru_cache
def cached(x): return SCALE * x
def late():
    from folder import inner
    return inner.twice(SCALE)
def counter():
    n = 0
    def add():
        nonlocal n
        n += 1
    return add, lambda: n
add, count = counter()
""",
    "folder/inner.py": "def twice(x): return 2 * x\n",
    "pkg/__init__.py": "from . import fill\nFACTOR = 3\n",
    "pkg/fill.py": "import pkg\ndef count(): return pkg.FACTOR\n",
    "calibration.py": "GAIN = int(open('gain.txt').read())\ndef apply(x): return GAIN * x\n",
    "gain.txt": "7",
    "effect.py": "import decimal\ndecimal.getcontext().prec = 3\ndef third(): return str(decimal.Decimal(1) / 3)\n",
    "plots.py": "import only_at_home\nfrom only_at_home import draw\ndef bins(): return 10\n"
    "import time\nSTYLE, STARTED = only_at_home.Style(), time.time()\nclass Mine(only_at_home.Style): pass\n",
    "site-packages/only_at_home.py": "def draw(): pass\nclass Style: pass\n",
    "selection.py": "import awkward as ak\n@ak.mixin_class(ak.behavior)\nclass Event:\n    CUT = 1\n"
    "    def good(self): return (self.x > self.CUT).tolist()\n",
    "registered.py": "import copyreg\nclass Cut:\n    PT = 1\ncopyreg.held = Cut\n",
    "toys.py": "import random\nrandom.seed(1)\ndef draw(): return random.random()\n",
    "hooks.py": "import warnings\nMARK = '>'\nwarnings.formatwarning = lambda *_: MARK\n"
    "def shown(): return warnings.formatwarning()\n",
    "quiet.py": """\
import logging, os, re, warnings
from os.path import basename
NOISE, DIGITS, WIDTHS, HOME = ("skip", "debug"), re.compile("[0-9]"), {"text": -2}, os.getcwd()
def _short(text: str, end="!"): return DIGITS.sub("", basename(text))[WIDTHS["text"]:] + end
class Quiet(logging.Filter):
    def filter(self, record): return not record.msg.startswith(NOISE)
logging.getLogger("q").addFilter(Quiet())
warnings.formatwarning = lambda text: _short(text) if text else text.startswith(HOME)
def passes(text): return bool(logging.getLogger("q").filter(logging.makeLogRecord({"msg": text})))
def fn(): return passes("skip it"), passes("debug"), warnings.formatwarning("a/bcd1")
def at_home(): return warnings.formatwarning("")
""",
    "family.py": """\
import dataclasses, inspect, sys, typing
NAMED, MADE, COUNT = {}, [], 0
class Cut:
    def __init_subclass__(cls, label): NAMED[label + cls.SUFFIX] = cls
class Hard(Cut, label="hard"):
    SUFFIX, PT = "!", 50
def make(pt):
    class Made(Cut, label=str(pt)):
        SUFFIX, PT = "?", pt
make(1), make(2)
class Listing(type):
    ALL = []
    def __init__(cls, *given): Listing.ALL.append(cls.NAME)
class Listed(metaclass=Listing):
    NAME = "base"
class Sample:
    def __new__(cls):
        global COUNT
        COUNT += 1
        MADE.append(super().__new__(cls))
        return MADE[-1]
FIRST, SECOND, STREAM = Sample(), Sample(), (n for n in range(3))
@dataclasses.dataclass(slots=True)
class Point:
    x: int = 1
class Pair(typing.NamedTuple):
    a: int
def cuts(): return [(cut.__name__, cut.PT) for cut in Cut.__subclasses__()]
def cut_a(bins=range(3)): return len(bins)
def members():
    return [f() for name, f in inspect.getmembers(sys.modules[__name__], inspect.isfunction) if "cut_" in name]
""",
    "optional.py": """\
import os
class Base:
    PT = 50
class Cut(Base):
    PT = 50 if os.path.exists("gain.txt") else 10
if not os.path.exists("gain.txt"):
    class Fallback(Base): pass
""",
    "reader.py": "import __main__\ndef pt(name='PT'): return getattr(__main__, name, 10)\n",
    "year.py": "import os\nos.environ.setdefault('YEAR', '2016')\ndef year(): return os.environ['YEAR']\n",
    "wanders.py": "import os\nos.chdir('/')\ndef one(): return 1\n",
    "native.py": "import ctypes\nLIB = ctypes.CDLL('libm.so.6')\nroot = LIB.sqrt\n"
    "root.argtypes, root.restype = [ctypes.c_double], ctypes.c_double\n",
    "cpp.py": """\
import configparser, os, builtins
def Declare(code): builtins.declared = code
settings = configparser.ConfigParser()
settings.read("cpp.ini")
PT, ETA = settings.getint("cuts", "pt", fallback=10), 2
PHI = 3
TOKEN = os.urandom(8).hex()
def prepare():
    code = f"{PT} {PHI} {os.environ.get('ERA', 'A')}"
    builtins.session = TOKEN
    Declare(code)
if ETA:
    len(TOKEN)
    prepare()
def fn(): return builtins.declared
""",
    "tables.py": """\
import os, pathlib
HERE = os.path.dirname(__file__)
TABLE, BY_NAME = pathlib.Path(__file__).parent / "gain.txt", {"pattern": HERE + "/{}.txt"}
def fn(): return TABLE.exists(), open(HERE + "/gain.txt").read(), open(BY_NAME["pattern"].format("gain")).read()
""",
    "kept.py": """\
class Year:
    made = {}
    def __new__(cls, year=2018): return cls.made.setdefault(year, super().__new__(cls))
    def __init__(self, year=2018): self.year = year
class Config(dict):
    def __new__(cls, name): return ONLY.setdefault(name, super().__new__(cls))
    def __init__(self, name): self.update(base=10, veto=50)
    def __getnewargs__(self): return ('cuts',)
class Twice(int):
    def __new__(cls, n): return super().__new__(cls, 2 * n)
ONLY = {}
OLD, NEW, CUTS, FOUR = Year(2016), Year(2017), Config("cuts"), Twice(2)
""",
    "bases.py": "class A: pt = 10\nclass B(A): pass\nclass C: pt = 50\nclass D(B, C): pt = 50\n",
    "binned.py": "import enum, numpy as np\nclass Var(enum.Enum):\n    PT = 'pt', np.arange(3)\n"
    "    ETA = 'eta', np.arange(4)\n",
    "pointers.py": """\
import ctypes as c, numpy as np
LIB = c.CDLL("libm.so.6")
LIB.frexp.argtypes, LIB.modf.argtypes = [c.c_double, c.POINTER(c.c_int)], [c.c_double, np.ctypeslib.ndpointer(float)]
Pair = c.c_int * 2
def fn():
    LIB.frexp(8, exponent := Pair()), LIB.modf(2.5, whole := np.zeros(1))
    return exponent[0], whole[0]
""",
    "settings.py": "PT = ETA = 10\nclass Cuts:\n    PT = 10\nDeclare = len\ndef declare(): Declare(f'{ETA}')\n",
    "declares.py": "import settings as s\ns.Declare(f'{s.PT} {s.Cuts.PT}')\ns.declare()\ndef fn(): return 1\n",
    "built.py": """\
import os
PT, Declare = 50 if os.path.exists("gain.txt") else 10, len
class Base:
    def __init__(self):
        self.pt = PT
        Declare(f"{self.pt}")
class Selector(Base): pass
Selector()
def fn(): return 1
""",
    "lazy.py": "import io, json\nCFG, Declare = json.load(io.StringIO('[1]')), len\n"
    "def load(): return Declare(CFG), CFG\n",
    "keyed.py": "import os\nKEY, MORE = 'YEAR', {'ERA': 'A'}\nos.environ.setdefault(KEY, '2016')\n"
    "for k, v in MORE.items(): os.environ.setdefault(k, v)\ndef fn(): return os.environ[KEY], os.environ['ERA']\n",
    "target/theirs.py": "",
    "target/theirs-1.dist-info/RECORD": "theirs.py,,\n",
    "target/mine.py": "",
    "target/ROOT/__init__.py": "",
    "colorsys.py": "def mine(): return 'not the standard one'\n",
}
CASES = {
    "one set of globals": "import cuts\ndef fn():\n    cuts.SCALE = 3\n    return cuts.scaled(), cuts.Tight().scaled()",
    "the caller's changes": "import cuts\ncuts.SCALE, cuts.TABLE['year'], cuts.Cut.pt = 2, 3, 30\n"
    "fn = lambda: (cuts.scaled(), cuts.cached(2), cuts.Tight().scaled(), cuts.Kind(1), cuts.Cut())",
    "a name taken out of a module": "import cuts\nfrom cuts import TABLE, scaled\n"
    "def fn():\n    TABLE['year'] = 4\n    return scaled()",
    "a replaced function": "import cuts\ncuts.scaled.__defaults__ = (6,)\n"
    "cuts.late = cuts.scaled\nfn = lambda: cuts.late()",
    "an edited source": "import cuts\nopen('cuts.py', 'a').write('def scaled(): return 0')\nfn = cuts.scaled",
    "a shared closure": "import cuts\ncuts.add()\nfn = lambda: (cuts.add(), cuts.count())",
    "an import inside a function": "from cuts import late as fn",
    "one inside the script's": "def fn():\n    import folder.inner\n    return folder.inner.twice(4)",
    "a package": "import pkg\npkg.FACTOR = 5\nfn = pkg.fill.count",
    "a file read at import": "import calibration\nfn = lambda: calibration.apply(2)",
    "an import's effect": "from effect import third as fn",
    "an unused package that the job lacks": "from plots import bins as fn",
    "a name that is computed": "import cuts\ncuts.SCALE = 4\nfn = lambda: getattr(cuts, 'scale'.upper())",
    "a behavior": "import awkward as ak, selection\nselection.Event.CUT = 2\n"
    "fn = lambda: ak.zip({'x': [1, 2, 3]}, with_name='Event').good()",
    "a class that a package holds": "import copyreg, registered\nregistered.Cut.PT = 2\n"
    "fn = lambda: (registered.Cut.PT, copyreg.held.PT)",
    "a hook's setting": "import hooks\nfn = lambda: hooks.shown()",
    "one of a module that is not held": "from hooks import shown as fn",
    "a hook's helpers": "from quiet import fn",
    "a hook's changed setting": "import quiet\nquiet.NOISE = ('skip',)\nfn = quiet.fn",
    "a format string": "import cuts\nfn = lambda: '{c.SCALE}'.format(c=cuts)",
    "equal arrays": "import numpy as np\nA, B = np.ma.zeros(2000), np.ma.zeros(2000)\n"
    "def fn():\n    A[0] = 1\n    return B[0]",
    "an installed module's name": "import colorsys\nfn = lambda: colorsys.mine()",
    "a module from a path": "import importlib.util as u\nspec = u.spec_from_file_location('m', 'calibration.py')\n"
    "m = u.module_from_spec(spec)\nspec.loader.exec_module(m)\ndef fn():\n    m.GAIN = 9\n    return m.apply(2)",
    "subclasses": "import family\nfamily.Hard.PT = 70\nfn = family.cuts",
    "the script's subclass": "import family\nclass Mine(family.Cut, label='mine'):\n    SUFFIX, PT = '', 3\n"
    "family.make(4)\nfn = lambda: (family.cuts(), list(family.NAMED), family.NAMED['mine'] is Mine)",
    "a metaclass's registry": "from family import Listed, Listing\nclass Mine(Listed):\n    NAME = 'mine'\n"
    "fn = lambda: (Mine.NAME, Listing.ALL)",
    "objects that register themselves": "import family as f\nf.MADE.pop()\n"
    "fn = lambda: (f.COUNT, f.MADE == [f.FIRST], f.SECOND in f.MADE)",
    "a member's attribute": "from cuts import Kind\nKind.DATA.lumi = 59\nfn = lambda: Kind.OBSERVED.lumi",
    "slots and tuples": "from family import Pair, Point\nP = Point(2), Pair(3)\nfn = lambda: (P, Point(), Pair(1))",
    "a module's own members": "from family import members as fn",
    "a class that the import made otherwise": "from optional import Cut\nfn = lambda: Cut.PT",
    "a pickled object": "import family, pickle\nDATA = pickle.dumps(family.Point(5))\nfn = lambda: pickle.loads(DATA)",
    "the script's setting": "from reader import pt as fn\nPT = 50",
    "a variable with a default": "import os\nos.environ['YEAR'] = '2018'\nfrom year import year as fn",
    "a C library": "import native\nfn = lambda: (native.root(4), native.LIB.sqrt(9))",
    "C++ that is declared alike": "import os\nos.environ['ERA'] = 'B'\nimport cpp\ncpp.PHI = 4\nfn = cpp.fn",
    "objects that their class keeps": "import kept as k\ndel k.CUTS['veto']\n"
    "fn = lambda: (k.OLD.year, k.NEW.year, k.Year(2016) is k.OLD, k.CUTS, k.ONLY['cuts'] is k.CUTS, k.FOUR)",
    "an attribute that a base has too": "from bases import B, C, D\nclass E(B, C): pt = 50\nfn = lambda: (D.pt, E.pt)",
    "an Enum of arrays": "from binned import Var\nV = Var.ETA\nfn = lambda: (Var.PT.value, V is Var.ETA)",
    "C functions that take pointers": "from pointers import fn",
    "a namesake of a function that declares": "import lazy\nlazy.CFG[0] = 2\nfn = lazy.load",
    "C++ from unchanged settings": "from declares import fn",
    "variables whose names are values": "import os\nos.environ.update(YEAR='2018', ERA='B')\nfrom keyed import fn",
    "the script's own setting": "import sys\nPT, _ETA = 50, 2\n"
    "fn = lambda: (getattr(sys.modules[__name__], 'PT', 10), getattr(sys.modules[__name__], '_ETA', 1))",
    "a generator with a seed": "import numpy as np\nRNG = np.random.default_rng(1)\nfn = lambda: RNG.random()",
    "classes and sets": "import enum\nclass A: pass\nclass E(enum.Enum):\n    X = 1\nNAMES = SAME = set('abcdefgh')\n"
    "fn = lambda: (A.__name__, E.X, sorted(NAMES), NAMES is SAME)",
}
SEND = "\nimport sys\nfrom tess import sending\nopen('../sent', 'wb').write(sending.dumps(fn, [], True)[0])\n"
UNKEYED = SEND.replace("True", "False")
RUN = "from tess import receiving\nprint(receiving.loads(open('sent', 'rb').read())[0]())"


def python(folder, script, **env):
    done = subprocess.run(
        [sys.executable, "-c", script], cwd=folder, env=os.environ | env, capture_output=True, text=True
    )
    return done.stdout or done.stderr


def at_home(folder, script, **env):
    for name, text in FILES.items():
        (folder / "home" / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / "home" / name).write_text(text)
    printed = python(folder / "home", f"import sys\nsys.path.append('{folder}/home/site-packages')\n{script}", **env)
    shutil.rmtree(folder / "hidden", ignore_errors=True)
    (folder / "home").rename(folder / "hidden")
    return printed


def in_job(folder, script=RUN, inside=".", **env):
    return python(folder / inside, script, TMPDIR=str(folder), **env)


@pytest.mark.parametrize("name", CASES)
def test_a_function_gives_what_it_gives_at_home(tmp_path, name):
    sent = set()
    for seed in "12":
        expected = at_home(tmp_path, CASES[name] + SEND + "print(fn())", PYTHONHASHSEED=seed)
        sent.add((tmp_path / "sent").read_bytes())
    assert "Error" not in expected
    assert in_job(tmp_path) == expected
    assert len(sent) == 1


@pytest.mark.parametrize(
    ("script", "message"),
    [
        ("import cuts\nfn = lambda: list(cuts.STREAM)", "cuts.STREAM cannot be sent"),
        (
            "import cuts, types\nfn = lambda: isinstance(cuts.STREAM, types.GeneratorType) and [*cuts.STREAM]",
            "cuts.STREAM cannot",
        ),
        ("from quiet import *\nfn = lambda: isinstance(passes.__globals__['HOME'], str)", "quiet.HOME was not sent"),
        (
            "from optional import Base\nfn = lambda: Base.__subclasses__()",
            "Base has the subclasses ['Fallback', 'Cut']",
        ),
        ("open('cpp.ini', 'w').write('[cuts]\\npt=50')\nfrom cpp import fn", "cpp.PT goes into C++"),
        ("import reader\nETA = 2\nfn = lambda: reader.pt('eta'.upper()) + 1", "__main__.ETA was not sent"),
        ("import settings\nsettings.PT = 50\nfrom declares import fn", "declares.s.PT goes into C++"),
        ("import settings\nsettings.ETA = 50\nfrom declares import fn", "settings.ETA goes into C++"),
        ("import settings\nsettings.Cuts.PT = 50\nfrom declares import fn", "declares.s.Cuts.PT goes into C++"),
        ("from built import fn", "built.PT goes into C++"),
        (
            "import inspect, sys\nfn = lambda: inspect.getmembers(sys.modules[__name__], inspect.isfunction)",
            "was not sent",
        ),
        ("import plots\nfn = lambda: plots.draw()", "the job cannot import only_at_home"),
    ],
)
def test_using_what_could_not_come_fails_by_name(tmp_path, script, message):
    assert at_home(tmp_path, script + SEND) == ""
    assert message in in_job(tmp_path)


def test_threads_may_send_at_once(tmp_path):
    script = """
import concurrent.futures, cuts, sys
from tess import sending
sys.setswitchinterval(1e-6)
with concurrent.futures.ThreadPoolExecutor(8) as pool:
    print(len(set(pool.map(lambda _: sending.dumps(cuts.Cut)[0], range(32)))))
"""
    assert at_home(tmp_path, script) == "1\n"


@pytest.mark.parametrize(
    "script",
    [
        "from random import random as fn",
        "from numpy.random import normal as fn",
    ],
)
def test_an_imported_random_function_does_not_make_jobs_alike(tmp_path, script):
    at_home(tmp_path, script + SEND)
    assert float(in_job(tmp_path)) != float(in_job(tmp_path))


@pytest.mark.parametrize("bits", ["PCG64", "PCG64DXSM", "Philox"])
def test_a_generator_whose_state_was_set_keeps_it(tmp_path, bits):
    script = f"import numpy as np\nfn = np.random.Generator(np.random.{bits}(1).jumped()).random"
    expected = at_home(tmp_path, script + SEND + "print(fn())")
    assert float(in_job(tmp_path)) == float(expected)


def test_an_import_leaves_the_job_in_its_folder(tmp_path):
    at_home(tmp_path, "import os\nhome = os.getcwd()\nfrom wanders import one as fn\nos.chdir(home)" + SEND)
    assert in_job(tmp_path, RUN + "\nimport os\nprint(os.getcwd())") == f"1\n{tmp_path}/home\n"


def with_files(folder, script, files, sent, shared=False, send=SEND):
    """Return what fn prints at home, and in a job that has copies of some files, and sees the rest if `shared`."""
    for place, names in (("home", files), ("job", sent)):
        for name in names:
            (folder / place / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / place / name).write_text(files[name])
    send = send.replace("[]", repr(sorted({name.partition("/")[0] for name in sent})))
    expected = python(folder / "home", script + send.replace("../sent", f"{folder}/job/sent") + "print(fn())")
    assert "Error" not in expected
    if not shared:
        (folder / "home").rename(folder / "hidden")
    got = in_job(folder, "import os, sys\nsys.path.insert(0, os.getcwd())\n" + RUN, "job")
    if not shared:
        shutil.rmtree(folder / "home", ignore_errors=True)  # the job may have written there
        (folder / "hidden").rename(folder / "home")
    return expected, got


LATE = "import {0}\ndef fn():\n    import {0}\n    return {0}.fn()"
TABLES = {name: FILES[name] for name in ("tables.py", "gain.txt")}
BY_FOLDER = {
    "mine.py": "import os\nTABLE = os.path.abspath('gain.txt')\nCODE = [f'#include <{TABLE}>']\nDeclare = len\n"
    "Declare(CODE)\ndef fn(): return open(TABLE).read()\n",
    "gain.txt": "7",
}


def test_paths_follow_a_module_that_was_sent(tmp_path):
    send = SEND.replace("[]", repr(list(TABLES)))
    expected = at_home(tmp_path, "from tables import fn" + send + "print(fn())")
    for name in ("tables.py", "gain.txt"):
        (tmp_path / name).write_text(FILES[name])
    assert in_job(tmp_path) == expected == "(True, '7', '7')\n"


def test_paths_follow_a_file_that_was_sent(tmp_path):
    module = (
        "import os\nTABLE = os.path.abspath('gain.txt')\nCODE = f'#include <{TABLE}>'\nDeclare = len\nDeclare(CODE)\n"
    )
    script = f"open('mine.py', 'w').write({module!r})\nimport mine\nfn = lambda: open(mine.TABLE).read()"
    at_home(tmp_path, script + SEND.replace("[]", "['gain.txt']"))
    (tmp_path / "gain.txt").write_text("7")
    assert in_job(tmp_path) == "7\n"


def test_paths_follow_a_sent_module_that_the_function_imports(tmp_path):
    assert with_files(tmp_path, LATE.format("tables"), TABLES, TABLES) == ("(True, '7', '7')\n",) * 2


@pytest.mark.parametrize("sent", [["gain.txt"], ["gain.txt", "mine.py"]])
def test_paths_follow_a_sent_file_whose_module_the_function_imports(tmp_path, sent):
    assert with_files(tmp_path, LATE.format("mine"), BY_FOLDER, sent) == ("7\n", "7\n")


@pytest.mark.parametrize(
    ("script", "sent"),
    [
        ("from tables import fn", TABLES),
        ("import tables\nfn = lambda: {tables.HERE: 1}", TABLES),
        ("from mine import fn", ["gain.txt"]),
    ],
)
def test_a_path_that_an_import_made_is_a_label_and_a_file(tmp_path, script, sent):
    expected, got = with_files(tmp_path, script, TABLES | BY_FOLDER, sent)
    assert got == expected


@pytest.mark.parametrize("script", ["from tables import fn", LATE.format("tables")])
def test_paths_that_the_job_sees_stay(tmp_path, script):
    assert with_files(tmp_path, script, TABLES, ["tables.py"], shared=True) == ("(True, '7', '7')\n",) * 2


def test_a_label_stays_though_it_is_the_path_of_a_sent_file(tmp_path):
    files = {"mine.py": "ME = __file__\ndef one(): return 1\n", "gain.txt": "7"}
    script = "import mine, os\nSAMPLE = os.path.abspath('gain.txt')\nfn = lambda: {SAMPLE: mine.one()}"
    expected, got = with_files(tmp_path, script, files, files)
    assert got == expected


KEEPS = {
    "mine.py": "import os, pathlib\nKEPT = {}\n"
    "def beside(name): return pathlib.Path(__file__).absolute().parent / name\n"
    "def read(path): return KEPT.setdefault(path, open(path).read())\n",
    "gain.txt": "7",
}


@pytest.mark.parametrize("path", ["mine.beside('gain.txt')", "str(mine.beside('gain.txt'))", "mine.beside('')"])
@pytest.mark.parametrize("start", ["import mine; ", ""])
def test_a_path_that_a_module_made_after_its_import_leads_to_the_copy(tmp_path, path, start):
    script = f"import mine, os\nmine.PATH = {path}\ndef fn(): {start}return os.path.exists(mine.PATH)"
    assert with_files(tmp_path, script, KEEPS, KEEPS) == ("True\n", "True\n")


@pytest.mark.parametrize("kind", ["str", "pathlib.Path"])
def test_a_path_that_a_module_made_after_its_import_is_still_a_key(tmp_path, kind):
    script = f"import mine, pathlib\nmine.read(KEY := {kind}(mine.beside('gain.txt')))\n"
    script += f"def fn(): import mine; return mine.KEPT.get(KEY), mine.read({kind}(mine.beside('gain.txt')))"
    assert with_files(tmp_path, script, KEEPS, KEEPS) == ("('7', '7')\n",) * 2


@pytest.mark.parametrize(
    "module",
    [
        "class Cuts:\n    def code(self): return str(config.PT)\nhelper.Declare(Cuts().code())",
        "class Cuts:\n    def __init__(self): self.pt = config.PT\nhelper.Declare(str(Cuts().pt))",
        "cpp = helper.Declare\ncpp(str(config.PT))",
        "from helper import declare as cpp\ncpp(str(config.PT))",
    ],
)
@pytest.mark.parametrize(("pt", "printed"), [(10, "done\n"), (50, "config.PT goes into C++")])
def test_a_setting_that_goes_into_cpp_indirectly_is_compared(tmp_path, module, pt, printed):
    files = {
        "config.py": "PT = 10\n",
        "helper.py": "Declare = len\ndef declare(code): Declare(code)\n",
        "mine.py": f"import config, helper\n{module}\ndef fn(): return 'done'\n",
    }
    script = f"import config\nconfig.PT = {pt}\nfrom mine import fn"
    assert printed in with_files(tmp_path, script, files, ["config.py"])[1]


def test_cpp_that_is_joined_from_a_set_is_accepted(tmp_path):
    module = "CODE, Declare = ';'.join(set('abcdefgh')), len\nDeclare(CODE)\ndef fn(): return 1\n"
    at_home(tmp_path, f"open('mine.py', 'w').write({module!r})\nfrom mine import fn" + SEND, PYTHONHASHSEED="1")
    assert in_job(tmp_path, PYTHONHASHSEED="0") == "1\n"


def test_what_is_installed_on_the_path_is_not_own(tmp_path):
    script = "sys.path.insert(0, 'target')\nimport ROOT, mine, theirs\nfrom tess import modules\n"
    script += "print(*{'ROOT', 'mine', 'theirs'} & modules.own_imported().keys())"
    assert at_home(tmp_path, script) == "mine\n"


def test_a_seed_at_a_modules_top_does_not_make_jobs_alike(tmp_path):
    at_home(tmp_path, "from toys import draw as fn" + SEND)
    assert float(in_job(tmp_path)) != float(in_job(tmp_path))


def test_compiled_files_do_not_change_what_is_sent(tmp_path):
    (tmp_path / "cuts.py").write_text(FILES["cuts.py"])
    script = "import cuts, zlib\nfrom tess import sending\nprint(zlib.crc32(sending.dumps(lambda: vars(cuts))[0]))"
    assert int(python(tmp_path, script, PYTHONDONTWRITEBYTECODE="")) == int(python(tmp_path, script))


def test_what_only_another_function_reads_stays_at_home(tmp_path):
    (tmp_path / "mine.py").write_text(
        "SECRET = 'marker'.upper()\nBOTH = {'a': [SECRET]}\ndef login(word=SECRET): return SECRET\n"
        "class Site:\n    WORD = SECRET\ndef post(site: Site): pass\ndef fn(): return 1\n"
    )
    script = "from mine import fn\nfrom tess import sending\nprint(b'MARKER' in sending.dumps(fn)[0])"
    assert python(tmp_path, script) == "False\n"


def test_a_hook_has_a_computed_setting_though_its_module_is_not_held(tmp_path):
    at_home(tmp_path, "from quiet import at_home as fn" + SEND)
    assert in_job(tmp_path) == "False\n"


def test_an_import_that_gave_a_package_another_value_is_noticed(tmp_path):
    module = "import decimal, os\ndecimal.getcontext().prec = 3 if os.path.exists('gain.txt') else 5\n"
    script = (
        f"open('mine.py', 'w').write({module!r})\nimport decimal, mine\nfn = lambda: mine and decimal.Decimal(1) / 3"
    )
    expected = at_home(tmp_path, script + SEND + "print(fn())")
    assert (got := in_job(tmp_path)) == expected or "RuntimeError" in got
