"""A job finds the copy of what was sent, and what it looks for in vain does not pass in silence."""

import os
import sysconfig

import pytest
from test_sending import RUN, SEND, in_job, python, with_files
from test_sending_limits import DATA, HERE, HOLDS
from test_sending_sound import OPENS

import tess
from tess import lacking


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize("files_per_job", [4, 1], ids=["one job", "merged"])
@pytest.mark.parametrize("first", [0, 3500])
def test_result_refuses_what_one_step_lacked(tmp_path, files_per_job, first):
    path = str(tmp_path / "weights.json")

    def fn(events):
        return len(events) * (1 + (first in events.number.tolist() and os.path.exists(path)))

    task = tess.map(fn, "tree", files_per_job=files_per_job, entries_per_step=500)
    assert (task.reduce_id is None) == (files_per_job == 4)
    assert task.result() == 3800
    (tmp_path / "weights.json").touch()
    with pytest.raises(tess.TaskFailed, match=f"may be wrong, since the job cannot see {path}"):
        task.result()


@pytest.mark.parametrize(
    ("use", "reason"),
    [
        ("opens('') or open(PATH).read()", "is the caller's path"),
        ("opens(PATH)", "is the caller's path"),
        ("open(os.path.abspath(PATH)).read()", "either may be meant"),
        ("open(os.path.abspath(HERE + '/gain.txt')).read()", "either may be meant"),
    ],
)
def test_a_path_that_is_refused_is_noticed_though_the_error_is_caught(tmp_path, use, reason):
    module = f"{HERE}{OPENS}PATH = HERE + '/gain.txt'\ndef fn():\n    try: return {use}\n    except Exception: return 1"
    files = {"mine.py": module, "gain.txt": "7"}
    got = with_files(tmp_path, "from mine import fn", files, files)[1]
    assert got.startswith("the job caught this error")
    assert reason in got


@pytest.mark.xfail(reason="ROOT raises TypeError from the type alone, so nothing of the stand-in's runs")
def test_a_path_that_root_refuses_is_noticed_though_the_error_is_caught(tmp_path):
    script = f"{HOLDS}def fn():\n    import ROOT\n"
    script += "    try: return ROOT.gSystem.AccessPathName(SF)\n    except TypeError: pass"
    expected, got = with_files(tmp_path, script, DATA, DATA)
    assert got == expected or "is the caller's path" in got


def test_such_a_path_may_be_logged(tmp_path):
    script = f"{HOLDS}{OPENS}import logging\ndef fn(): return logging.warning('%s', SF), opens('sf')"
    assert with_files(tmp_path, script, DATA, DATA) == ("(None, True)\n",) * 2


@pytest.mark.xfail(reason="a text that Python can print, or make a Path of, can be given to compiled code as well")
@pytest.mark.parametrize("use", ["pathlib.Path(SF).name", "f'from {SF}'", "json.dumps(SF)"])
def test_such_a_path_may_be_printed(tmp_path, use):
    expected, got = with_files(tmp_path, f"{HOLDS}{OPENS}import json\nfn = lambda: ({use}, opens('sf'))", DATA, DATA)
    assert got == expected


@pytest.mark.parametrize("name", ["a.txt/Events", "a.txt/dir/Events", "a.txt?#Events"])
def test_a_path_into_a_sent_file_is_not_given_to_compiled_code(tmp_path, name):
    script = f"{HOLDS}{OPENS}TREE = SF + '/{name}'\ndef fn(): return opens(TREE)"
    assert "is the caller's path" in with_files(tmp_path, script, DATA, DATA)[1]


BESIDE = "import glob, os, pathlib\ndef here(): return os.path.dirname(os.path.abspath(__file__))\ndef fn(): return "


@pytest.mark.parametrize(
    "use",
    [
        "len(glob.glob(here() + '/sf/*.txt'))",
        "len(glob.glob('*/*.txt', root_dir=here()))",
        "len(list(pathlib.Path(here()).glob('*.csv')))",
        "len(list(pathlib.Path(here()).rglob('c.txt')))",
        "os.path.exists(here() + '/sf/a.txt')",
        "sum(len(names) for _, _, names in os.walk(here() + '/sf'))",
    ],
)
def test_a_lack_beside_a_sent_module_is_noticed(tmp_path, use):
    files = DATA | {"mine.py": BESIDE + use, "t.csv": "", "notes": "", "plot.pdf": ""}
    assert f"{tmp_path}/home/" in with_files(tmp_path, "from mine import fn", files, ["mine.py"])[1]
    expected, got = with_files(tmp_path, "from mine import fn", files, [*DATA, "mine.py", "t.csv"])
    assert got == expected


