"""What own modules set in packages is in force in a job, or the job fails by name."""

import pytest
from test_sending import UNKEYED, with_files
from test_sending_limits import both

ROOT = """\
class gInterpreter:
    def AddIncludePath(path): gInterpreter.path = path
    def Declare(code): gInterpreter.code = code; return True
class gStyle:
    def SetOptStat(value): gInterpreter.path = value
"""
ONCE = "import numpy as np, ROOT\nDONE = False\nTABLE, LIST, SEEN = None, [], set()\n"
ONCE += "def fn():\n    set_up()\n    return np.geterr()['divide'], vars(ROOT.gInterpreter).get('code'), LIST\n"
ONCE += "def set_up(how='raise'):\n    global DONE, TABLE\n    "
TRIED = "import mine\nfn = mine.fn\nfn()"


def with_root(folder, module, script):
    files = {"mine.py": module, "config.py": "YEAR = '2018'", "ROOT.py": ROOT}
    return with_files(folder, script, files, ["ROOT.py"])


@pytest.mark.parametrize("call", ["gInterpreter.AddIncludePath", "gStyle.SetOptStat"])
@pytest.mark.parametrize(("year", "printed"), [("2018", "inc/2018\n"), ("2017", "config.YEAR goes into C++")])
def test_a_search_path_or_a_style_is_compared(tmp_path, call, year, printed):
    module = f"import ROOT, config\nROOT.{call}('inc/' + config.YEAR)\ndef fn(): return ROOT.gInterpreter.path"
    assert printed in with_root(tmp_path, module, f"import config\nconfig.YEAR = '{year}'\nfrom mine import fn")[1]


@pytest.mark.parametrize("folder", ["os.path.dirname(os.path.abspath(__file__))", "os.getcwd()"])
@pytest.mark.parametrize("sent", [["ROOT.py"], ["ROOT.py", "mine.py"]])
def test_a_search_path_may_be_the_callers_folder(tmp_path, folder, sent):
    module = f"import ROOT, os\nHERE = {folder}\n"
    module += "ROOT.gInterpreter.AddIncludePath(HERE)\ndef fn(): return ROOT.gInterpreter.Declare('')"
    files = {"mine.py": module, "ROOT.py": ROOT}
    assert with_files(tmp_path, "from mine import fn", files, sent) == ("True\n", "True\n")


@pytest.mark.parametrize(
    "body",
    [
        "if not DONE:\n        np.seterr(divide='raise')\n        DONE = True",
        "if DONE: return\n    np.seterr(divide='raise')\n    print(end='')\n    DONE = True",
        "if how not in SEEN:\n        np.seterr(divide=how)\n        SEEN.add(how)",
        "if not DONE:\n        ROOT.gInterpreter.code = 'macro'\n        DONE = True",
        "if DONE: return True\n    DONE = ROOT.gInterpreter.Declare('w')\n    return DONE",
    ],
)
def test_a_package_is_set_up_in_the_job_though_it_was_at_home(tmp_path, body):
    expected, got = with_root(tmp_path, ONCE + body, TRIED)
    assert got == expected


@pytest.mark.parametrize(
    "body",
    [
        "if not DONE:\n        np.seterr(divide='raise')\n        LIST.append(1)\n        DONE = True",
        "if not DONE:\n        np.seterr(divide=how)\n        DONE = True",
        "if TABLE is None:\n        np.seterr(divide='raise')\n        TABLE = [1]\n    return TABLE",
        "if how in SEEN: return 0\n    SEEN.add(how)\n    np.seterr(divide='raise')\n    return 1",
    ],
)
def test_setting_up_that_can_be_neither_repeated_nor_skipped_is_refused(tmp_path, body):
    assert "says that a package has been set up" in with_root(tmp_path, ONCE + body, TRIED)[1]
    for module, script in ((ONCE + body, "from mine import fn"), (ONCE + body + "\nset_up()", TRIED)):
        expected, got = with_root(tmp_path, module, script)
        assert got == expected


STOPS = "GAIN = int(open('gain.txt').read())\n"


