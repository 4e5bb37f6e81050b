"""A function that breaks a rule is refused with the edit, and its sound neighbour gives what it gives at home."""

import ast
import collections
import contextlib
import ctypes
import functools
import graphlib
import json
import os
import pickle
import random
import re
import subprocess
import sys
import warnings
from concurrent.futures import ThreadPoolExecutor
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pytest
from conftest import count
from numpy.random import default_rng

import tess
from tess import joins, results, witness

CALLS = """\
import copy, functools, os, pathlib, random, subprocess, tempfile, types, numpy as np, tess
from numpy.random import normal
from random import gauss, seed as reseed
import toys
RNG, OLD, PLAIN = np.random.default_rng(42), np.random.RandomState(1), random.Random(1)
STREAMS, HOLDER, TREE = np.random.default_rng().spawn(2), types.SimpleNamespace(rng=RNG), np.random.SeedSequence(5)
MODEL = __import__("argparse").Namespace()  # stands for a package's
def closed(rng): return lambda i: rng.random()
@functools.cache
def lazy(): return np.random.default_rng(7)
def late(i):
    import later
    return later.RNG.random()
def late_seed(i):
    import seeding
    return np.random.random()
def in_temp(i):
    (path := pathlib.Path(tempfile.mkdtemp(), "a")).write_text("1")
    return path.read_text()
def renamed(i):
    pathlib.Path("part").write_text("1")
    os.replace("part", "whole")
"""
SHARED = "a random generator that jobs cannot share"
PLAIN = {
    "lambda i: RNG.normal()": SHARED,
    "closed(np.random.default_rng())": SHARED,
    "lambda i: HOLDER.rng.normal()": SHARED,
    "lambda i: toys.draw()": SHARED,
    "late": SHARED,
    "late_seed": SHARED,
    "lambda i: lazy().random()": SHARED,
    "lambda i: STREAMS[i].random()": SHARED,
    "lambda i: TREE.spawn(1)[0].generate_state(1)": SHARED,
    "lambda i: RNG.spawn(1)[0].random()": SHARED,
    "OLD.normal": SHARED,
    "lambda i: PLAIN.random()": SHARED,
    "lambda i: np.random.normal()": r"np.random.seed\(seed\)",
    "normal": r"np.random.seed\(seed\)",
    "lambda i: gauss()": r"random.seed\(seed\)",
    "lambda i: np.random.default_rng(i).normal() if i < 9 else RNG.normal() + OLD.normal() + PLAIN.random()": "",
    "lambda i: (np.random.seed(i), normal())": "",
    "lambda i: (reseed(i), gauss(), random.random())": "",
    "lambda i: (OLD.seed(i), OLD.normal(), PLAIN.seed(i), PLAIN.random())": "",
    "lambda i: np.random.Generator(RNG.bit_generator.jumped(i)).random()": "",
    "lambda i: toys.idle()": "",
    "lambda i: setattr(MODEL, 'rng', np.random.RandomState(i)) or MODEL.rng.rand()": "",
    "lambda i: pathlib.Path('yield').write_text('70')": "leaves .*/yield, which would not come home",
    "lambda i: os.system('mkdir out; echo 70 > out/yield')": "leaves .*/out/yield",
    "lambda i: open(os.path.expanduser('~/yield'), 'w').write('70')": "leaves .*/yield",
    "lambda i: open('sent.txt', 'a').write('70')": "leaves .*/sent.txt",
    "renamed": "leaves .*/whole",
    "in_temp": "",
    "lambda i: open('sent.txt', 'r+').read()": "",
    "lambda i: os.system('echo 1 > scratch; rm scratch')": "",
    "lambda i: open(os.path.expanduser('~/' + chr(46) + 'a_packages_cache'), 'w').write('1')": "",
}
OF_ROOT = {
    "lambda i: ROOT.gRandom.Gaus()": r"ROOT.gRandom.SetSeed\(seed\)",
    "lambda i: ROOT.TH1D('h', '', 1, 0, 1).FillRandom('gaus', 5)": r"ROOT.gRandom.SetSeed\(seed\)",
    "lambda i: ROOT.RooRealVar('x', '', 0, 1).randomize()": r"randomGenerator\(\).SetSeed\(seed\)",
    "lambda i: TWO.Rndm()": SHARED,
    "lambda i: THREE.Rndm()": SHARED,
    "lambda i: (THREE.SetSeed(i + 1), THREE.Rndm(), ROOT.gRandom.SetSeed(i + 1), ROOT.gRandom.Gaus())": "",
    "lambda i: ROOT.TRandom3(i + 1).Rndm() + ROOT.RDataFrame(3).Define('x', '2.0').Sum('x').GetValue()": "",
}
START_ROOT = "import ROOT\nTHREE = ROOT.TRandom3(42)\n(TWO := ROOT.TRandom2(0)).SetSeed(int('7'))\n"
RUN = """
import json
with tess.Executor(send="sent.txt", memory="1GB") as grid:
    futures = [grid.submit(fn, 1) for fn in FUNCTIONS]
print(json.dumps([str(f.exception() or "") or "differs" * (f.result() != fn(1)) for fn, f in zip(FUNCTIONS, futures)]))
"""


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize(("start", "cases"), [("", PLAIN), (START_ROOT, OF_ROOT)], ids=["plain", "ROOT"])
def test_generators_and_files(tmp_path, monkeypatch, start, cases):
    if start and "ROOT" not in sys.modules and not find_spec("ROOT"):  # which raises once ROOT is imported
        pytest.skip("needs ROOT")
    for name in ("toys", "later"):
        module = "import numpy as np\nRNG = np.random.default_rng(1)\ndraw, idle = lambda: RNG.random(), lambda: 1"
        (tmp_path / f"{name}.py").write_text(module)
    (tmp_path / "seeding.py").write_text("import numpy as np\nnp.random.seed(1)")
    (tmp_path / "sent.txt").write_text("1")
    (tmp_path / "main.py").write_text(f"{CALLS}{start}FUNCTIONS = [{', '.join(cases)}]{RUN}")
    monkeypatch.setenv("HOME", str(tmp_path))
    said = json.loads(subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path))
    fits = (re.search(want, got) if want else not got for want, got in zip(cases.values(), said, strict=True))
    assert {case: got for case, got, is_fit in zip(cases, said, fits, strict=True) if not is_fit} == {}, "\n".join(said)


