"""What own modules set in packages is in force in a job, or the job fails by name."""

import os
import sys
from importlib.util import find_spec

import pytest
from test_sending import SEND, UNKEYED, in_job, python, with_files
from test_sending_limits import both

ROOT = """\
class gInterpreter:
    def AddIncludePath(path): gInterpreter.path = path
    def Declare(code): gInterpreter.code = code; return True
class gROOT:
    def cd(): pass
    Print = GetVersion = Time = cd
def SetOwnership(thing, owns): pass
"""
ONCE = "import numpy as np, ROOT\nDONE = False\nTABLE, LIST, SEEN = None, [], set()\n"
ONCE += "def fn():\n    set_up()\n"
ONCE += "    return np.geterr(), np.getbufsize(), vars(ROOT.gInterpreter).get('code'), LIST\n"
ONCE += "def set_up(how='raise'):\n    global DONE, TABLE\n    "
TRIED = "import mine\nfn = mine.fn\nfn()"


def with_root(folder, module, script):
    files = {"mine.py": module, "config.py": "YEAR = '2018'", "ROOT.py": ROOT}
    return with_files(folder, script, files, ["ROOT.py"])


@pytest.mark.parametrize(("year", "printed"), [("2018", "inc/2018\n"), ("2017", "config.YEAR goes into C++")])
def test_a_search_path_is_compared(tmp_path, year, printed):
    module = "import ROOT, config\nROOT.gInterpreter.AddIncludePath('inc/' + config.YEAR)\n"
    module += "def fn(): return ROOT.gInterpreter.path"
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
        "if not DONE:\n        np.setbufsize(16)\n        DONE = True",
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
        "if not DONE:\n        np.setbufsize(16)\n        LIST.append(1)\n        DONE = True",
        "if not DONE:\n        np.setbufsize(16 * len(how))\n        DONE = True",
        "if TABLE is None:\n        np.setbufsize(16)\n        TABLE = [1]\n    return TABLE",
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
        STOPS + "np.setbufsize(16)",
        "def set_up(): np.setbufsize(16)\n" + STOPS + "set_up()",
        "np.setbufsize(16 + len(open('ga' + 'in.txt').read()[:0]))",
    ],
)
def test_an_import_that_stops_before_a_setting_fails_the_job(tmp_path, rest):
    files = {"mine.py": f"import numpy as np\n{rest}\ndef fn(): return np.getbufsize()", "gain.txt": "7"}
    assert "the import of mine stopped" in with_files(tmp_path, "from mine import fn", files, ["mine.py"])[1]
    assert with_files(tmp_path, "from mine import fn", files, files) == ("16\n", "16\n")


@pytest.mark.parametrize(
    "rest",
    [
        "np.setbufsize(16)\n" + STOPS,
        STOPS + "np.seterr(divide='raise')",
        "import argparse\nGAIN = argparse.ArgumentParser().parse_args()\nnp.setbufsize(16)",
        STOPS + "import decimal\ndecimal.getcontext().prec = 3\nDeclare = len\nDeclare('')",
        STOPS + "if __name__ == '__main__': np.seterr(divide='raise')\ndef later(): np.seterr(divide='raise')",
    ],
)
def test_an_import_may_stop_where_no_setting_in_use_is_left(tmp_path, rest):
    files = {"mine.py": f"import numpy as np\n{rest}\ndef fn(): return np.geterr(), GAIN", "gain.txt": "7"}
    expected, got = with_files(tmp_path, "from mine import fn", files, ["mine.py"])
    assert got == expected


@pytest.mark.parametrize("reads", ["1", "len(C)"], ids=["by digest", "sent"])
def test_a_dictionary_that_is_filled_from_a_set_may_have_any_order(tmp_path, reads):
    module = "NAMES, Declare = {*'abcdefghijklmnop'}, len\nC = {}\nfor n in NAMES: C[n] = 1\nDeclare(C)\n"
    assert both(tmp_path, module + f"def fn(): return {reads} > 0", send=UNKEYED) == ("True\n", "True\n")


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