@pytest.mark.parametrize(
    "rest",
    [
        STOPS + "np.seterr(divide='raise')",
        "def set_up(): np.seterr(divide='raise')\n" + STOPS + "set_up()",
        "np.seterr(divide='raise' + open('ga' + 'in.txt').read()[:0])",
    ],
)
def test_an_import_that_stops_before_a_setting_fails_the_job(tmp_path, rest):
    files = {"mine.py": f"import numpy as np\n{rest}\ndef fn(): return np.geterr()['divide']", "gain.txt": "7"}
    assert "the import of mine stopped" in with_files(tmp_path, "from mine import fn", files, ["mine.py"])[1]
    assert with_files(tmp_path, "from mine import fn", files, files) == ("raise\n", "raise\n")


@pytest.mark.parametrize(
    "rest",
    [
        "np.seterr(divide='raise')\n" + STOPS,
        STOPS + "import decimal\ndecimal.getcontext().prec = 3\nDeclare = len\nDeclare('')",
        STOPS + "if __name__ == '__main__': np.seterr(divide='raise')\ndef later(): np.seterr(divide='raise')",
    ],
)
def test_an_import_may_stop_where_no_setting_in_use_is_left(tmp_path, rest):
    files = {"mine.py": f"import numpy as np\n{rest}\ndef fn(): return np.geterr(), GAIN", "gain.txt": "7"}
    expected, got = with_files(tmp_path, "from mine import fn", files, ["mine.py"])
    assert got == expected


@pytest.mark.parametrize(
    ("change", "printed"),
    [
        ("pass", "done\n"),
        ("config.C['f'] = lambda x: 2 * x", "config.C goes into C++"),
        ("config.C['f'] = config.C['g']", "config.C goes into C++"),
        ("config.C['h'] = config.times(3)", "config.C goes into C++"),
        ("config.K = 5", "config.C goes into C++"),
    ],
)
def test_another_lambda_is_another_value(tmp_path, change, printed):
    files = {
        "config.py": "def times(n): return lambda x: n * x\nK = 1\n"
        "C = {'f': lambda x: x, 'g': lambda x: K * x, 'h': times(2)}",
        "mine.py": "import config\nDeclare = len\nDeclare([f(3) for f in config.C.values()])\ndef fn(): return 'done'",
    }
    assert printed in with_files(tmp_path, f"import config\n{change}\nfrom mine import fn", files, files)[1]


@pytest.mark.parametrize("reads", ["1", "len(config.C)"], ids=["by digest", "sent"])
@pytest.mark.parametrize(("order", "printed"), [("list", "done\n"), ("reversed", "config.C goes into C++")])
def test_another_order_is_another_value(tmp_path, reads, order, printed):
    module = f"import config\nDeclare = len\nDeclare(config.C)\ndef fn(): return {reads} and 'done'"
    files = {"config.py": "C = {20: 1, 50: 2}", "mine.py": module}
    script = f"import config\nconfig.C = dict({order}(config.C.items()))\nfrom mine import fn"
    assert printed in with_files(tmp_path, script, files, files)[1]


@pytest.mark.parametrize("reads", ["1", "len(C)"], ids=["by digest", "sent"])
def test_a_dictionary_that_is_filled_from_a_set_may_have_any_order(tmp_path, reads):
    module = "NAMES, Declare = {*'abcdefghijklmnop'}, len\nC = {}\nfor n in NAMES: C[n] = 1\nDeclare(C)\n"
    assert both(tmp_path, module + f"def fn(): return {reads} > 0", send=UNKEYED) == ("True\n", "True\n")


@pytest.mark.xfail(reason="only the sources of modules are read, and a job does not run the script")
@pytest.mark.parametrize(
    "script",
    [
        "np.seterr(divide='raise')\ndef fn(): return np.geterr()",
        "DONE = False\ndef fn():\n    global DONE\n    if not DONE: DONE = np.seterr(divide='raise')\n"
        "    return np.geterr()\nfn()",
    ],
)
def test_a_setting_that_the_script_has_made_is_noticed(tmp_path, script):
    expected, got = both(tmp_path, "", "import numpy as np\n" + script)
    assert got == expected or "RuntimeError" in got