@pytest.mark.usefixtures("grid")
def test_a_generator_that_is_an_argument_goes_on_in_one_call_only():
    streams = np.random.default_rng().spawn(3)
    with tess.Executor() as grid:
        got = list(grid.map(lambda stream: stream.random(), streams, chunksize=2))
        again = grid.submit(lambda stream: stream.random(), streams[0])
    assert got == [stream.random() for stream in streams] and SHARED in str(again.exception())


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize(
    ("fn", "options", "said"),
    [
        (len, {}, r"result is a bare int.*return tess.Sum\(x\)"),
        (lambda events: [np.ones(3)] * 3, {"skip_failed": 9}, "result is a bare list"),
        (lambda events: tess.Sum(np.random.normal()), {"check": False}, r"np.random.seed\(chunk.seed\)"),
        (lambda events: tess.Sum(Path("skim").write_text("1")), {}, "leaves .*/skim"),
        (count, {"reduce": lambda a, b: a + b}, "with no reduce="),
    ],
)
def test_a_map_is_refused_in_its_first_range_and_not_tried_again(fn, options, said):
    task = tess.map(fn, "wide", columns="x0", entries_per_step=100_000, **options)
    with pytest.raises(tess.TaskFailed, match=said) as failure:
        task.result()
    assert [job["attempts"] for job in task.jobs()] == [1] and "retry" not in str(failure.value)


