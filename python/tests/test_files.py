"""A function that uses the caller's files gives on a real grid what it gives at home, or the missing file is named."""

import re

import pytest
from test_checks import session

pytestmark = pytest.mark.usefixtures("grid")

START = """\
open('mine.py', 'w').write('import os\\ndef here(): return os.path.dirname(__file__)')
import mine, shutil
SF = os.path.abspath('sf')
def caught(use):
    try: return use()
    except OSError: return None
"""
SENT = ["mine.py", "sf", "a.dat", "b.dat", "sf.json"]
NEED_FILES = [
    "len(glob.glob(mine.here() + '/sf/*.txt'))",
    "len(glob.glob('*/*.txt', root_dir=mine.here()))",
    "len(list(pathlib.Path(mine.here()).glob('*.dat')))",
    "len(list(pathlib.Path().rglob('b.txt')))",
    "sum(len(names) for _, _, names in os.walk('sf'))",
    "sorted(pathlib.Path(SF).glob('a.txt'))",
    "caught(lambda: open(SF + '/b.txt').read())",
    "caught(lambda: float(np.loadtxt('sf.json')))",
    "subprocess.getoutput(f'cat {SF}/b.txt')",
    "ctypes.CDLL(None).access('/'.join([*SF.split('/'), 'a.txt']).encode(), 0)",
]
LACK_NOTHING = [
    "ctypes.CDLL(None).access(b'$ORIGIN/../lib', 0)",
    "os.path.exists('other.json'), glob.glob('*.csv'), os.path.exists('[ab].dat')",
    "os.path.exists('/dev/nvidia9'), os.path.exists(sys.prefix + '/none')",
    "(os.path.exists('sf.json') or True) and open('sf.json', 'w').write('1'), os.remove('sf.json')",
    "(os.path.exists('sf.json') or True) and os.system('echo 1 > sf.json; rm sf.json')",
    "os.mkdir('in'), os.chdir('in'), os.path.exists('sf.json'), os.chdir('..'), shutil.rmtree('in')",
    "os.makedirs(mine.here() + '/out', exist_ok=True), open('out/t', 'w').write('1'), os.remove('out/t')",
    "(t := threading.Thread(target=lambda: 1 / 0)).start(), t.join()",
    "open('sf/a.txt' if os.path.isdir('sf') and os.path.exists('sf/a.txt') else 'a.txt').read()",
]


def run(folder, use, sent, before=""):
    script = f"{START}{before}\ndef fn(events): return {{repr(({use}))}}\nprint('gave', fn(None))"
    return session(folder, f"{script}\noptions = dict(send={sent})").split("\n", 1)


@pytest.mark.parametrize("use", NEED_FILES)
def test_a_file_that_was_not_sent_is_named(tmp_path, use):
    assert re.match(f"refused: .* cannot see {tmp_path}/home/", run(tmp_path, use, ["mine.py"])[1])


def test_files_that_were_sent_are_found_in_every_way(tmp_path):
    at_home, on_the_grid = run(tmp_path, ", ".join(NEED_FILES), SENT)
    assert on_the_grid == at_home


@pytest.mark.parametrize("use", LACK_NOTHING)
def test_a_miss_that_changes_nothing_is_accepted(tmp_path, use):
    at_home, on_the_grid = run(tmp_path, use, ["mine.py", "sf/a.txt"])
    assert on_the_grid == at_home


def test_a_job_stays_where_an_import_took_the_caller(tmp_path):
    before = "open('sf/go.py', 'w').write('import os\\nos.chdir(os.path.dirname(__file__))')\nfrom sf import go"
    at_home, on_the_grid = run(tmp_path, "go and open('a.txt').read()", "SF", before)
    assert on_the_grid == at_home


def test_a_sent_link_is_a_link_or_the_difference_is_told(tmp_path):
    at_home, on_the_grid = run(tmp_path, "os.path.realpath('now')[-5:]", ["now"], "os.symlink('a.dat', 'now')")
    assert on_the_grid == at_home or re.search("refused|unchecked", on_the_grid)
