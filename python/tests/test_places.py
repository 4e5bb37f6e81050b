"""A job finds what was sent at the caller's own paths, whatever code looks for it."""

import os
import shutil

import pytest
from test_sending import RUN, SEND, in_job, python, with_files
from test_sending_limits import DATA, HOLDS

OPENS = "import ctypes\ndef opens(path): return ctypes.CDLL(None).access(str(path).encode(), 0) == 0\n"


@pytest.mark.parametrize("shared", [False, True], ids=["hidden", "seen"])
def test_compiled_code_and_other_programs_find_a_sent_folder(tmp_path, shared):
    script = f"""{HOLDS}{OPENS}import json
PARTS = SF.split('/')
def fn():
    found = opens('/'.join([*PARTS, 'a.txt'])), opens(pathlib.Path(SF, 'none')), opens('sf/more'), opens('../home/sf')
    return found, subprocess.getoutput(f'cat {{SF}}/b.txt'), json.dumps(SF), {{SF: 1}}
"""
    expected, got = with_files(tmp_path, script, DATA, DATA, shared)
    assert got == expected


def test_a_job_works_in_the_callers_folder(tmp_path):
    module = "import os\nHERE = os.path.dirname(__file__)\ndef fn(): return {HERE: 1}[os.getcwd()], __file__"
    expected, got = with_files(tmp_path, "from mine import fn", {"mine.py": module, "a": ""}, ["a"])
    assert got == expected


@pytest.mark.parametrize(
    "use",
    [
        "sorted((p, open(p).read(), os.path.getsize(p)) for p in glob.glob(SF + '/*.txt'))",
        "subprocess.getoutput(f'cat {SF}/*.txt')",
        "open(SF + '/new', 'w').close(), 'new' in os.listdir(SF), open('made', 'w').write('1')",
    ],
    ids=["read", "by another program", "made"],
)
def test_a_sent_folder_is_as_it_was_though_the_job_sees_the_callers(tmp_path, use):
    expected, _ = with_files(tmp_path, f"{HOLDS}def fn(): return {use}", DATA, DATA, shared=True)
    home = tmp_path / "home"
    for name in ("sf/new", "made", "sf/b.txt"):
        (home / name).unlink(missing_ok=True)
    (home / "sf/a.txt").write_text("55")
    (home / "sf/later.txt").touch()
    before = sorted(home.rglob("*"))
    assert in_job(tmp_path, inside="job") == expected
    assert sorted(home.rglob("*")) == before


def test_a_job_that_sees_the_callers_folder_reads_it_and_writes_in_its_own(tmp_path):
    script = "import os\nP = os.path.abspath('b')\nfn = lambda: (open(P).read(), open('b', 'w').write('1'))"
    (tmp_path / "home").mkdir()
    (tmp_path / "home/b").write_text("7")
    python(tmp_path / "home", script + SEND)
    assert in_job(tmp_path) == "('7', 1)\n"
    assert (tmp_path / "home/b").read_text() == "7"


@pytest.mark.parametrize("shared", [False, True], ids=["hidden", "seen"])
def test_a_sent_link_is_a_link(tmp_path, shared):
    script = "import os\nos.remove('now.txt')\nos.symlink('2018.txt', 'now.txt')\nLINK = os.path.abspath('now.txt')\n"
    script += "fn = lambda: (os.path.realpath(LINK), os.path.islink(LINK), open(LINK).read())"
    expected, got = with_files(tmp_path, script, {"now.txt": "3", "2018.txt": "3"}, ["now.txt"], shared)
    assert got == expected


def test_an_import_from_a_sent_folder_finds_the_copy(tmp_path):
    script = "import os, sys\nLIB = os.path.abspath('lib')\ndef fn():\n    sys.path.insert(0, LIB)\n"
    script += "    return __import__('weights').W"
    assert with_files(tmp_path, script, {"lib/weights.py": "W = 2"}, ["lib/weights.py"]) == ("2\n", "2\n")


@pytest.mark.parametrize("in_software", [False, True], ids=["sent", "in the software"])
def test_a_package_finds_its_data(tmp_path, in_software):
    package = """\
import importlib.resources, os, pkgutil
TABLE = os.path.dirname(__file__) + '/sf.txt'
def fn():
    resource = importlib.resources.files('pkg') / 'sf.txt'
    return open(TABLE).read(), resource.read_text(), pkgutil.get_data('pkg', 'sf.txt')
"""
    files = {"pkg/__init__.py": package, "pkg/sf.txt": "7"}
    expected, got = with_files(tmp_path, "from pkg import fn", files, files)
    if in_software:
        python(tmp_path / "home", "from pkg import fn" + SEND.replace("../", "../job/"))
        shutil.rmtree(tmp_path / "home")
        os.renames(tmp_path / "job/pkg", tmp_path / "software/pkg")
        got = in_job(tmp_path, f"import sys\nsys.path.append('{tmp_path}/software')\n{RUN}", "job")
    assert got == expected == "('7', '7', b'7')\n"


def test_a_job_does_not_run_old_code_beside_a_replaced_module(tmp_path):
    files = {"mine.py": "def fn(): return 1"}
    with_files(tmp_path, "from mine import fn", files, files)
    (tmp_path / "job/mine.py").write_text("def fn(): return 2")
    assert "was sent another mine" in in_job(tmp_path, inside="job")


def test_a_machine_without_namespaces_has_the_relative_names(tmp_path):
    files = {"mine.py": "import os\ndef fn(): return open('a').read(), os.path.exists(__file__)", "a": "7"}
    expected, _ = with_files(tmp_path, "from mine import fn", files, files)
    shutil.rmtree(tmp_path / "home")
    threaded = "import threading\nthreading.Thread(target=threading.Event().wait, daemon=True).start()\n"
    assert in_job(tmp_path, threaded + RUN, "job") == expected  # with a second thread, the kernel refuses them