@pytest.mark.usefixtures("grid")
def test_declared_values_come_home_plain(tmp_path):
    def fn(events, chunk):
        np.random.seed(chunk.seed)
        x = events.number.to_numpy()
        ends = {"top": tess.Max(int(x.max())), "low": tess.Min(int(x.min())), "lumi": tess.Same(59.7)}
        return ends | {"n": tess.Sum([len(x), 2 * len(x)]), "x": tess.Concat(x[x % 1000 == 0]), "r": {np.random.rand()}}

    task = tess.map(fn, "tree", columns="number", entries_per_step=500, files_per_job=1, check=60)
    got = task.result()
    assert got.pop("x").tolist() == [0, 1000, 2000, 3000] and len(got.pop("r")) == 8
    assert got == {"top": 3799, "low": 0, "lumi": 59.7, "n": [3800, 7600]}
    task.get(tmp_path)
    assert b"tess.joins" not in (stored := (tmp_path / "0/result.pickle").read_bytes())
    assert pickle.loads(stored)[0]["top"] == 3799
    with pytest.raises(tess.TaskFailed, match=r"declared tess\.Same"):
        tess.map(lambda events: tess.Same(len(events)), "tree", entries_per_step=2500, files_per_job=1).result()


def keeping(kind, wanted):
    cutflow, counts, picked, seen, total = collections.Counter(), np.zeros(2), [], set(), 0

    def fn(events):
        nonlocal total
        x = np.intersect1d(events.number.to_numpy(), wanted)
        new, total = set(x.tolist()) - seen, total + len(x)
        cutflow.update(passed=len(x)), picked.extend(x), seen.update(new), np.add(counts, len(x), out=counts)
        answers = cutflow.copy(), tess.Sum(counts), tess.Concat(picked), tess.Sum(total), tess.Sum(len(new))
        return (*answers, tess.Sum(len(x)))[kind]

    return fn


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize("wanted", [np.arange(3800), np.arange(1700, 1712)], ids=["all", "rare"])
def test_what_a_function_keeps_between_calls_may_not_reach_its_answer(wanted):
    *tasks, sound = (tess.map(keeping(kind, wanted), "tree", entries_per_step=500) for kind in range(6))
    for task in tasks:
        with pytest.raises(tess.TaskFailed, match="what earlier calls have left behind"):
            task.result()
    assert sound.result() == len(wanted)


@pytest.mark.usefixtures("grid")
def test_a_generator_in_compiled_code_is_refused_from_the_second_call(tmp_path):
    script = """\
import ctypes, tess
def toy(i): return ctypes.CDLL(None).lrand48()
with tess.Executor(check=60) as grid:
    first = grid.submit(toy, 0)
    print(first.result() == toy(0), grid.submit(toy, 1).exception())"""
    assert "is another at a second call" in (said := subprocess.check_output([sys.executable, "-c", script], text=True))
    assert said.startswith("True")


@pytest.mark.parametrize("name", ["output", "stream", "merge", "entries", "stay_up", "checkpoint"])
def test_a_map_takes_no_option_that_it_would_drop(name):
    with pytest.raises(tess.UsageError, match=f"does not take {name}"):
        tess.map(count, "tree", **{name: "x"})


def test_a_function_runs_only_where_it_is_traced(own_grid):
    pilots = [one for one in json.loads((own_grid / "processes.json").read_text()) if one["role"] == "pilot"]
    more = [f"--dir={own_grid}/odd", "--name=odd", "--tag=odd", "--no-tracing"]
    untraced = subprocess.Popen([*pilots[0]["argv"], *more])
    try:
        with warnings.catch_warnings(action="ignore"):  # that no machine fits
            task = tess.map(count, "tree", require="odd")
            tess.submit("true", require="odd", estimate="1s").wait(120)
        assert [job["attempts"] for job in task.jobs()] == [0]
    finally:
        untraced.terminate()
        untraced.wait()
    with pytest.raises(tess.UsageError, match="must be traced"):
        tess.Executor(env={"TESS_TRACE": "0"})


