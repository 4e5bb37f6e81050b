"""Many analyses, each over files of several sizes: a sound one passes in silence, and any other is refused."""

import collections
import functools
import os
import pickle
import time
from types import SimpleNamespace

import awkward as ak
import numpy as np
import pytest

import tess
from tess import adding, parcel, trying
from tess.witness import Evidence

RNG, COUNT = np.random.default_rng(3), 2400
RARE = np.arange(COUNT) % 400 == 1  # at most one in a range
EVENTS = ak.Array(
    {
        "run": np.full(COUNT, 316_000, "u4"),
        "event": 10**9 + np.arange(COUNT, dtype="u8"),
        "muons": np.where(RARE, 2, RNG.integers(0, 4, COUNT)).astype("i4"),
        "pt": np.where(RARE, 500 + np.arange(COUNT) / 7, RNG.exponential(30, COUNT)).astype("f4"),
        "eta": RNG.normal(0, 1.2, COUNT),
        "w": RNG.choice([-0.7, 1.3], COUNT),
    }
)
LAYOUTS = {"large files": [[400, 400, 400], [400, 400]], "skims": [[1], [2], [40], [12, 25]]}  # by file, its ranges


def judge(fn, files, seconds=0.01):
    """Do as a job and result() do."""
    work = parcel.Work(fn, None, None, None, True, tess.chunk.is_wanted(fn))
    trials, evidence, answers, at = trying.Trials(SimpleNamespace(value=work, classes={})), Evidence(), [], 0
    for number, lengths in enumerate(files):
        for first, length in zip(np.cumsum([0, *lengths]).tolist(), lengths, strict=False):
            events, at, own = EVENTS[at : at + length], at + length, Evidence(ranges=1)
            chunk = tess.Chunk(path=f"d/it's {number}.root", first=first, last=first + length, file_seed=number + 1)
            answers.append(work.call(events, chunk))
            trials.after(trials.filled(answers[-1]), lambda events=events: events, chunk, seconds, own)
            evidence.add(Evidence.loads(own.dumps()))
    functools.reduce(functools.partial(adding.add, added=evidence.added), answers)
    return evidence.flaw() or evidence.doubt()


@pytest.fixture(autouse=True)
def without_limits_of_time(monkeypatch):
    def outcome(self, order, _seconds):
        return trying.trials.Trial(self._got.value, {}, order).outcome()

    monkeypatch.setattr(trying.Trials, "_outcome", outcome)
    for module in (trying, trying.trials):
        monkeypatch.setattr(module, "time", SimpleNamespace(**vars(time) | {"monotonic": float}))


def pt(events):
    return events.pt.to_numpy()


def rare(events):
    return events[(pt(events) > 450) & (events.muons.to_numpy() == 2)]


def distinct(events, *columns):
    keys = np.stack([events[column].to_numpy() for column in columns], axis=1)
    return events[np.unique(keys, axis=0, return_index=True)[1]]


def cutflow(events, picked):
    return {"all": len(events), "picked": len(picked), "pt": np.histogram(pt(picked), 20, (0, 1000))[0]}


def by_event(events):
    return dict(zip(events.event.tolist(), events.pt.tolist(), strict=True))


def noise(events, seed):
    return np.random.default_rng(seed).normal(0, 1, len(events))


def smeared(events, seed, by=0.02):
    return pt(events) * (1 + by * noise(events, seed))


def timed(events):
    began = time.perf_counter_ns()
    sum(range(20_000))
    return {"n": len(events), "seconds": (time.perf_counter_ns() - began) / 1e9}


def steadily_timed(events):
    began = time.monotonic()
    return {"n": len(events), "seconds": max(time.monotonic() - began, 1e-5)}


def scattered(events):
    scores = np.zeros(COUNT)
    scores[events.event.to_numpy() % 10**4] = pt(events)
    return scores


class Mean:
    def __init__(self, count, mean):
        self.count, self.mean = count, mean

    def __add__(self, other):
        return Mean(count := self.count + other.count, (self.count * self.mean + other.count * other.mean) / count)


