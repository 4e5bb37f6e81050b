"""What does not add up over ranges is found, and what does is left alone."""

import collections
import functools
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import awkward as ak
import numpy as np
import pytest

import tess
from tess import forks, parcel, trials

RNG = np.random.default_rng(1)
EVENTS = ak.Array({"number": np.arange(600), "x": RNG.exponential(30, 600), "w": RNG.normal(0, 1, 600).astype("f4")})


def flaw(fn, reduce=None, events=EVENTS, rare=frozenset()):
    work = parcel.Work(fn, reduce, None, None, True, tess.chunk.is_wanted(fn))
    order = trials.Order(events, tess.Chunk(last=len(events), file_seed=7), min(len(events), 300), len(events), rare)
    flaws, failure, _ = trials.Trial(work, {}, order).outcome()
    assert not failure
    return min(map("".join, flaws.items()), default="")


def smeared(events, rng):
    x = events.x.to_numpy() * rng.normal(1, 0.02, len(events)) + rng.normal(0, 0.1, len(events))
    return {"h": np.histogram(x, 500, (0, 100))[0], **{cut: int((x > cut).sum()) for cut in range(0, 200, 5)}}


def scaled_in_place(events):
    events.x.to_numpy()[:] *= 2
    events["x"] = events.x + 1
    return ak.sum(events.x)


class Extremes:
    def __init__(self, most, ranges):
        self.most, self.ranges, self.lumi = most, ranges, 59.7

    def __add__(self, other):
        return Extremes(max(self.most, other.most), self.ranges + other.ranges)


NO_SUMS = {
    "result['lumi']": lambda e: {"n": len(e), "lumi": 59.7},
    "result['tiny']": lambda e: {"n": 1e9 * len(e), "tiny": 1e-12},
    "result[1]": lambda e: np.array([len(e) * random.random(), 59.7]),
    "result['a']['centres']": lambda e: {"a": {"centres": ak.Array([0.5, 1.5])}},
    "result['mean']": lambda e: {"mean": ak.mean(e.x)},
    "result['most']": lambda e: {"most": ak.max(e.x)},
    "result['error']": lambda e: {"error": np.sqrt(ak.sum(e.w**2))},
    "result['density']": lambda e: {"density": np.histogram(e.x.to_numpy(), 5, (0, 100), density=True)[0]},
    "result['own bins']": lambda e: {"own bins": np.histogram(e.x.to_numpy(), 20)[0]},
    "result['near 0']": lambda e: {"near 0": ak.mean(e.w)},
    "result['smeared']": lambda e: {"smeared": ak.mean(e.x * RNG.normal(1, 0.02, len(e)))},
    "result['rare']": lambda e: {"n": n, "rare": 59.7} if (n := ak.sum(e.number == 3)) else None,
    "result['edges']": lambda e: dict(zip(("n", "edges"), np.histogram(e.x.to_numpy(), 4), strict=True)),
    "result['xsec']": lambda e, chunk: smeared(e, np.random.default_rng(chunk.seed)) | {"xsec": 2},
}
SOUND = {
    "a count": len,
    "nothing": lambda e: None,
    "weights that cancel": lambda e: [ak.sum(e.w), np.histogram(e.x.to_numpy(), [0, 1, 90], weights=e.w)[0]][1],
    "32-bit sums": lambda e: np.cumsum(np.full(len(e), 0.1, "f4"))[-1],
    "an empty histogram": lambda e: np.zeros(5),
    "values of events": lambda e: e.x.tolist(),
    "a record of each range": lambda e, chunk: [{"n": len(e), "at": (chunk.first, chunk.last), "lumi": 59.7}],
    "a set": lambda e: {59.7, len(e)},
    "once for each file": lambda e, chunk: {"files": int(chunk.first == 0)},
    "a clock": lambda e: [time.time(), time.monotonic()],
    "a class that knows better": lambda e: Extremes(ak.max(e.x), [{"n": len(e)}]),
    "events that are changed": scaled_in_place,
    "the chunk's seed": lambda e, chunk: smeared(e, np.random.default_rng(chunk.seed)),
    "a seed from the events": lambda e: smeared(e, np.random.default_rng(e.number[0])),
    "a fixed seed": lambda e: smeared(e, np.random.default_rng(5)),
    "a seed from the place": lambda e, chunk: np.random.default_rng(chunk.first).random(len(e)).sum(),
    "a seed from all the events": lambda e: np.random.default_rng(ak.sum(e.number)).poisson(1, (len(e), 99)).sum(0),
    "a generator that goes on": lambda e: smeared(e, RNG),
}


@pytest.mark.parametrize("way", NO_SUMS)
def test_what_is_no_sum_is_named(way):
    assert (found := flaw(NO_SUMS[way])).startswith(way) and "reduce=" in found


@pytest.mark.parametrize("name", SOUND)
@pytest.mark.parametrize("entries", [1, 2, 12, 600])
def test_sound_work_passes(name, entries):
    assert flaw(SOUND[name], events=EVENTS[:entries]) == ""


@pytest.mark.parametrize("number", [3, 555])
def test_an_array_of_rare_events_is_named(number):
    def search(events):
        return {"found": found} if len(found := events.number[events.number == number]) else None

    assert flaw(search, rare={"result['found']"}).startswith("result['found'] is an array whose shape follows")


def test_the_maximum_of_a_rare_selection_is_named():
    assert flaw(lambda events: ak.max(events.x[events.number == 3]))


