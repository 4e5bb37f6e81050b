"""What a job returns is loaded as data. Each forged result here would only make a marker in the test's own folder."""

import collections
import dataclasses
import datetime
import decimal
import enum
import functools
import os
import pickle
import subprocess
import sys
import zoneinfo
from importlib.util import find_spec

import awkward as ak
import numpy as np
import pytest

import tess
from tess import comparing, loading, results


class Calls:
    def __init__(self, *reduced):
        self.reduced = reduced

    def __reduce__(self):
        return self.reduced


def foreign_function(path):
    return eval(f"lambda: open({path!r}, 'w')", {"__name__": "__main__"})


FORGED = {
    "eval": lambda path: Calls(eval, (f"open({path!r}, 'w')",)),
    "a command": lambda path: Calls(os.system, (f"touch {path}",)),
    "a class": lambda path: Calls(subprocess.Popen, (["touch", path],)),
    "a class of numpy's": lambda path: Calls(np.memmap, (path, "u1", "w+", 0, 1)),
    "a maker that is given one": lambda path: Calls(np.ma.core._mareconstruct, (np.memmap, np.memmap, path, "u1")),
    "a pickle in a pickle": lambda path: Calls(pickle.loads, (pickle.dumps(Calls(open, (path, "w"))),)),
    "code": lambda path: Calls(functools.partial(foreign_function(path)), ()),
    "code for later": lambda path: collections.defaultdict(foreign_function(path)),
    "a call for later": lambda path: collections.defaultdict(functools.partial(open, path, "w")),
    "a class with code": lambda path: type(
        "A", (), {"__setstate__": lambda *_: os.mkdir(path), "__getstate__": bool}
    )(),
    "an attribute": lambda path: Calls(getattr, (Region, "__class__")),
    "a change to a class": lambda path: Calls(getattr, (Region, "A"), {"_value_": 5}),
}


@pytest.mark.parametrize("name", FORGED)
def test_nothing_that_a_job_brings_is_run(tmp_path, name):
    with pytest.raises(tess.Error):
        loading.Loader(results.dumps([FORGED[name](str(tmp_path / "marker"))]), {}).load()
    assert not os.listdir(tmp_path)


def test_nor_can_it_reach_the_sessions_state_through_an_own_module():
    forged = f"c{__name__}\nos.environ\nVTESS_FORGED\nV1\ns.".encode()
    with pytest.raises(tess.Error):
        loading.Loader(forged, {}).load()
    assert "TESS_FORGED" not in os.environ


Region, Pair = enum.Enum("Region", "A B", module=__name__), collections.namedtuple("Pair", "a b")


@dataclasses.dataclass(frozen=True)
class Yield:
    events: int


def kinds_of_data():
    yield from (1, 2.5j, b"a", range(3), {frozenset({1})}, collections.Counter("aa"), Region.A, Pair(1, 2), Yield(1))
    yield from (
        datetime.datetime.now(zoneinfo.ZoneInfo("UTC")),
        decimal.Decimal(1),
        KeyError("a"),
        collections.defaultdict(int),
    )
    yield from (
        np.arange(3.0),
        np.float32(1),
        np.array(["a"]),
        np.zeros(2, [("a", "i4")]),
        np.ma.masked_less([1, 2], 2),
    )
    yield from (np.polynomial.Polynomial([1, 2]), np.array([{}, None]), np.datetime64("2020"), np.rec.array([(1, 2)]))
    yield from (ak.Array([{"a": [1, 2]}]), ak.Record({"a": 1}), np.linalg.eigh(np.eye(2)))
    if find_spec("pandas"):
        pd = __import__("pandas")
        table = pd.DataFrame(
            {"s": ["a"], "c": pd.Categorical(["x"]), "t": pd.to_datetime([1], utc=True), "i": pd.array([1])}
        )
        yield from (table, table.set_index(["s", "i"]), table.set_index("t").i, pd.cut([1], 2), pd.Timestamp(0))


def test_data_comes_whole():
    for value in kinds_of_data():
        data = results.dumps(value)
        loaded, plain = loading.Loader(data, {}).load(), pickle.loads(data)
        assert type(loaded) is type(plain) and repr(loaded) == repr(plain)


def test_a_function_stands_for_the_sessions_own():
    def fn(size):
        return collections.defaultdict(lambda: np.zeros(size), a=1), collections.defaultdict(
            functools.partial(np.ones, 2)
        )

    zeros, ones = loading.Loader(results.dumps(fn(3)), {}).load()
    assert not comparing.differing(
        comparing.flatten([zeros["a"], zeros["b"], ones["b"]]), comparing.flatten([1, [0] * 3, [1] * 2])
    )


def test_roots_objects_come_unless_it_would_compile_them():
    root = pytest.importorskip("ROOT")
    (histogram := root.TH1D("loaded", "", 1, 0, 1)).Fill(0.5)
    assert loading.Loader(results.dumps(histogram), {}).load().GetEntries() == 1
    histogram.GetListOfFunctions().Add(line := root.TF1("line", "x", 0, 1))
    for value in (line, histogram):
        with pytest.raises(loading.NoData, match="with code in it"):
            loading.Loader(results.dumps(value), {}).load()
    histogram.GetListOfFunctions().Remove(line)


@pytest.mark.usefixtures("grid")
def test_a_session_refuses_what_is_no_data_until_it_trusts_the_machines(tmp_path):
    script = """import email.message, tess
def fn(events): return tess.Same(email.message.Message)
for check in (True, False):
    try: (task := tess.map(fn, "tree", check=check)).result()
    except tess.Error as error: print("trust_results" in str(error))
with tess.Executor() as calls:
    print("trust_results" in str(calls.submit(email.message.Message).exception()))
tess.trust_results()
print(task.result() is tess.map(fn, "tree").result() is email.message.Message)"""
    assert subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, text=True) == "True\n" * 4