SOUND = {
    "a cutflow": lambda e: cutflow(e, rare(e)),
    "weights and their squares": lambda e: {"w": ak.sum(e.w), "w2": ak.sum(e.w**2), "eta": ak.sum(e.eta)},
    "a scan beside a histogram": lambda e: {
        "pt": np.histogram(pt(e), 4, (0, 100))[0],
        "sums": pt(e).sum() * np.linspace(0.9, 1.1, 5),
    },
    "values by event": by_event,
    "flags by event, beside a count": lambda e: {"n": len(e), "ok": dict.fromkeys(rare(e).event.tolist(), True)},
    "values by event under their file": lambda e, chunk: {chunk.path: {"n": len(e), "picked": by_event(rare(e))}},
    "counts by file and by run": lambda e, chunk: {chunk.path: len(e), "runs": collections.Counter(e.run.tolist())},
    "arrays and means by range": lambda e, chunk: {"n": len(e), (chunk.path, chunk.first): {"pt": pt(e), "m": 2}},
    "a number once for each file": lambda e, chunk: {"n": len(e), "sumw": 17.5 * (chunk.first == 0)},
    "the first events of each file": lambda e, chunk: pt(e)[: max(0, 30 - chunk.first)].sum(),
    "their count among others": lambda e, chunk: np.array([len(e), len(e), len(pt(e)[: max(0, 30 - chunk.first)])]),
    "a histogram by entry": lambda e, chunk: np.histogram(np.arange(chunk.first, chunk.last), 24, (0, 1200))[0],
    "distinct events": lambda e: cutflow(e, distinct(e, "event")),
    "distinct rare events": lambda e: cutflow(e, distinct(rare(e), "event")),
    "only a count of those": lambda e: len(distinct(rare(e), "run", "event")),
    "rare events that are distinct in pt": lambda e: cutflow(e, distinct(rare(e), "pt")),
    "distinct events, smeared": lambda e, chunk: float(smeared(distinct(e, "event"), chunk.seed, 0.3).sum()),
    "noise for distinct events": lambda e, chunk: noise(distinct(e, "event"), chunk.seed).sum(),
    "a sum of noise": lambda e, chunk: noise(e, chunk.seed).sum(),
    "a smeared histogram": lambda e, chunk: np.histogram(smeared(e, chunk.seed, 0.3), 500, (0, 1000))[0],
    "the same with a fixed seed": lambda e: np.histogram(smeared(e, 42, 0.3), 500, (0, 1000))[0],
    "a smeared Counter": lambda e, chunk: collections.Counter((smeared(e, chunk.seed, 0.1) // 10).tolist()),
    "a smeared rare count": lambda e, chunk: int((smeared(e, chunk.seed, 0.1) > 520).sum()),
    "a much smeared rare sum": lambda e, chunk: smeared(rare(e), chunk.seed, 0.3).sum(),
    "that of distinct events": lambda e, chunk: smeared(distinct(rare(e), "event"), chunk.seed + len(e), 0.6).sum(),
    "a sum of rare noise": lambda e, chunk: noise(rare(e), chunk.seed).sum(),
    "a rare count with a fixed seed": lambda e: {str(cut): int((smeared(e, 1, 0.1) > cut).sum()) for cut in (500, 600)},
    "a count of listed events": lambda e: len(np.intersect1d(e.event.to_numpy(), 10**9 + np.array([5, 333, 700]))),
    "that in a cutflow": lambda e: np.array([len(e), len(np.intersect1d(e.event.to_numpy(), [10**9 + 700]))]),
    "a bootstrap": lambda e, chunk: np.random.default_rng(chunk.seed).poisson(1, (len(e), 50)).sum(0),
    "a prescale": lambda e, chunk: int((noise(e, chunk.seed) > 2).sum()),
    "the time taken": timed,
    "one that is always the same": steadily_timed,
    "a class that averages": lambda e, chunk: Mean(len(e), noise(e, chunk.seed).mean()),
    "a list of means": lambda e, chunk: {"n": len(e), "means": [float(noise(e, chunk.seed).mean())]},
}
UNSOUND = {
    "a constant": lambda e: 59.7,
    "a mean": lambda e: pt(e).mean(),
    "a mean near 0": lambda e: ak.mean(e.eta),
    "that in an array of sums": lambda e: np.array([len(e), ak.mean(e.eta)]),
    "an efficiency": lambda e: (pt(e) > 25).mean(),
    "a median": lambda e: np.median(pt(e)),
    "a spread": lambda e: pt(e).std(),
    "a minimum": lambda e: pt(e).min(),
    "the last event's number": lambda e: int(ak.max(e.event)),
    "a count of runs": lambda e: len(set(e.run.tolist())),
    "a range's own bins": lambda e: np.histogram(pt(e), 4)[1],
    "a smeared mean": lambda e: smeared(e, int(e.event[0])).mean(),
    "a much smeared maximum": lambda e, chunk: smeared(e, chunk.seed, 0.3).max(),
    "a much smeared efficiency": lambda e, chunk: (smeared(e, chunk.seed, 0.5) > 15).mean(),
    "a mean of noise": lambda e, chunk: noise(e, chunk.seed).mean(),
    "a mean residual": lambda e, chunk: (smeared(e, chunk.seed) - pt(e)).mean(),
    "a resolution": lambda e, chunk: (smeared(e, chunk.seed) - pt(e)).std(),
    "an error": lambda e: np.sqrt(ak.sum(e.w**2)),
    "an error of rare events": lambda e: np.sqrt(ak.sum(rare(e).w ** 2)),
    "a smeared error": lambda e, chunk: np.sqrt((smeared(e, chunk.seed) ** 2).sum()),
    "a maximum of rare events": lambda e: pt(rare(e)).max(initial=0),
    "a much smeared one": lambda e, chunk: smeared(rare(e), chunk.seed, 0.3).max(initial=0),
    "a much smeared mean of rare events": lambda e, chunk: ak.mean(
        smeared(rare(e), chunk.seed, 0.3), mask_identity=True
    ),
    "that of distinct ones": lambda e: pt(distinct(rare(e), "event")).max(initial=0),
    "a rare event's number": lambda e: ak.max(rare(e).event),
    "an array of rare events": lambda e: found if len(found := pt(rare(e))) else None,
    "a constant of rare events": lambda e: 59.7 if len(rare(e)) else None,
    "a mean for each file": lambda e, chunk: {chunk.path: pt(e).mean()},
}


def beside(sound, unsound):
    works = [parcel.Work(fn, None, None, None, True, tess.chunk.is_wanted(fn)) for fn in (sound, unsound)]
    return lambda e, chunk: {"a": works[0].call(e, chunk), "z": {"bad": works[1].call(e, chunk)}}


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("name", SOUND)
def test_a_sound_analysis_passes(name, layout):
    assert judge(SOUND[name], LAYOUTS[layout]) == ""


@pytest.mark.parametrize(
    ("sound", "name"),
    [("a cutflow", name) for name in UNSOUND]
    + [("distinct rare events", name) for name in ("a mean near 0", "that of distinct ones", "a mean of noise")]
    + [(sound, "a mean") for sound in ("values by event", "arrays and means by range", "the time taken")],
)
def test_any_other_number_is_named_whatever_is_beside_it(sound, name):
    assert judge(beside(SOUND[sound], UNSOUND[name]), [[400, 400]]).startswith("result['z']['bad']")


def late(events):
    """Return the one event, of all, that fills a number."""
    return events[events.event.to_numpy() == 10**9 + 1990]


def test_a_number_is_tried_however_many_were_filled_before_it():
    def fn(events):
        regions = collections.Counter(chr(97 + number % 10**4 // 100) for number in events.event.tolist())
        return {"regions": regions, "most": pt(late(events)).max(initial=0)}

    assert judge(fn, [[100] * 24]).startswith("result['most']")


@pytest.mark.parametrize("others", [1, 200])
def test_a_rare_place_of_a_common_array_is_tried(others):
    assert "not a sum" in judge(lambda e: np.array([*[len(e)] * others, pt(late(e)).max(initial=0)]), [[400] * 6])


@pytest.mark.parametrize(("join", "said"), [(np.max, "result['pt'] is not a sum"), (np.sum, "")])
def test_a_slow_range_is_searched_for_its_rare_events(join, said):
    found = judge(lambda e: {"n": len(e), "pt": join(pt(late(e)), initial=0)}, [[1200, 1200]], seconds=20)
    assert found.startswith(said) and bool(found) == bool(said)


def test_a_count_of_listed_events_runs_is_tried_until_a_range_has_two():
    def fn(events):
        return len(set(events.run[np.isin(events.event.to_numpy() % 10**4, [5, 500, 700])].tolist()))

    assert "not a sum" in judge(fn, [[400, 400]])


def test_plain_numbers_are_looked_at_though_objects_have_used_up_the_time():
    trials = trying.Trials(None)
    trials._spare_seconds = 0
    assert trials.filled({"a": {"most": 5, "none": 0}, "slow": Mean(1, 2)}).keys() == {"result['a']['most']"}


def test_a_spread_of_two_events_that_lie_far_apart_is_named():
    assert "not a sum" in judge(lambda e: np.ptp(found) if len(found := pt(rare(e))) else 0, [[800, 800]])


def test_a_file_that_two_jobs_share_is_judged_by_the_other_files():
    flaws = {f"result['part{number}.root']": " is not a sum" for number in range(6)}
    evidence = Evidence(flaws=flaws, tried=set(flaws), added={"result['part77.root']"})
    assert evidence.flaw() == "result['part77.root'] is not a sum"
    evidence.tried.add("result['part8.root']")
    assert not evidence.flaw()


@pytest.mark.xfail(reason="2390: a very long array is tried only as a whole", raises=AssertionError, strict=True)
def test_a_rare_place_of_a_very_long_array_is_tried():
    assert judge(lambda e: np.array([*[len(e)] * 2000, pt(late(e)).max(initial=0)]), [[400] * 6])


def test_evidence_of_other_releases_is_read():
    names = "where entries events answer reached probes seconds randomness machine chunk"
    seen = dict.fromkeys(names.split())
    of_07 = {name: set() for name in ("lacks", "import_lacks", "reached", "gaps", "optional", "columns")}
    old = Evidence.loads(pickle.dumps(of_07 | {"witnesses": [seen]}))
    assert len(old.witnesses) == 1 and not (old.gaps or old.flaw() or old.doubt())
    new = Evidence.loads(pickle.dumps(of_07 | {"witnesses": [seen | {"more": 1}], "verdicts": ["bad"]}))
    assert len(new.witnesses) == 1 and "does not know" in new.gaps.pop()


def test_an_array_may_have_a_place_for_each_event():
    assert judge(scattered, LAYOUTS["large files"]) == ""


@pytest.mark.parametrize("key", [str, os.path.basename])
def test_a_mean_for_each_file_is_refused_only_if_a_file_is_cut(key):
    def fn(events, chunk):
        return {key(chunk.path): pt(events).mean(), "all": len(events)}

    assert judge(fn, [[50]] * 9) == ""
    assert "not a sum" in judge(fn, [[50]] * 9 + [[50, 50]])


def test_one_trial_does_not_speak_for_numbers_that_only_a_failed_one_had():
    def fn(events):
        return {"n": len(events)} | ({"pt": pt(rare(events)).item()} if len(rare(events)) else {})

    assert "could not be tried" in judge(fn, [[1], [400, 400]])
    assert judge(fn, [[1], [400]]) == ""


@pytest.mark.parametrize("side", [4, 2000])
@pytest.mark.parametrize("form", ["csr", "coo", "dok"])
def test_a_sparse_array_is_judged_by_its_numbers(form, side):
    sparse = pytest.importorskip("scipy.sparse")

    def fn(events):
        places = events.muons.to_numpy(), (events.eta > 0).to_numpy() * 1
        return sparse.coo_array((events.w.to_numpy(), places), shape=(side, side)).asformat(form)

    assert judge(fn, LAYOUTS["large files"]) == ""
    assert "not a sum" in judge(lambda events: fn(events) / len(events), LAYOUTS["large files"])


@pytest.mark.parametrize("kind", [len, lambda new: np.bincount(np.array([*new], int) % 20, minlength=20) / 2])
def test_events_that_a_global_set_has_seen_would_be_counted_again_elsewhere(kind):
    def fn(events):
        seen.update(new := set(events.event.tolist()) - seen)
        return {"all": len(events), "new": kind(new)}

    seen = set()
    assert "result['new'] is not a sum over events: it is 0 for events" in judge(fn, LAYOUTS["large files"])


def test_a_table_may_be_loaded_at_the_first_call():
    def fn(events):
        is_first, table[:] = not table, [1]
        return {"all": len(events), "loads": int(is_first), "seconds": 50.5 * is_first}

    table = []
    assert judge(fn, LAYOUTS["large files"]) == ""


@pytest.mark.parametrize("is_weighted", [False, True])
@pytest.mark.parametrize("cut", [110, 120, 130])
def test_a_histogram_of_rare_events_may_not_choose_its_bins(cut, is_weighted):
    def fn(events, limits=None):
        hard = events[(events.pt > cut) & (events.pt < 500)]
        return np.histogram(pt(hard), 10, limits, weights=hard.w.to_numpy() if is_weighted else None)[0]

    assert "not a sum" in judge(fn, [[1200, 1200]])
    assert judge(lambda events: fn(events, (100, 300)), [[1200, 1200]]) == ""


def test_a_large_weight_that_chance_has_given_only_to_the_jobs_own_call_is_accepted():
    calls = []
    assert judge(lambda e: {"all": len(e), "rate": 500 * (len(calls.append(1) or calls) == 1)}, [[400] * 2]) == ""
