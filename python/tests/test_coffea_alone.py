"""What tess.coffea does around a processor, with stand-ins for the three names that it takes from coffea."""

import collections
import functools
import importlib.util
import operator
import sys
import threading
from types import SimpleNamespace

import numpy as np
import pytest

import tess

RANGES = {"tt": [(0, 10), (10, 30), (30, 60)], "empty": []}


@pytest.fixture
def run(monkeypatch):
    def from_root(_file, entry_start, entry_stop, **_options):
        return SimpleNamespace(events=lambda: range(entry_start, entry_stop))

    def accumulate(values):
        return functools.reduce(operator.add, list(values) or [None])

    def map_here(fn, dataset, _tree, _columns, reduce, **_options):
        answers = [fn(None, chunk=tess.Chunk(first=first, last=last)) for first, last in RANGES[dataset]]
        results = {dataset: functools.reduce(reduce, answers)} if answers else {}
        return type("Done", (tess.MapTask,), {"results": lambda *_, **__: dict(results), "cancel": id})(1)

    events = SimpleNamespace(NanoAODSchema=None, NanoEventsFactory=SimpleNamespace(from_root=from_root))
    monkeypatch.setitem(sys.modules, "coffea.nanoevents", events)
    monkeypatch.setitem(sys.modules, "coffea.processor", SimpleNamespace(accumulate=accumulate))
    monkeypatch.setattr(tess.mapping, "map", map_here)
    module = importlib.util.module_from_spec(spec := importlib.util.find_spec("tess.coffea"))
    spec.loader.exec_module(module)
    module._open = lambda _url: SimpleNamespace(file=SimpleNamespace(uuid=""))
    return module.run


class Keeping:
    def __init__(self):
        self.output, self.model, self.dice = collections.Counter(), threading.Lock(), np.random.default_rng()

    def process(self, events):
        with self.model:
            self.output.update({"events": len(events), self.dice.random(): 1})
        return self.output


def test_each_chunk_has_a_new_processor_and_new_random_numbers(run):
    out = run(Keeping(), "tt")
    assert out.pop("events") == 60 and list(out.values()) == [1, 1, 1]


@pytest.mark.usefixtures("grid")
def test_a_job_calls_a_function_that_asks_for_it_for_an_empty_file():
    fn = functools.partial(lambda _events, chunk: {chunk.path: chunk.last - chunk.first})
    vars(fn)[tess.parcel.TAKES_EMPTY_FILES] = True
    assert tess.map(fn, "tree", columns=[], check=False).result()["tree/part 1.root"] == 0


def test_an_empty_sample_is_left_out(run):
    assert run(len, ["empty", "tt"]) == 60
    with pytest.raises(tess.Error, match="any entries"):
        run(len, "empty")