def test_a_result_of_release_0_8_is_joined_and_judged_as_it_was(tmp_path):
    def stored(name, **evidence):
        old = {"witnesses": [{"events": b""}], "flaws": {}, "added": set(), "files": set(), "ranges": 1} | evidence
        value = {"n": 2, "rows": [name], "h": np.ones(2)}
        (tmp_path / name).write_bytes(b"".join(map(pickle.dumps, ([value], "[]", pickle.dumps(old)))))
        return tmp_path / name

    evidence, flaws = witness.Evidence(), {"result['n']": " is not a sum"}
    files = stored("a"), stored("b", flaws=flaws)
    both = joins.reduced((part for file in files for part in results.parts(file, {}, evidence)), None)
    np.testing.assert_equal(both.value, {"n": 4, "rows": ["a", "b"], "h": [2, 2]})
    assert not evidence.faults
    results.parts(stored("c", flaws=flaws, added={"result['n']"}), {}, evidence)
    assert evidence.faults == {"result['n'] is not a sum"}


def test_the_modules_import_each_other_in_no_circle():
    def imported(file):
        for node in ast.walk(ast.parse(file.read_text())):
            if isinstance(node, ast.ImportFrom) and node.module.partition(".")[0] == "tess":
                yield from [node.module[5:]] if node.module != "tess" else (alias.name for alias in node.names)
            elif isinstance(node, ast.Import):
                yield from (alias.name[5:] or "__init__" for alias in node.names if alias.name.startswith("tess"))

    graph = {file.stem: set(imported(file)) for file in Path(tess.__file__).parent.glob("*.py")}
    assert {*graphlib.TopologicalSorter(graph).static_order()} == graph.keys()


def by_event(events):
    return tess.Sum(sum(np.random.default_rng(n).random(n % 3).sum() for n in events.number.tolist()))


def of_root(make):
    def fn(events, chunk):
        rng = make(__import__("ROOT"), chunk)
        return tess.Sum(sum(rng.Gaus() for _ in range(len(events))))

    return fn


def series(events):
    return __import__("pandas").Series(events.number.to_numpy())


def advanced(events, chunk):
    stream = np.random.PCG64(chunk.file_seed).advance(chunk.first)
    return tess.Sum(np.random.Generator(stream).random(len(events)).sum())


ONE_SEED = {
    "constant": lambda events: tess.Sum(np.random.default_rng(42).random(len(events)).sum()),
    "by file": lambda events, chunk: tess.Sum(default_rng(len(chunk.path)).random(len(events)).sum()),
    "replicas": lambda events: tess.Sum([default_rng(i).poisson(1, len(events)).sum() for i in range(5)]),
    "numpy's": lambda events: tess.Sum(np.random.seed(1) or np.random.rand(len(events)).sum()),
    "Python's": lambda events: tess.Sum(sum(random.Random(1).choices([0, 1], k=len(events)))),
    "the old class": lambda events: tess.Sum(np.random.RandomState(1).rand(len(events)).sum()),
    "another kind": lambda events: tess.Sum(np.random.Generator(np.random.Philox(1)).random(len(events)).sum()),
    "a package's": lambda events: tess.Sum(series(events).sample(frac=0.5, random_state=1).sum()),
    "after a sound one": lambda events, chunk: tess.Sum(
        default_rng(chunk.seed).random() * np.random.RandomState(1).normal(size=len(events)).sum()
    ),
    "for rare events": lambda events: tess.Sum(default_rng(1).random(int(np.sum(events.number % 500 > 480))).sum()),
    "ROOT's second": of_root(lambda root, chunk: root.TRandom2(1)),
    "ROOT's MixMax": of_root(lambda root, chunk: root.TRandomMixMax(1)),
    "ROOT's default": of_root(lambda root, chunk: root.TRandom3()),
    "ROOT's": of_root(lambda root, chunk: root.gRandom.SetSeed(7) or root.gRandom),
}
OWN_SEEDS = {
    "variations": lambda events: tess.Sum(len(events) * default_rng(42).normal(1, 0.1, 20)),
    "by range": lambda events, chunk: tess.Sum(default_rng(chunk.seed).random(len(events)).sum()),
    "by the system": lambda events: tess.Sum(default_rng().random(len(events)).sum()),
    "by event": by_event,
    "by its first event": lambda events: tess.Sum(default_rng(events.number[0]).random(len(events)).sum()),
    "by its last event": lambda events: tess.Sum(default_rng(events.number[-1]).random(len(events)).sum()),
    "a package's by range": lambda events, chunk: tess.Sum(
        series(events).sample(frac=1, random_state=chunk.seed).sum()
    ),
    "advanced to the range": advanced,
    "ROOT by range": of_root(lambda root, chunk: root.TRandom3(chunk.seed)),
    "ROOT by the system": of_root(lambda root, chunk: root.TRandom3(0)),
}


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize("name", [*ONE_SEED, *OWN_SEEDS])
@pytest.mark.filterwarnings("ignore:.*another at each run:tess.Unchecked")
def test_ranges_may_not_give_their_events_the_same_random_numbers(name):
    setup = (lambda: __import__("ROOT").gROOT) if "ROOT" in name and pytest.importorskip("ROOT") else None
    if "package" in name:
        pytest.importorskip("pandas")
    task = tess.map((ONE_SEED | OWN_SEEDS)[name], "tree", columns="number", entries_per_step=500, setup=setup)
    with pytest.raises(tess.TaskFailed, match="from the same seed") if name in ONE_SEED else contextlib.nullcontext():
        task.result()


