"""Functions that ought to give in a job what they give at home. Most do not yet."""

import pytest
from test_sending import with_files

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


def both(folder, module, script="from mine import fn"):
    """Return what fn prints at home, and in a job that was sent every file."""
    files = {"mine.py": module, "config.py": "PT = 10\n", "gain.txt": "7"}
    return with_files(folder, script, files, files)


def test_a_cached_constructor_knows_the_objects_that_were_sent(tmp_path):
    assert both(tmp_path, YEAR) == ("3\n", "3\n")


@pytest.mark.xfail(reason="a text that names no file is not told from a label")
def test_a_pattern_that_a_module_made_after_its_import_is_noticed(tmp_path):
    module = HERE + "import glob\ndef fn(): return len(glob.glob(PATTERN))\n"
    script = "import mine\nmine.PATTERN = mine.HERE + '/*.txt'\ndef fn(): import mine; return mine.fn()"
    expected, got = both(tmp_path, module, script)
    assert got == expected or "RuntimeError" in got


@pytest.mark.xfail(reason="what stands for the path fails when it is hashed")
def test_a_sent_files_path_may_be_a_key(tmp_path):
    module = HERE + "TABLES = {HERE + '/gain.txt': 7}\ndef fn(): return sum(TABLES.values())\n"
    assert both(tmp_path, module) == ("7\n", "7\n")


@pytest.mark.xfail(reason="what stands for the path fails on any use")
def test_a_sent_files_path_may_be_copied(tmp_path):
    module = HERE + "import copy\nCFG = {'dir': HERE, 'pt': 7}\ndef fn(): return copy.deepcopy(CFG)['pt']\n"
    assert both(tmp_path, module) == ("7\n", "7\n")


@pytest.mark.xfail(reason="only calls of ROOT's interpreter are followed, not assignments to its variables")
def test_a_setting_that_an_import_assigns_to_a_package_is_noticed(tmp_path):
    module = "import config, math\nmath.ptcut = config.PT\ndef fn(): return math.ptcut\n"
    expected, got = both(tmp_path, module, "import config\nconfig.PT = 50\nfrom mine import fn")
    assert got == expected or "RuntimeError" in got


@pytest.mark.xfail(reason="calls are followed by their names, and every constructor is named __init__")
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


@pytest.mark.xfail(reason="numpy gives a jumped generator a seed from the system, whether the first had one or not")
def test_an_unseeded_generator_that_jumped_does_not_make_jobs_alike(tmp_path):
    module = "import numpy as np\nRNG = np.random.Generator(np.random.PCG64().jumped())\ndef fn(): return RNG.random()"
    expected, got = both(tmp_path, module)
    assert float(got) != float(expected)


@pytest.mark.xfail(reason="lru_cache does not show what it holds, so the job's is empty")
def test_a_change_to_what_a_cache_holds_is_noticed(tmp_path):
    module = "import functools\n@functools.cache\ndef config(): return {'pt': 10}\ndef fn(): return config()['pt']\n"
    expected, got = both(tmp_path, module, "import mine\nmine.config()['pt'] = 50\nfn = mine.fn")
    assert got == expected or "RuntimeError" in got


@pytest.mark.xfail(reason="an object is made without its class's own __new__")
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


@pytest.mark.xfail(reason="a result is unpickled by calling its class's own __new__", raises=AssertionError)
@pytest.mark.usefixtures("grid")
def test_objects_that_their_class_keeps_stay_apart_in_a_result():
    class Shift:
        def __new__(cls, name="nominal"):
            return cls.kept.setdefault(name, super().__new__(cls))

        def __init__(self, name="nominal"):
            self.name = name

    Shift.kept = {}
    result = tess.map(lambda _: [Shift("up"), Shift("down")], dataset="wide", columns=["x0"]).result()
    assert {shift.name for shift in result} == {"up", "down"}
