"""A function gets only some columns where nothing that it does could tell."""

import functools
import json
import subprocess

import awkward as ak
import numpy as np
import pytest

import tess
from tess import columns


def helper(_other, events):
    return events.c


def selects(events):
    mask = (events.a > 1) | (events.a < 0)
    mask &= events["b"] < 2
    good = events[mask][ak.any(events.d > 0, axis=1)]
    events = good[:10]
    return [len(events), helper(0, good), [events.e * scale for scale in (1, 2)]]


def by_variable(events):
    name = events.a > 1
    name = "b"
    return events[name]


def by_frame(events):
    return eval("events.a")


def passes_on(events):
    return events


def registered(_cut):
    return lambda fn: fn


@registered(lambda events: events.a > 1)
def decorated(events):
    return events.fields


SURE = [
    (selects, "abcde"),
    (functools.partial(helper, 0), "c"),
    (lambda events: len(events), ""),
    (lambda events: events[~events.a].b, "ab"),
]
DOUBTFUL = [
    by_variable,
    by_frame,
    passes_on,
    decorated,
    len,
    lambda events: passes_on(events).a,
    lambda events: events.fields,
    lambda events: events.a if "a" in ak.fields(events) else 0,
    lambda events: events[events.a > 0],
    lambda events: [events[name] for name in "ab"],
    lambda events: events[f"{1}_pt"],
    lambda events: events[["a", "b"]],
    lambda events: hasattr(events, "a"),
    lambda events: helper(*[0], events),
    lambda events, chunk: events[chunk],
    lambda *events: events[0].a,
]


def test_columns_are_found_only_where_there_is_no_doubt():
    assert [columns.used_by(fn) for fn, _ in SURE] == [tuple(names) for _, names in SURE]
    assert [columns.used_by(fn) for fn in DOUBTFUL] == [None] * len(DOUBTFUL)


def test_a_source_that_has_been_edited_says_nothing(tmp_path):
    (file := tmp_path / "edited.py").write_text("def fn(events): return events.a")
    exec(compile("def fn(events): return events.b", str(file), "exec"), names := {})
    assert columns.used_by(names["fn"]) is None


def first_or_absent(events):
    try:
        return tess.Sum(float(ak.sum(events.absent)))
    except AttributeError:
        return tess.Sum(float(ak.sum(events.x0)))


def cuts_by_jets(events):
    try:
        return tess.Sum(len(events[events.Jet_pt > 100]))
    except IndexError:
        return tess.Sum(len(events[ak.any(events.Jet_pt > 100, axis=1)]))


def test_a_jagged_cut_of_events_fails_as_it_does_with_all_columns(grid):
    skim = tess.map(lambda events: events[["Jet_pt", "number"]], "tree", write="skim.parquet")
    expected = sum(n > 200 and n % 3 > 0 for n in range(3800))
    for over in ({"dataset": "tree"}, {"input_task": skim, "glob": "skim.parquet"}):
        assert tess.map(cuts_by_jets, chunk_size=1000, **over).result() == expected


def test_a_map_reads_only_the_columns_that_it_uses(grid):
    task = tess.map(first_or_absent, "wide")
    assert task.result() == pytest.approx(np.random.default_rng(0).random(100_000).sum())
    attempts = json.loads(subprocess.check_output(["tess", "show", "--json", f"{task.id}.0"]))["jobs"][0]["attempts"]
    assert max(attempt["usage"]["read_bytes"] for attempt in attempts) < 4e6  # of 15 MB, and each range reads a basket


def replaced(events):
    return tess.Same(len(events.number) < 0)


def calls_replaced(events):
    return replaced(events)


def test_a_setup_may_replace_what_the_function_calls(grid):
    def setup():
        calls_replaced.__globals__["replaced"] = lambda events: tess.Same("Jet_pt" in events.fields)

    assert tess.map(calls_replaced, "tree", setup=setup, check=False).result() is True
