"""What a job misses by a relative name, and the caller's working folder had, does not pass in silence."""

import os

import pytest
from test_sending import with_files

import tess

FILES = {"sf.json": "2", "sf/2018.txt": "3", "a.dat": "1", "b.dat": "1", "matplotlibrc": ""}
HEAD = "import glob, os, pathlib, shutil, subprocess, numpy as np\n"


def run(folder, body, sent=()):
    (folder / "job").mkdir()
    script = f"{HEAD}def fn():\n    try: return {body}\n    except OSError: return 0"
    return with_files(folder, script, FILES, sent)


def still_open(body):
    return pytest.param(body, marks=pytest.mark.xfail(reason="it is not noted"))


@pytest.mark.parametrize(
    "body",
    [
        "os.path.exists('sf.json')",
        "os.path.isfile(os.path.abspath('sf.json'))",
        "(pathlib.Path('sf') / f'{2018}.txt').exists()",
        "open('./sf.json').read()",
        "np.loadtxt('sf.json')",
        "len(glob.glob('*.json'))",
        "len(list(pathlib.Path().rglob('*.txt')))",
        "len(list(os.walk('sf')))",
        still_open("subprocess.call(['test', '-e', 'sf.json'])"),
        still_open("len(glob.glob('*.dat'))"),
        still_open("'sf.json' in os.listdir()"),
    ],
)
def test_a_lack_by_a_relative_name_is_noticed(tmp_path, body):
    assert "cannot see" in run(tmp_path, body, ["a.dat"])[1]


@pytest.mark.parametrize(
    "body",
    [
        "os.path.exists('other.json'), glob.glob('*.csv'), os.path.exists('[ab].dat')",
        "open('sf/2018.txt').read(), glob.glob('sf/*')",
        "(os.path.exists('sf.json') or True) and open('sf.json', 'w').write('1')",
        "(os.path.exists('sf.json') or True) and os.system('echo 1 > sf.json')",
        "[os.path.exists('sf.json'), os.system('echo 1 > sf.json'), os.remove('sf.json'), os.system('>sf.json')][1]",
        "[os.mkdir('in'), os.chdir('in'), os.path.exists('sf.json'), os.chdir('..'), shutil.rmtree('in')]",
        "eval('os.stat(\"matplotlib\" + \"rc\"[:n]) and 0', {'__name__': 'package', 'os': os, 'n': 2})",
    ],
)
def test_a_miss_that_changes_nothing_is_accepted(tmp_path, body):
    expected, got = run(tmp_path, body, ["sf/2018.txt"])
    assert got == expected


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize("files_per_job", [4, 1], ids=["one job", "merged"])
def test_result_compares_with_the_folder_as_it_was_at_the_call(tmp_path, monkeypatch, files_per_job):
    def fn(events):
        return len(events) * (1 + os.path.exists("sf.json"))

    monkeypatch.chdir(tmp_path)
    before = tess.map(fn, "tree", files_per_job=files_per_job)
    (tmp_path / "sf.json").write_text("2")
    after = tess.map(fn, "tree", files_per_job=files_per_job)
    monkeypatch.chdir("/")
    assert before.result(120) == 3800
    with pytest.raises(tess.TaskFailed, match=r"cannot see sf\.json"):
        after.result(120)


@pytest.mark.usefixtures("grid")
def test_a_function_may_try_the_callers_name_of_a_sent_file_first(tmp_path, monkeypatch):
    def fn(events):
        with open("data/sf.txt" if os.path.isdir("data") and os.path.exists("data/sf.txt") else "sf.txt") as file:
            return len(events) * int(file.read())

    monkeypatch.chdir(tmp_path)
    (tmp_path / "data").mkdir()
    (tmp_path / "data/sf.txt").write_text("2")
    assert tess.map(fn, "tree", send="data/sf.txt").result(120) == 7600
