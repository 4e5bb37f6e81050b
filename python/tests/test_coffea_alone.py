"""What tess.coffea does around a processor, with stand-ins for the three names that it takes from coffea."""

import collections
import functools
import importlib.util
import operator
import subprocess
import sys
import threading
from types import SimpleNamespace

import numpy as np
import pytest

import tess.mapping
from tess.anew import Mould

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
        self.output, self.model = collections.Counter(), threading.Lock()

    def process(self, events):
        with self.model:
            self.output.update({"events": len(events)})
        return self.output


def test_each_chunk_has_a_new_processor(run):
    assert run(Keeping(), "tt") == {"events": 60}


def test_a_processors_copies_share_its_generator_so_that_a_draw_shows():
    bits = np.random.PCG64(1)
    assert Mould(SimpleNamespace(dice=np.random.Generator(bits))).copy().dice.bit_generator is bits


@pytest.mark.usefixtures("grid")
def test_a_job_calls_a_function_that_asks_for_it_for_an_empty_file():
    fn = functools.partial(lambda _events, chunk: {chunk.path: tess.Sum(chunk.last - chunk.first)})
    vars(fn)[tess.parcel.READS] = lambda _url: []
    assert tess.map(fn, "tree", columns=[], check=False).result()["tree/part 1.root"] == 0


def test_an_empty_sample_is_left_out(run):
    assert run(len, ["empty", "tt"]) == 60
    with pytest.raises(tess.Error, match="any entries"):
        run(len, "empty")


STAND_IN = {
    "__init__.py": "",
    "processor.py": "def accumulate(values): return sum(values)",
    "nanoevents.py": """\
import types
class NanoAODSchema: pass
class NanoEventsFactory:
    def from_root(file, treepath, entry_start, entry_stop, **options):
        read = lambda: file[treepath].arrays(["number"], entry_start=entry_start, entry_stop=entry_stop)
        return types.SimpleNamespace(events=read)
""",
}
SESSION = """\
import json, numpy as np, tess.coffea
class Smearing:
    def __init__(self): self.rng = np.random.default_rng(1)
    def process(self, events): return self.rng.normal()
vars(json)["cut"] = 25
for processor in (lambda e: int(sum(e.number)), lambda e: int(sum(e.number > getattr(json, "cut", 0))), Smearing()):
    try: print(tess.coffea.run(processor, "tree", send="coffea", entries_per_step=1000, check=60))
    except tess.TaskFailed as error: print(" ".join(str(error).split()))
"""


@pytest.mark.usefixtures("grid")
def test_a_processor_is_compared_with_the_session_and_held_to_the_rules(tmp_path):
    (tmp_path / "coffea").mkdir()
    for name, text in STAND_IN.items():
        (tmp_path / "coffea" / name).write_text(text)
    command = [sys.executable, "-W", "error::UserWarning", "-c", SESSION]
    sound, lacking, drawing = subprocess.check_output(command, cwd=tmp_path, text=True).splitlines()
    assert sound == str(sum(range(3800)))
    assert "999 in the job, and 974 here" in lacking and "jobs cannot share" in drawing
