"""What a script plainly sets in an installed package is so in a job, and so are its containers."""

import os
import pickle

import pytest
from test_sending import RUN, SEND, python

from tess import sending

PACKAGE = """\
import math, types
CUT, MODE, API_KEY, CACHE, TABLE, _scale, _ready = 0, "loose", "", "", {"a": 1}, 1, False
options = types.SimpleNamespace(year=0)
class Schema: strict = True
def set_scale(scale):
    global _scale
    _scale = float(scale)
def set_option(name, value): setattr(options, name, value)
def get_option(name): return getattr(options, name)
def setup(path):
    global _ready, CACHE
    if not _ready: _ready, CACHE = True, path
def set_up():
    global _ready
    if not _ready: math.ready = _ready = True
def state(table=TABLE): return CUT, MODE, API_KEY, CACHE, table, _scale, options.year, Schema.strict
"""


def both(folder, script):
    for name in ("site-packages", "home"):
        (folder / name).mkdir(exist_ok=True)
    (folder / "site-packages/pkg.py").write_text(PACKAGE)
    path = os.pathsep.join([str(folder / "site-packages"), os.environ.get("PYTHONPATH", "")])
    return python(folder / "home", script + SEND + "print(fn())", PYTHONPATH=path), python(folder, RUN, PYTHONPATH=path)


@pytest.mark.parametrize(
    "script",
    [
        "pkg.CUT += 25; pkg.MODE = 'TIGHT'.lower(); pkg.TABLE['b'] = 2; pkg.set_scale(3); pkg.set_option('year', 9)",
        "from pkg import Schema, TABLE, options as o\nSchema.strict = False; TABLE.pop('a'); o.year = 2018",
        "def main():\n    from pkg import set_scale\n    set_scale(scale=2)\nmain()",
        "if False: pkg.CUT = pkg.none.at.all = 25; pkg.set_option('none', 1); pkg.set_none(1)",
        "pkg.setup('/a')\nfn = lambda again=pkg.setup: (again('/a'), pkg.CACHE)",
        "pkg.set_up()\nfn = lambda: (vars(pkg)['set' + '_up'](), pkg.math.ready)",
        "def fn():\n    if not hasattr(pkg, 'done'): pkg.set_up(); pkg.done = 1\n    return pkg.math.ready\nfn()",
    ],
)
def test_a_job_has_what_the_script_has_set(tmp_path, script):
    expected, got = both(tmp_path, "import pkg\nfn = pkg.state\n" + script)
    assert got == expected and "Error" not in got


@pytest.mark.parametrize(
    "more", ["", "def main(): return sys.argv\nif __name__ == '__main__': main(), sys.argv", "import sys\nV = sys.argv"]
)
def test_what_a_jobs_own_import_sets_is_left_alone(tmp_path, more):
    (tmp_path / "home").mkdir()
    module = "import os, pkg\nother = pkg\nother.CUT = os.getpid()\nfn = lambda: pkg.CUT\n"
    (tmp_path / "home/mine.py").write_text(module + more)
    assert len({*map(int, both(tmp_path, "import sys\nsys.argv.append('-v')\nfrom mine import fn"))}) == 2


def test_a_job_draws_its_own_seed_through_a_helper_module(tmp_path):
    (tmp_path / "home").mkdir()
    (tmp_path / "home/seeds.py").write_text("import secrets\ndef fresh(): return secrets.randbits(64)")
    module = "import sys, pkg, seeds\nVERBOSE = '-v' in sys.argv\npkg.CUT = seeds.fresh()\nfn = lambda: pkg.CUT"
    (tmp_path / "home/mine.py").write_text(module)
    home, first = both(tmp_path, "import sys\nsys.argv.append('run1')\nfrom mine import fn")
    assert int(home) != int(first)


TIGHT = "sys.argv.append('--tight')"


@pytest.mark.parametrize(
    ("module", "script"),
    [
        ("pkg.CUT = 32 if '--tight' in sys.argv else 16", TIGHT),
        ("def tight(): return '--tight' in sys.argv\npkg.CUT = 16 + 16 * tight()", TIGHT),
        ("pkg.CUT = 16", "mine.pkg.CUT = 32"),
    ],
)
def test_what_a_jobs_own_import_would_set_otherwise_is_sent(tmp_path, module, script):
    (tmp_path / "home").mkdir()
    (tmp_path / "home/mine.py").write_text(f"import sys, pkg\n{module}\nfn = lambda: pkg.CUT")
    first, last = (script, "") if "argv" in script else ("", script)
    assert both(tmp_path, f"import sys\n{first}\nimport mine\n{last}\nfn = mine.fn") == ("32\n", "32\n")


def test_secrets_and_paths_stay_at_home(tmp_path):
    both(tmp_path, "import pkg\nfn = pkg.state\npkg.API_KEY, pkg.CACHE = 'hunter2', '/hunter2'")
    assert b"hunter2" not in (tmp_path / "sent").read_bytes()


def test_containers_of_cpp_go_to_a_job_and_come_back_whole(tmp_path):
    pytest.importorskip("ROOT")
    script = """\
import pickle, ROOT
from tess import results
BAD, SCALES = ROOT.std.map["int,std::set<int>"](), ROOT.std.map["std::string,std::vector<float>"]()
BAD[1].insert(7), SCALES["e"].push_back(2), (SEEN := ROOT.std.set["std::pair<int,int>"]()).emplace(3, 4)
fn = lambda: [*map(str, pickle.loads(results.dumps([BAD, SCALES, SEEN])))]"""
    assert both(tmp_path, script) == ("""['{ 1 => { 7 } }', '{ "e" => { 2.00000f } }', '{ {3 , 4} }']\n""",) * 2


def test_a_generator_whose_state_root_would_drop_is_refused():
    with pytest.raises(pickle.PicklingError, match="would not bring all"):
        sending.dumps(pytest.importorskip("ROOT").TRandomMixMax(11))


def test_a_setting_that_an_import_makes_from_the_arguments_through_a_class_is_sent(tmp_path):
    (tmp_path / "home").mkdir()
    module = "class Options:\n    def __init__(self): self.cut = len(sys.argv)\npkg.CUT = Options().cut"
    (tmp_path / "home/mine.py").write_text(f"import sys, pkg\n{module}\nfn = lambda: pkg.CUT")
    assert both(tmp_path, "import sys\nsys.argv.append('--tight')\nfrom mine import fn") == ("2\n", "2\n")