@pytest.mark.xfail(reason="5050: compiled code keeps it to itself", raises=pytest.fail.Exception, strict=True)
@pytest.mark.usefixtures("grid")
def test_nor_with_a_generator_that_no_object_of_pythons_stands_for():
    def fn(events):
        (libc := ctypes.CDLL(None)).srand48(1)
        return tess.Sum(sum(libc.lrand48() for _ in range(len(events))))

    with pytest.raises(tess.TaskFailed):
        tess.map(fn, "tree").result()


@pytest.mark.xfail(reason="3325: chunk.seed has 32 bits", raises=AssertionError, strict=True)
def test_no_two_ranges_share_a_seed():
    assert tess.Chunk(file_seed=1, first=0).seed != tess.Chunk(file_seed=0, first=2654435761).seed


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize("look", [lambda: os.path.expandvars("$YEAR/cuts"), lambda: os.getenv("year".upper())])
def test_a_variable_is_missed_however_the_function_spells_it(monkeypatch, look):
    monkeypatch.setenv("YEAR", "2018")
    task = tess.map(lambda events: {look()}, "tree", check=False)
    with pytest.raises(tess.TaskFailed, match="lacks the variable YEAR"):
        task.result()


def test_tables_with_other_columns_are_not_joined_end_to_end():
    pd = pytest.importorskip("pandas")
    a, b, c = (joins.Part(pd.DataFrame([[1, 2]], columns=list(names)), "Concat") for names in ("xy", "yx", "xz"))
    assert joins.join(a, b).value.to_dict("list") == {"x": [1, 2], "y": [2, 1]}
    with pytest.raises(tess.command.Refusal, match="columns differ"):
        joins.join(a, c)


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize("is_emptied", [False, True])
@pytest.mark.parametrize("seed", [lambda events: (events[0], None)[1], lambda _: list(os.urandom(8))])
@pytest.mark.filterwarnings("ignore:.*another at each run:tess.Unchecked")
def test_a_kept_total_of_random_numbers_is_refused_though_their_seed_is_the_systems(seed, is_emptied):
    """The first kind cannot be called for no events, and the seeds of the second cannot be given again."""

    def fn(events):
        sums[:] = sums * (not is_emptied) + default_rng(seed(events)).random((len(events), 3)).sum(axis=0)
        return tess.Sum(sums)

    sums = np.zeros(3)
    with contextlib.nullcontext() if is_emptied else pytest.raises(tess.TaskFailed, match="earlier calls have left"):
        assert (abs(tess.map(fn, "tree", entries_per_step=500).result() - 1900) < 200).all()