def test_a_function_may_drop_repeated_events():
    assert flaw(lambda events: len(np.unique(events.number.to_numpy()))) == ""


def test_a_mean_of_random_numbers_near_0_is_named():
    assert flaw(lambda events, chunk: np.random.default_rng(chunk.seed).normal(0, 1, len(events)).mean())


def test_a_trial_does_not_wait_long_for_a_lost_thread():
    work = parcel.Work(lambda _: signal.pause(), None, None, None, True)
    trial = trials.Trial(work, {}, trials.Order(EVENTS, tess.Chunk(), 10, 10))
    with pytest.raises(forks.Lost, match="ended the fork"):
        forks.run(lambda: trial.outcome(patience=1), 300)


@pytest.mark.usefixtures("grid")
def test_a_number_is_refused_only_if_it_has_been_added():
    def by_file(events, chunk):
        return {chunk.path: float(ak.mean(events.number))}

    whole, cut = (tess.map(by_file, "tree", columns="number", entries_per_step=n) for n in (2500, 1000))
    by_event = tess.map(lambda e: dict.fromkeys(e.number.tolist(), 2), "tree", columns="number", entries_per_step=999)
    assert list(whole.result().values()) == [499.5, 2249.5, 3649.5]
    assert by_event.result() == dict.fromkeys(range(3800), 2)
    with pytest.raises(tess.TaskFailed, match="not a sum"):
        cut.result()


@pytest.mark.usefixtures("grid")
def test_a_function_that_keeps_threads_is_tried_in_a_new_process(tmp_path, monkeypatch):
    @functools.cache
    def pool():
        return ThreadPoolExecutor(1)

    def count(events):
        return pool().submit(len, events).result() * os.path.getsize("gain")

    monkeypatch.chdir(tmp_path)
    (tmp_path / "gain").write_text("..")
    sound, unsound = (tess.map(fn, "tree", send="gain") for fn in (count, lambda e: {"n": count(e), "lumi": 2}))
    assert sound.result() == 7600
    with pytest.raises(tess.TaskFailed, match=r"result\['lumi'\] is not a sum"):
        unsound.result()


@pytest.mark.usefixtures("grid")
def test_a_delivered_result_that_could_not_be_tried_says_so_in_its_log():
    def fn(events):
        assert ak.all(events.number[1:] > events.number[:-1])
        return len(events)

    (task := tess.map(fn, "tree", deliver="disk:untried")).wait()
    assert "this result is unchecked" in subprocess.getoutput(f"tess logs {task.final_id}.0") + subprocess.getoutput(
        f"tess logs {task.id}.0"
    )
    with pytest.warns(tess.Unchecked, match="could not be tried"):
        assert task.result() == 3800
    with pytest.raises(tess.UsageError):
        tess.map(fn, "tree", deliver="")


def test_a_reduce_of_the_users_may_do_as_it_likes_with_constants():
    assert flaw(lambda e: 1, reduce=lambda a, b: a + b) == ""


@pytest.mark.parametrize("reduce", [None, lambda a, b: a + b])
def test_what_is_kept_between_calls_is_named(reduce):
    cutflow, names, sums = collections.Counter(), [], np.zeros(3)
    assert flaw(lambda e: cutflow.update(all=len(e)) or cutflow, reduce).startswith("result['all'] grows")
    assert flaw(lambda e: names.append("a") or names, reduce).startswith("the result grows")
    assert flaw(lambda e: np.add(sums, RNG.random(3), out=sums), reduce).startswith("result grows")


@pytest.mark.usefixtures("grid")
def test_a_map_refuses_a_constant_wherever_it_has_added_it():
    def fn(events):
        return {"n": len(events), "lumi": 2}

    task, alone = (tess.map(fn, name, columns="*", entries_per_step=100_000) for name in ("tree", "wide"))
    for ask in (task.result, task.partial, tess.map(fn, "tree", deliver="disk:constant").wait):
        with pytest.raises(tess.TaskFailed, match=r"result\['lumi'\] is not a sum"):
            ask()
    assert task.result(check=False) == {"n": 3800, "lumi": 6}
    assert alone.result() == {"n": 100_000, "lumi": 2}


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize("passes", [slice(None), slice(1700, 1712)])
def test_a_map_refuses_a_kept_counter_even_of_rare_events(passes):
    cutflow, wanted = collections.Counter(), np.arange(3800)[passes]

    def fn(events):
        cutflow["passed"] += int(np.isin(events.number.to_numpy(), wanted).sum())
        return cutflow

    with pytest.raises(tess.TaskFailed, match="grows with each call"):
        tess.map(fn, "tree", columns="number", entries_per_step=100).result()


@pytest.mark.usefixtures("grid")
def test_a_map_refuses_a_mean_though_its_first_ranges_are_tiny():
    with pytest.raises(tess.TaskFailed, match="not a sum"):
        tess.map(lambda events: ak.mean(events.number), "tree", columns="number").result()


@pytest.mark.usefixtures("grid")
def test_a_trial_writes_nothing():
    def fn(events):
        with open("calls", "a+") as file:
            print(len(events), file=file)
            file.seek(0)
            return {"n": len(events), "lengths": set(file.read().split())}

    assert tess.map(fn, "tree", columns="number", chunk_size=100, entries_per_step=500).result()["lengths"] == {"100"}