@pytest.mark.parametrize(
    ("module", "script"),
    [
        ("", "import decimal as d\nd.getcontext().prec = 3\nfn = lambda: d.Decimal(1) / 3"),
        ("", "import decimal as d\nd.getcontext().rounding = d.ROUND_UP\nfn = lambda: round(d.Decimal('.21'), 1)"),
        ("", "import decimal as d\nd.getcontext().traps[d.DivisionByZero] = False\nfn = lambda: d.Decimal(1) / 0"),
        ("import numpy as np\nnp.seterr(all='raise')\nfn = np.geterr", "from mine import *\nnp.seterr(over='warn')"),
        ("", "import numpy as np\nnp.seterrcall(max)\nnp.seterr(all='call')\nfn = lambda: np.ones(1) / 2"),
    ],
)
def test_a_job_has_the_callers_settings(tmp_path, module, script):
    expected, got = both(tmp_path, module, script)
    assert got == expected


def test_a_job_registers_vector_if_the_script_has(tmp_path):
    stand_in = "_awkward_registered = False\ndef register_awkward(): globals().update(_awkward_registered=True)"
    files = {"site-packages/vector.py": stand_in}
    script = "import sys\nsys.path.append('site-packages')\nimport vector\nvector.register_awkward()\n"
    with_files(tmp_path, script + "fn = lambda: vector._awkward_registered", files, files)
    assert in_job(tmp_path, inside="job", PYTHONPATH=os.pathsep.join(["site-packages", *sys.path])) == "True\n"


ROOTS = """\
import ROOT
ROOT.TH1.StatOverflows(True)
ROOT.TH1.SetDefaultSumw2()
ROOT.Math.MinimizerOptions.SetDefaultMinimizer("Minuit", "Simplex")
ROOT.Math.MinimizerOptions.SetDefaultTolerance(5)
ROOT.Math.IntegratorOneDimOptions.SetDefaultIntegrator("Gauss")
def fn():
    from ROOT import Math, TH1D
    h, fits = TH1D("h", "", 1, 0, 1), Math.MinimizerOptions()
    h.Fill(7)
    names = fits.MinimizerType(), fits.MinimizerAlgorithm(), Math.IntegratorOneDimOptions().Integrator()
    return h.GetMean(), h.GetSumw2N(), fits.Tolerance(), *map(str, names)
"""


@pytest.mark.skipif(not find_spec("ROOT"), reason="needs ROOT")
def test_a_job_has_the_callers_settings_of_root(tmp_path):
    assert both(tmp_path, "", ROOTS) == ("(7.0, 3, 5.0, 'Minuit', 'Simplex', 'Gauss')\n",) * 2


@pytest.mark.skipif(not find_spec("ROOT"), reason="needs ROOT")
def test_default_settings_do_not_change_what_is_sent(tmp_path):
    (tmp_path / "home").mkdir()
    sent = set()
    for start in ("", "import ROOT, numpy, decimal; ROOT.TH1D; decimal.Decimal(1) / 3"):
        script = f"{start}\ndef fn(): import ROOT{SEND}print('ROOT' in sys.modules)"
        assert python(tmp_path / "home", script) == f"{bool(start)}\n"
        sent.add((tmp_path / "sent").read_bytes())
    assert len(sent) == 1


def test_a_setting_of_root_is_not_read_for_a_function_that_does_without(tmp_path):
    script = "import sys, types\nsys.modules['ROOT'] = types.SimpleNamespace(app=1)\nfn = lambda: 1"
    assert both(tmp_path, "", script) == ("1\n", "1\n")


OPTION = "import numpy as np\nYEAR = 2016\ndef set_year(year):\n    global YEAR\n    if year == YEAR: return\n"
OPTION += "    YEAR = year\n    np.setbufsize(16)\n"


@pytest.mark.parametrize(
    "rest",
    ["fn = lambda: np and config.YEAR", "from mine import fn"],
)
def test_an_option_that_guards_a_setting_is_sent(tmp_path, rest):
    files = {"config.py": OPTION, "mine.py": "import config, numpy\ndef fn(): return numpy and config.YEAR"}
    script = f"import config, numpy as np\nconfig.set_year(2018)\n{rest}"
    assert with_files(tmp_path, script, files, files) == ("2018\n", "2018\n")