def random_total(kind, is_emptied):
    """Its seeds cannot be given again, it cannot be called for no events, and its steps have no drift."""
    sums, named, total = np.zeros(3), {"sum": 0.0}, 0.0

    def fn(events):
        nonlocal total
        new = default_rng([events.number[0], *os.urandom(8)]).normal(size=len(events)).sum()
        sums[:], named["sum"], total = (old * (not is_emptied) + new for old in (sums, named["sum"], total))
        return tess.Sum((sums, named["sum"], total)[kind])

    return fn


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_kept_total_is_refused_whatever_its_numbers_come_from(is_emptied):
    for task in [tess.map(random_total(kind, is_emptied), "tree", check=False) for kind in range(3)]:
        with contextlib.nullcontext() if is_emptied else pytest.raises(tess.TaskFailed, match="earlier calls have"):
            assert np.abs(task.result()).max() < 400


@pytest.mark.usefixtures("grid")
def test_no_check_leaves_the_guards_in_the_jobs():
    filled, seeded = (tess.map(fn, "tree", check=False) for fn in (keeping(1, [5]), ONE_SEED["constant"]))
    for task, said in ((filled, "earlier calls have left"), (seeded, "from the same seed")):
        with pytest.raises(tess.TaskFailed, match=said):
            task.result()


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize("is_filled", [False, True])
def test_a_large_array_may_be_read_but_not_filled(is_filled):
    def fn(events):
        if is_filled:
            table[-1, -1] += len(events)
        return tess.Sum(table[-1, -1] + len(events))

    table = np.zeros((1500, 1500))
    with pytest.raises(tess.TaskFailed, match="earlier calls have left") if is_filled else contextlib.nullcontext():
        assert tess.map(fn, "tree", check=False).result() == 3800


@pytest.mark.usefixtures("grid")
def test_an_object_of_roots_may_not_be_filled():
    def fn(events):
        efficiency.Fill(True, 0.5)
        return tess.Sum(efficiency.GetTotalHistogram().GetEntries())

    efficiency = pytest.importorskip("ROOT").TEfficiency("e", "", 1, 0, 1)
    with pytest.raises(tess.TaskFailed, match="earlier calls have left"):
        tess.map(fn, "tree", check=False, memory="1GB").result()


@pytest.mark.usefixtures("grid")
def test_a_reduce_of_the_users_does_not_excuse_a_kept_total():
    cutflow = collections.Counter()
    with pytest.raises(tess.TaskFailed, match="what earlier calls have left behind"):
        tess.map(lambda events: cutflow.update(all=len(events)) or cutflow, "tree", reduce=lambda a, b: a + b).result()


@pytest.mark.usefixtures("grid")
def test_a_function_may_keep_threads_and_a_table_that_it_loads_once():
    pool, table = functools.cache(lambda: ThreadPoolExecutor(1)), []

    def fn(events):
        table[:] = table or [2]
        return tess.Sum(pool().submit(len, events).result() * table[0])

    assert tess.map(fn, "tree", check=60).result() == 7600
    with pytest.raises(tess.UsageError):
        tess.map(fn, "tree", deliver="")


def test_evidence_of_other_releases_is_read():
    seen = dict.fromkeys(("where", "entries", "events", "answer", "reached", "probes", "seconds", "machine", "chunk"))
    of_07 = {name: set() for name in ("lacks", "import_lacks", "reached", "gaps", "optional", "columns")}
    assert witness.Evidence.loads(pickle.dumps(of_07 | {"witnesses": [seen]})) == witness.Evidence()


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize("kind", ["TRandomMixMax", "TRandomRanluxpp", "TRandom1"])
def test_roots_shared_generator_may_be_of_any_class(kind):
    def setup():
        root = __import__("ROOT")
        root.gRandom = kept[0] = getattr(root, kind)(1234)

    kept = [pytest.importorskip("ROOT") and None]
    with tess.Executor(setup=setup, memory="1GB") as grid:
        assert SHARED in str(grid.submit(lambda: __import__("ROOT").gRandom.Rndm()).exception())