def test_a_lack_next_to_a_sent_modules_folder_is_noticed(tmp_path):
    files = {"src/mine.py": BESIDE + "os.path.exists(os.path.dirname(here()) + '/sf/a.txt')", **DATA}
    script = "import sys\nsys.path.insert(0, 'src')\nfrom mine import fn"
    got = with_files(tmp_path, script, files | {"mine.py": files["src/mine.py"]}, ["mine.py"])[1]
    assert f"cannot see {tmp_path}/home/sf/a.txt" in got


def test_a_folder_that_was_sent_beside_a_module_may_grow(tmp_path):
    files = DATA | {"mine.py": BESIDE + "len(os.listdir(here() + '/sf')), len(glob.glob(here() + '/sf/*'))"}
    expected, _ = with_files(tmp_path, "from mine import fn", files, files)
    (tmp_path / "home/sf/later").touch()
    assert in_job(tmp_path, inside="job") == expected


def test_a_job_may_make_files_beside_a_sent_module(tmp_path):
    module = BESIDE + "os.path.exists(p := here() + '/out/t') or (os.makedirs(here() + '/out'), open(p, 'w'))[0]"
    got = with_files(tmp_path, "from mine import fn", {"mine.py": module}, ["mine.py"])
    assert got == ("None\n", "None\n")


@pytest.mark.parametrize("start", ["", "opens('sf'), "], ids=["Python", "with compiled code"])
@pytest.mark.parametrize(
    "use",
    [
        "sorted((p, open(p).read(), os.path.getsize(p)) for p in glob.glob(SF + '/*.txt'))",
        "open(SF + '/a.txt', 'w').write('4'), open(SF + '/a.txt').read()",
        "open(SF + '/a.txt', 'r+').write('444'), open(SF + '/a.txt').read()",
        "open(SF + '/new', 'w').close(), 'new' in os.listdir(SF)",
    ],
    ids=["read", "written", "updated", "made"],
)
def test_a_sent_file_is_as_it_was_though_the_job_sees_the_callers(tmp_path, start, use):
    expected, _ = with_files(tmp_path, f"{HOLDS}{OPENS}def fn(): return {start}{use}", DATA, DATA, shared=True)
    (tmp_path / "home/sf/new").unlink(missing_ok=True)
    (tmp_path / "home/sf/a.txt").write_text("55")
    (tmp_path / "home/sf/b.txt").unlink()
    (tmp_path / "home/sf/later.txt").touch()
    assert in_job(tmp_path, inside="job") == expected


@pytest.mark.xfail(reason="compiled code opens files without Python")
def test_compiled_code_reads_the_copy_though_it_sees_the_callers(tmp_path):
    script = f"{HOLDS}def fn(): return subprocess.getoutput(f'cat {{SF}}/a.txt')"
    expected, _ = with_files(tmp_path, script, DATA, DATA, shared=True)
    (tmp_path / "home/sf/a.txt").write_text("55")
    assert in_job(tmp_path, inside="job") == expected


@pytest.mark.parametrize("folder", ["/opt/sf", "/usr/share/sf", "/run/media/sf", "/cvmfs/sf"])
def test_a_lack_in_a_machines_own_folder_counts_if_the_user_named_it(tmp_path, monkeypatch, folder):
    script = f"import os\nfn = lambda: os.path.exists('{folder}/' + os.curdir + '/a')"
    python(tmp_path, script + SEND.replace("../", ""))
    probe = "\nimport os\nos.path.exists('/usr/lib/probed')"
    monkeypatch.setattr(lacking, "_differs", lambda path, *_: path == f"{folder}/a")
    assert f"cannot see {folder}/a" in in_job(tmp_path, RUN + probe)
    monkeypatch.setattr(lacking, "_differs", lambda path, *_: path != f"{folder}/a")
    assert in_job(tmp_path, RUN + probe) == "False\n"


@pytest.mark.parametrize("path", ["/dev/nvidia9", sysconfig.get_path("stdlib") + "/none"])
def test_a_machines_state_is_no_lack(tmp_path, monkeypatch, path):
    python(tmp_path, f"import os\nfn = lambda: os.path.exists('{path}')" + SEND.replace("../", ""))
    monkeypatch.setattr(lacking, "_differs", lambda *_: True)
    assert in_job(tmp_path) == "False\n"


@pytest.mark.parametrize(("sent", "printed"), [(["lib/weights.py"], "2\n"), (["a"], "home/lib/weights.py, which")])
def test_an_import_from_the_callers_folder_finds_the_copy_or_is_noticed(tmp_path, sent, printed):
    script = """\
import os, sys
LIB = os.path.abspath('lib')
def fn():
    sys.path.insert(0, LIB)
    try: import nowhere
    except ImportError: pass
    try: from weights import W
    except ImportError: W = 1
    return W
"""
    assert printed in with_files(tmp_path, script, {"lib/weights.py": "W = 2", "a": ""}, sent)[1]