@pytest.mark.parametrize(
    ("module", "rest", "reason"),
    [
        ("", "fn = lambda: np and vars(config)['YE' + 'ar'.upper()]", "config.YEAR says"),
        ("", "fn = lambda: np and config.set_year and config.YEAR", "config.YEAR says that a package has been set up"),
        ("import config\nDeclare = len\nDeclare([config.YEAR])", "import mine\nfn = lambda: np and mine", "into C++"),
    ],
)
def test_such_an_option_is_not_put_back_in_silence(tmp_path, module, rest, reason):
    files = {"config.py": OPTION, "mine.py": module}
    assert reason in with_files(tmp_path, f"import config, numpy as np\nconfig.set_year(2018)\n{rest}", files, files)[1]


@pytest.mark.parametrize(
    "body",
    [
        "if TABLE is None:\n        ROOT.gROOT.cd()\n        TABLE = [1]\n    return TABLE",
        "if TABLE is None:\n        TABLE = [1]\n        ROOT.SetOwnership(TABLE, False)\n    return TABLE",
        "if not DONE:\n        log.info('once')\n        ROOT.gInterpreter.code = 'macro'\n        DONE = True",
    ],
)
def test_a_table_or_a_message_under_a_flag_is_accepted(tmp_path, body):
    module = f"import logging\nlog = logging.getLogger()\n{ONCE}{body}"
    expected, got = with_root(tmp_path, module, TRIED)
    assert got == expected


UNKNOWN = pytest.mark.xfail(reason="2163: an unknown call of ROOT's counts as a setting", strict=True)


@pytest.mark.parametrize("call", ["Print", "GetVersion", pytest.param("Time", marks=UNKNOWN)])
def test_a_table_is_accepted_beside_any_idle_call(tmp_path, call):
    body = f"if TABLE is None:\n        TABLE = [1]\n        ROOT.gROOT.{call}()\n    return TABLE"
    expected, got = with_root(tmp_path, ONCE + body, TRIED)
    assert got == expected


@pytest.mark.parametrize(("last", "printed"), [("", "7\n"), ("STEPS['a']()", "the import of mine stopped")])
def test_an_import_may_stop_before_it_only_names_a_function(tmp_path, last, printed):
    module = f"import numpy as np\n{STOPS}def fn():\n    np.setbufsize(16)\n    return GAIN\n"
    files = {"mine.py": module + "STEPS = {'a': fn}\n" + last, "gain.txt": "7"}
    assert printed in with_files(tmp_path, "from mine import fn", files, ["mine.py"])[1]


def test_a_cut_may_change_though_a_lambda_beside_a_setting_reads_it(tmp_path):
    module = "import numpy as np\nPT = 20\nCFG = {'errors': 'ignore', 'cut': lambda pt: pt > PT}\n"
    module += "np.seterr(all=CFG['errors'])\ndef fn(): return np.abs(PT)"
    assert both(tmp_path, module, "import mine\nmine.PT = 30\nfn = mine.fn") == ("30\n", "30\n")


@pytest.mark.parametrize(
    "module",
    [
        "def set_up():\n    if not vars(set_up): set_up.done = True; np.%s\ndef fn(): return set_up(), state()",
        "other = np\n" + STOPS + "other.%s\nfn = state",
    ],
    ids=["a flag in an attribute", "another name after a stop"],
)
def test_a_setting_that_the_sources_do_not_show_is_not_skipped(tmp_path, module):
    head = "import numpy as np\ndef state(): return np.geterr(), np.getbufsize()\n"
    expected, got = with_files(
        tmp_path, TRIED, {"mine.py": head + module % "seterr('raise')", "gain.txt": "7"}, ["mine.py"]
    )
    assert got == expected or "RuntimeError" in got


@pytest.mark.parametrize(
    ("step", "printed"),
    [("np.multiply(W, 2, out=W)", "says that a package has been set up"), ("np.setbufsize(SIZE)", "[1.]\n")],
)
def test_a_step_that_may_change_a_sent_value_is_not_done_twice(tmp_path, step, printed):
    module = "import numpy as np\nDONE, W, SIZE = False, np.ones(1), 16\ndef fn():\n    global DONE\n    if not DONE:\n"
    module += f"        np.setbufsize(16)\n        {step}\n        DONE = True\n    return W"
    assert printed in both(tmp_path, module, TRIED)[1]