@pytest.mark.parametrize("use", ["Broken()", "(t := threading.Thread(target=lambda: 1 / 0)).start(), t.join()"])
def test_a_traceback_that_python_prints_is_no_lack(tmp_path, use):
    module = f"import threading\nclass Broken:\n    def __del__(self): 1 / 0\ndef fn():\n    {use}\n    return 1"
    assert with_files(tmp_path, "from mine import fn", {"mine.py": module, "a": ""}, ["a"]) == ("1\n", "1\n")


@pytest.mark.parametrize("pattern", ["a.txt", "*.txt"])
def test_pathlib_finds_the_copies_in_every_version(tmp_path, pattern):
    script = f"{HOLDS}def fn(): return sorted(pathlib.Path(SF).glob('{pattern}'))"
    expected, got = with_files(tmp_path, script, DATA, DATA)
    assert got == expected


def test_the_functions_that_glob_keeps_since_python_3_13_are_replaced(tmp_path):
    script = """\
import glob, os
from tess.view import View
kept = vars(glob).setdefault('_StringGlobber', type('Kept', (), {'lstat': os.lstat, 'scandir': os.scandir}))
originals = os.lstat, os.scandir
View()
print(any(getattr(kept, name, None) in originals for name in ('lstat', 'scandir')))
"""
    assert python(tmp_path, script) == "False\n"


@pytest.mark.parametrize("use", ["os.path.realpath(LINK)[-9:]", "pathlib.Path(LINK).is_symlink()"])
def test_a_sent_link_that_a_job_sees_is_a_link(tmp_path, use):
    script = "import os, pathlib\nos.remove('now.txt')\nos.symlink('2018.txt', 'now.txt')\n"
    script += f"LINK = os.path.abspath('now.txt')\nfn = lambda: {use}"
    expected, got = with_files(tmp_path, script, {"now.txt": "3", "2018.txt": "3"}, ["now.txt"], shared=True)
    assert got == expected


@pytest.mark.parametrize(("other", "printed"), [("sf.txt", "True\n"), ("other.txt", "cannot see")])
def test_a_file_that_is_missed_beside_a_module_may_be_found_by_its_sent_name(tmp_path, other, printed):
    module = BESIDE + f"os.path.exists(here() + '/data/sf.txt') or pathlib.Path('{other}').exists()"
    files = {"mine.py": module, "data/sf.txt": "3", "sf.txt": "3"}
    send = SEND.replace("[]", "['mine.py', 'data/sf.txt']")
    assert printed in with_files(tmp_path, "from mine import fn", files, ["mine.py", "sf.txt"], send=send)[1]


def test_an_object_that_holds_such_a_path_may_be_logged(tmp_path):
    script = f"{HOLDS}{OPENS}import logging\nclass Config:\n    def __repr__(self): return repr(SF)\n"
    script += "def fn(): return logging.warning('%s', Config()), opens('sf')"
    assert with_files(tmp_path, script, DATA, DATA) == ("(None, True)\n",) * 2


@pytest.mark.xfail(reason="of what is above the job's folder, only a missing neighbour is taken for the caller's")
@pytest.mark.parametrize("look", ["os.path.exists(here() + '/../../sf.dat')", "len(glob.glob(here() + '/../*.dat'))"])
def test_a_lack_far_above_a_sent_module_is_noticed(tmp_path, look):
    (tmp_path / "job").mkdir()
    (tmp_path / "job/mine.py").write_text(BESIDE + look)
    files = {"src/ana/mine.py": BESIDE + look, "sf.dat": "3", "src/sf.dat": "3"}
    script = "import sys\nsys.path.insert(0, 'src/ana')\nfrom mine import fn"
    expected, got = with_files(tmp_path, script, files, [], send=SEND.replace("[]", "['src/ana/mine.py']"))
    assert got == expected or "cannot see" in got


@pytest.mark.xfail(reason="a link is sent as the file that it leads to")
def test_a_sent_link_is_a_link_where_a_job_does_not_see_it(tmp_path):
    script = "import os\nos.remove('now.txt')\nos.symlink('2018.txt', 'now.txt')\n"
    script += "LINK = os.path.abspath('now.txt')\nfn = lambda: os.path.basename(os.path.realpath(LINK))"
    expected, got = with_files(tmp_path, script, {"now.txt": "3", "2018.txt": "3"}, ["now.txt"])
    assert got == expected or "cannot see" in got
