"""Tries, in a job, whether a function's answers for two ranges add up to its answer for both.

A sum over events obeys three laws, and a number is refused only if it breaks one in every one of many rounds:
it is the same at the next call, it grows with copies of the events, and it is that of its parts together.
Random numbers keep the first and the last only on average, and a sum of them grows only as a square root.
"""

import copy
import errno
import functools
import math
import random
import re
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator, Set
from contextlib import suppress
from dataclasses import replace
from typing import Any, NamedTuple

import awkward as ak
import numpy as np

from tess import adding, comparing, forks, parcel, results, twins, witness
from tess.chunk import Chunk
from tess.comparing import Flat

ROUNDS = 32  # a random number outlasts each with a chance of at most a half, and mostly far less
_COPY_ROUNDS = 14  # and each of these with at most a fifth
_FEWEST_ENTRIES = 12
_ROUNDING = 1e-3  # a sum of 10,000 numbers of 32 bits drifts by less
_SMEARING = 0.05  # random numbers mostly move a mean by less
_MANY, _LEAST_GROWTH = 256, 4  # with so many copies even a sum of mere noise grows 16 times
_MANY_BYTES, _QUICK_SECONDS = 32 << 20, 0.3  # the most that those may take, and that a quarter of them may
_MOST_PLACES = 1024  # of an array in which each is a number of its own
_MOST_WIDENING = 40  # times the usual entries, for the rare numbers of a slow range
_SEARCH_SECONDS = 15  # for the events of rare random numbers
_POWERS = {0: "stays as it is", 0.5: "grows only as a square root", -0.5: "shrinks"}
_CLOCK, _MOST_READS = re.compile(r"(time|perf_counter|monotonic|process_time)(_ns)?|now"), 8
_NO_SUM = "is not a sum over events: it"
_REMEDY = "Keep constants, means and extremes out of the result, seed from chunk.seed, or give a reduce= of your own"
_SETS = "Other processes would count them again, so return a set of what you have seen, and count that in your session"
_OWN_BINS = "has other bins for other events. Give the histogram a range or edges, or give a reduce= of your own"


class Order(NamedTuple):
    events: Any
    chunk: Chunk
    entries: int  # how many of the events a call may take
    so_far: int  # how many the process has had
    rare: Set[str] = frozenset()  # if those entries leave any of these places at 0, a few calls take all,
    search_seconds: float = 0  # or else those that fill them, if a search may take any time
    plenty: Set[str] = frozenset()  # the ways to which the job's own call has added many events


class Outcome(NamedTuple):
    flaws: dict[str, str]  # as in Evidence
    failure: str = ""  # why there may be more
    tried: Set[str] = frozenset()  # the places that the trial's events have filled


def _numbers(value: object) -> Flat:
    return {way: leaf for way, leaf in comparing.flatten(value).items() if type(leaf) is not str}


def filled(value: object) -> Flat:
    return {way: leaf for way, leaf in _numbers(value).items() if np.count_nonzero(leaf)}


def places(numbers: Flat, most: int = _MOST_PLACES) -> set[str]:
    """Return the ways to some numbers, and to each that is not 0 in those arrays that have at `most` so many."""
    arrays = ((way, leaf) for way, leaf in numbers.items() if 1 < leaf.size <= most)
    return {*numbers, *(f"{way}[{at}]" for way, leaf in arrays for at in np.flatnonzero(leaf).tolist())}


def plenty(numbers: Flat) -> set[str]:
    """Return the ways to counts of over a dozen, and to arrays with as many places filled."""
    counts = {way: _size(leaf) if leaf.dtype.kind in "iu" else np.count_nonzero(leaf) for way, leaf in numbers.items()}
    return {way for way, count in counts.items() if count > _FEWEST_ENTRIES}


def _is_rebinned(whole: Any, joined: Any) -> bool:
    """Tell an array whose parts have the whole's total, but at other places."""
    if joined is None or whole.ndim == 0 or whole.shape != joined.shape:
        return False
    with np.errstate(all="ignore"):
        gap, size = 1.0 * joined - whole, _size(whole)
        return _size(gap) > 0.01 * size and bool(abs(gap.sum()) < _ROUNDING * size)


def _one_of_each_kind(ways: Set[str]) -> set[str]:
    return set({witness.kind(way): way for way in sorted(ways)}.values())


def _size(leaf: Any) -> float:
    return float(np.abs(leaf[np.isfinite(leaf)].astype(complex)).sum())


def _joined(a: Any, b: Any) -> Any:
    """Add two answers, less what cannot be. That is refused if real ranges share its key."""
    if adding.is_by_key(a) and adding.is_by_key(b):
        return {key: _joined(item, b[key]) for key, item in a.items() if key in b}
    with suppress(TypeError):
        return adding.add(a, b)


def _near(a: Any, b: Any) -> set[int]:
    """Return the places at which two arrays have about the same number, other than 0, and -1 if they do as a whole."""
    if b is None or a.shape != b.shape:
        return set()
    if not a.ndim:  # as a dictionary by event has thousands
        return {-1} if abs(a.item() - b.item()) < _SMEARING * abs(a.item()) else set()
    with np.errstate(all="ignore"):
        places = np.flatnonzero(np.abs(gap := 1.0 * a - b) < _SMEARING * np.abs(a)).tolist()
        return {*places, *[-1] * (_size(gap) < _SMEARING * _size(a))}


def _summands(answer: object) -> Flat:
    """Return the numbers that are not 0 and would be added, unlike those of a list or of a histogram's axis."""
    joined = _numbers(_joined(copy.deepcopy(answer), copy.deepcopy(answer)))
    return {way: leaf for way, leaf in _numbers(answer).items() if -1 in _near(2.0 * leaf, joined.get(way))}


def _is_alike(a: Any, b: Any, tolerance: float) -> bool:
    return b is not None and a.shape == b.shape and bool(np.allclose(a, b, rtol=tolerance, atol=0, equal_nan=True))


def _doubles(once: Any, *twice: Any) -> bool:
    return all(math.isclose(2 * _size(once), _size(leaf), rel_tol=4 * _SMEARING) for leaf in twice)


def _lagging(once: object, often: object, times: int) -> set[tuple[str, float, int]]:
    """Return the numbers that would be added, and go with one of _POWERS of how many times each event comes."""
    one, other = _numbers(once), _numbers(often)
    ways = filter(_is_content, one.keys() & other.keys())
    near = {(way, power, at) for way in ways for power in _POWERS for at in _near(times**power * one[way], other[way])}
    sums = {way: 1.0 * one[way] + other[way] for way in {way for way, _, _ in near}}
    joined = _numbers(_joined(once, often)) if near else {}
    added = {way: _near(total, joined.get(way, total)) for way, total in sums.items()}
    return {(way, power, at) for way, power, at in near if at in added[way]}


def _has_moved(here: Any, later: Any, suspects: list[int]) -> bool:
    """Tell an array in which all suspects, or at least half of the places that were filled, are now empty."""
    if here is None or not (count := np.count_nonzero(here)):
        return False
    suspects = [at for at in suspects if 0 <= at < here.size and later is not None and later.shape == here.shape]
    if suspects and here.flat[suspects].all() and not later.flat[suspects].any():
        return True
    return later is None or (here.shape == later.shape and bool(2 * np.count_nonzero(later[here != 0]) <= count))


def _is_sum(way: str, suspects: list[int], *sides: Flat) -> bool:
    """Tell an array to which two parts contribute just what the whole has: both to one suspect, or each to many."""
    if not all(way in side and side[way].shape == sides[1][way].shape for side in sides[1:] + sides[:1]):
        return False
    whole, left, right = (side[way] for side in sides)
    suspects = [at for at in suspects if 0 <= at < whole.size]
    in_left, in_right = (np.ravel(side != 0)[suspects or ...] for side in (left, right))
    is_telling = (in_left & in_right).any() or min(in_left.sum(), in_right.sum()) >= _FEWEST_ENTRIES
    return bool(is_telling and _is_alike(1.0 * left + right, whole, _ROUNDING))


class Trial:
    """Calls the function many times, so it belongs in a process of its own."""

    def __init__(self, work: parcel.Work, classes: dict[str, type], order: Order) -> None:
        self._work, self._classes, self._order = work, classes, order
        self._events, self._chunk = order.events, order.chunk
        self._are_few = len(self._events) < _FEWEST_ENTRIES  # so that they are repeated, and their order tells nothing
        self._identity: str | None = None  # the column by which the function drops repeated events
        self._unsettled = set[str]()  # the ways that have passed for lack of events, and are to be tried again
        self._rare: Set[str] = set()  # the ways of the order's that the entries fill
        self._stunted_groups: list[tuple[Any, set[str]]] = []  # a few entries, and those of them that hardly grow there
        self._maybe_rebinned = set[str]()

    def outcome(self, patience: int = 0) -> Outcome:
        """The process ends if it has no first answer after `patience` seconds, as when it waits for a lost thread."""
        count, rare = self._order.entries, self._order.rare
        entries, earlier_alarm = np.arange(count), signal.alarm(patience)
        try:
            answer = self._call(entries)
        finally:
            signal.alarm(earlier_alarm)
        if count < len(self._events) and (lacking := rare and rare - places(filled(answer))):
            answer = self._call(entries := self._widened(entries, lacking))
        tried = places(filled(answer))
        if kept := self._kept(answer, entries, len(entries) / self._order.so_far):
            return Outcome({"": kept})
        if self._work.reduce or not adding.has_sums(answer):
            return Outcome({}, tried=tried)
        if forgotten := self._seen_before(answer, entries):
            return Outcome(dict.fromkeys(forgotten, f" {_NO_SUM} is 0 for events that its process has had. {_SETS}"))
        among = np.arange(100 if self._are_few else max(count, _FEWEST_ENTRIES)) % len(self._events)
        self._rare = rare & filled(answer).keys()
        found, failure = self._broken_laws(entries, among)
        if found and self._drops_repeats(entries, found.keys()):
            found, failure = self._broken_laws(entries, among)
        for way in found.keys() & self._times(np.arange(count)) if found else ():
            del found[way]
        path = repr(self._chunk.path)
        return Outcome(
            {way.replace(path, witness.ANY_FILE): what for way, what in found.items()}, failure, tried - self._unsettled
        )

    def _seen_before(self, answer: object, entries: Any) -> set[str]:
        """Find what events fill only the first time, whenever they get new numbers, as behind a global set."""
        emptied = (_numbers(answer).keys() - filled(answer).keys()) & self._order.plenty
        events, found = self._events, set[str]()
        for column in filter(None, twins.candidates(events)) if emptied and len(entries) == len(events) else ():
            ways = emptied - found
            with suppress(Exception):  # the function's, at a number that it cannot use
                for _ in range(_COPY_ROUNDS):  # a random number outlasts each with a chance of at most a quarter
                    if ways:
                        self._events = twins.renumbered(self._events, column)
                        ways &= filled(self._call(entries)).keys() - filled(self._call(entries)).keys()
                found |= ways
            self._events = events
        return found

    def _widened(self, entries: Any, lacking: Set[str]) -> Any:
        everything = np.arange(len(self._events))
        if not self._order.search_seconds:
            return everything
        most, until = _MOST_WIDENING * len(entries), time.monotonic() + self._order.search_seconds
        for some, _ in self._fillers(everything, _one_of_each_kind(lacking), len(entries), until):
            entries = wider if len(wider := np.union1d(entries, some)) <= most else entries
        return entries

    def _fillers(self, entries: Any, wanted: set[str], most: int, until: float) -> Iterator[tuple[Any, set[str]]]:
        """Halve the entries that fill some places, down to at `most` so many. Yield each part with those it fills."""
        for half in np.array_split(entries, 2) if len(entries) > most else ():
            if wanted and time.monotonic() < until and (found := wanted & self._filled_by(half)):
                yield from self._fillers(half, found, most, until)
                wanted = wanted - found
        if wanted:
            yield entries, wanted

    def _filled_by(self, entries: Any) -> set[str]:
        with suppress(Exception):  # the function's, as on a part in which no event passes
            return places(filled(self._call(entries)))
        return set()

    def _broken_laws(self, entries: Any, among: Any) -> tuple[dict[str, str], str]:
        found, failure = dict[str, str](), ""
        for law, some in ((self._with_copies, entries), (self._unlike_its_parts, among), (self._rebinned, among)):
            try:
                found |= law(some)
            except Exception as error:  # the function's, as on a part in which no event passes
                if isinstance(error, OSError) and error.errno == errno.EROFS:
                    raise
                failure = f"raised {error!r}"
        return found, failure

    def _drops_repeats(self, entries: Any, ways: Set[str]) -> bool:
        """Find a column by which copies must be told apart to count, and tell them apart by it from now on."""

        def counts_twins(half: Any, turn: int) -> bool:
            one, two, other = (_numbers(self._call(half, 0, turn, *copies)) for copies in ((1, 1), (2, 1), (2, 3)))
            return any(  # unlike the highest of the column's numbers, which follows their spacing
                not _is_alike(one[way], two[way], _ROUNDING)
                and (_is_alike(two[way], other[way], 1e-5) or _doubles(one[way], two[way], other[way]))
                for way in one.keys() & two.keys() & other.keys() & ways
            )

        def counts_many_twins(some: Any, stunted: set[str]) -> bool:
            """This is for a rare number, which may be too random for the other."""
            one, many, other = (_numbers(self._call(some, 0, 0, *n)) for n in ((1, 1), (_MANY, 1), (_MANY, 3)))
            return any(
                _size(many[way]) > _MANY / 8 * _size(one[way]) > 0 and _doubles(many[way], 2 * other[way])
                for way in one.keys() & many.keys() & other.keys() & stunted
            )

        halves = [half for half in np.array_split(entries, 2) if len(half)]
        for column in twins.candidates(self._events):
            self._identity = column
            with suppress(Exception):  # the function's, at a number that it cannot use
                if any(counts_twins(half, turn) for turn in range(3) for half in halves):
                    return True
                if any(counts_many_twins(*group) for group in self._stunted_groups * 6):
                    return True
        return False

    def _call(self, entries: Any, start: int = 0, turn: int = 0, times: int = 1, spacing: int = 1) -> Any:
        first, seed, entries = self._chunk.first + turn + start, self._chunk.file_seed, np.tile(entries, times)
        chunk = replace(self._chunk, first=first, last=first + len(entries), file_seed=seed and seed + turn)
        events = copy.deepcopy(ak.to_packed(self._events[entries]))  # the function may change what it gets
        if self._identity is not None:
            twins.tell_apart(events, entries, self._identity, spacing)
        answer = self._work.call(events, copy.deepcopy(chunk))
        return results.Reader(results.dumps(answer), self._classes).load()  # and what it has returned

    def _kept(self, answer: object, entries: Any, share: float) -> str:
        """Find what grows with each call for the same events, by a like part of itself, which a clock does not."""

        def sizes(value: object) -> dict[str, float]:
            flat = comparing.flatten(value)
            found = {way: _size(leaf) for way, leaf in flat.items() if type(leaf) is not str}
            return found | {"the result": sum(np.size(leaf) for leaf in flat.values())}

        first = growing = sizes(answer)
        for _ in range(ROUNDS):
            now = sizes(self._call(entries))
            if not (growing := {way: size for way, size in now.items() if size > growing.get(way, np.inf)}):
                return ""
        for way in (way for way, size in growing.items() if size > first[way] * (1 + share)):
            return f"{way} grows with each call, so earlier ranges are counted again: make it anew in the function"
        return ""

    def _with_copies(self, entries: Any) -> dict[str, str]:
        """Find an array that grows if each event comes twice, or a number that does not. Halves need no more memory."""
        found, doubtful = dict[str, str](), set[str]()
        longer = f" is an array whose shape follows the range's: {adding.PER_EVENT}"
        unfilled, lagging = set(self._rare), dict[str, list[int]]()
        for half in self._halves(entries, unfilled):
            once, twice = self._call(half), self._call(half, times=2)
            unfilled.difference_update(filled(once))
            short, long = dict(adding.shapes(once)), dict(adding.shapes(twice))
            found |= {f"result{where}": longer for where in short if long.get(where, short[where]) != short[where]}
            one, two = _summands(once), _numbers(twice)
            doubtful |= {way for way in one if -1 not in _near(2.0 * one[way], two.get(way))}
            suspects, dice = _lagging(once, twice, 2), np.random.default_rng(0)
            for turn in range(1, _COPY_ROUNDS):
                if suspects := {s for s in suspects if s[0] not in found and (s[2] < 0 or not self._are_few)}:
                    mixed, times = dice.permutation(half), 100 // len(half) if self._are_few else 2 + turn % 3
                    suspects &= _lagging(self._call(mixed, 0, turn), self._call(mixed, 0, turn, times), times)
            for way, power, at in suspects:
                found[way] = f" {_NO_SUM} {_POWERS[power]} if each comes twice. {_REMEDY}"
                lagging.setdefault(way, []).append(at)
        with suppress(Exception):  # the function's, which may need more than a dozen events
            for way in self._all_stunted(entries, set(filter(_is_content, doubtful - found.keys()))):
                found[way] = f" {_NO_SUM} hardly grows if each comes {_MANY} times. {_REMEDY}"
        if found:  # copies lie further on in the file, where a function that goes by entry fills other bins, or none
            with suppress(Exception):  # the function's, at entries that the file lacks
                here, later = (_numbers(self._call(entries, start)) for start in (0, max(len(entries), _MANY)))
                moved = {way for way in found if _has_moved(here.get(way), later.get(way), lagging.get(way, []))}
                found = {way: what for way, what in found.items() if way not in moved}
        if found and len(entries) > 1:  # real events have the last word
            sides = [_numbers(self._call(some)) for some in (entries, entries[::2], entries[1::2])]
            found = {way: what for way, what in found.items() if not _is_sum(way, lagging.get(way, []), *sides)}
            with suppress(Exception):  # the function's, at a number that it cannot use
                for way in self._picked(
                    entries, sides[0], {way: lagging[way] for way in found.keys() & lagging.keys()}
                ):
                    del found[way]
        return found

    def _picked(self, entries: Any, whole: Flat, lagging: dict[str, list[int]]) -> set[str]:
        """Return the counts of events that are picked by their numbers, to which no copy of an event can add."""
        spots = {way: [at for at in some if at >= 0] or [0] for way, some in lagging.items() if way in whole}
        spots = {way: some for way, some in spots.items() if whole[way].dtype.kind in "iu"}
        events, picked = self._events, set[str]()
        for column in filter(None, twins.candidates(events)) if spots else ():
            self._events = twins.renumbered(events, column)
            try:
                other = _numbers(self._call(entries))
            finally:
                self._events = events
            picked |= {way for way in spots.keys() & other.keys() if not other[way].flat[spots[way]].any()}
        counts = {way for way in picked if (whole[way].flat[spots[way]] == 1).all()}
        for seed in range(8) if picked else ():
            halves = np.array_split(np.random.default_rng(seed).permutation(entries), 2)
            left, right = (_numbers(self._call(np.sort(half))) for half in halves)
            picked = {way for way in picked if np.array_equal(left.get(way, 0) + right.get(way, 0), whole[way])}
            counts |= {way for way in picked if _is_sum(way, spots[way], whole, left, right)}
        self._unsettled |= counts & picked
        return counts & picked

    def _halves(self, entries: Any, unfilled: set[str]) -> Iterator[Any]:
        """Yield both halves, and then others that fill what is still `unfilled`, as a spread of two events may be."""
        yield from filter(len, np.array_split(entries, 2))
        for seed in range(4):
            for half in map(np.sort, np.array_split(np.random.default_rng(seed).permutation(entries), 2)):
                if unfilled and not self._are_few and unfilled & self._filled_by(half):
                    yield half

    def _all_stunted(self, entries: Any, ways: set[str]) -> Iterator[str]:
        """Try any dozen events, and then for each number of the order's a dozen that fill it."""
        yield from (found := self._stunted(entries, ways))
        rare = set() if self._are_few else _one_of_each_kind((ways - found) & self._rare)
        for some, theirs in self._fillers(entries, rare, _FEWEST_ENTRIES, until := time.monotonic() + _SEARCH_SECONDS):
            if len(some) > _FEWEST_ENTRIES or len(some) == len(entries) or time.monotonic() > until:
                continue
            if found := self._stunted(some, theirs, blanks=ROUNDS // 2):
                self._stunted_groups.append((some, found))
                yield from found

    def _stunted(self, entries: Any, ways: set[str], blanks: int = 0) -> set[str]:
        """Of numbers too random for two copies, find those that are added, and on average hardly grow with many.

        Each may be 0 in `blanks` of the rounds, as when its event is smeared across a cut.
        """
        dice, count = np.random.default_rng(0), min(len(entries), _FEWEST_ENTRIES)
        room = dict.fromkeys(ways if ways and self._can_take_many(entries[:count]) else (), 0.0)
        missed = Counter[str]()
        for turn in range(1, ROUNDS):
            if not room:
                break
            if turn == 3:  # which spares a time taken the other rounds
                room = {way: room[way] for way in room.keys() - self._times(entries[:count])}
            some = dice.choice(entries, count, replace=False)
            once, often = self._call(some, 0, turn), self._call(some, 0, turn, _MANY)
            few, many = _summands(once), _numbers(often)
            missed.update(room.keys() - few.keys())
            gains = {way: _LEAST_GROWTH * _size(leaf) for way, leaf in few.items()}
            room = {
                way: left
                for way in room.keys() & many.keys()
                if missed[way] <= blanks
                and (left := room[way] + gains.get(way, 0) - (way in few) * _size(many[way])) >= 0
            }
        return room.keys() - self._draws(entries[:count]) if room else set()

    def _can_take_many(self, entries: Any) -> bool:
        def is_quick(times: int) -> bool:
            began = time.monotonic()
            self._call(entries, times=times)
            return time.monotonic() < began + _QUICK_SECONDS

        fits = self._events.nbytes * len(entries) * _MANY <= _MANY_BYTES * len(self._events)
        return fits and all(is_quick(times) or is_quick(times) for times in (_MANY // 32, _MANY // 4))

    def _draws(self, entries: Any) -> set[str]:
        """Return what the same random numbers make the same for few events and for many: a draw for each range."""
        states = witness.randomness()

        def call(times: int) -> Flat:
            witness.randomness(states)
            vars(random)["_urandom"] = random.Random(0).randbytes  # which seeds numpy's generators too
            return _numbers(self._call(entries, times=times))

        with suppress(forks.Failed):
            few, many = (forks.run(functools.partial(call, times), 20) for times in (1, _MANY))
            return {way for way, leaf in few.items() if np.array_equal(leaf, many.get(way))}
        return set()

    def _times(self, entries: Any) -> set[str]:
        """Return the numbers that grow if the clock is slow to read. A time taken is rightly added up."""
        delay, reads = 0.0, 0

        def dawdle(_frame: object, event: str, function: Any) -> None:
            nonlocal reads
            if event == "c_call" and _CLOCK.fullmatch(function.__name__) and (reads := reads + 1) <= _MOST_READS:
                until = time.process_time() + delay
                while time.process_time() < until:
                    pass

        def sizes() -> dict[str, float]:
            sys.setprofile(dawdle)
            try:
                answer = self._call(entries)
            finally:
                sys.setprofile(None)
            return {way: _size(leaf) for way, leaf in _numbers(answer).items()}

        began, usual = time.perf_counter(), [sizes()]
        if not reads:
            return set()
        usual += [sizes(), sizes()]
        delay, reads = 3 * (time.perf_counter() - began), 0
        return {way for way, size in sizes().items() if size > 3 * max(one.get(way, math.inf) for one in usual)}

    def _unlike_its_parts(self, among: Any) -> dict[str, str]:
        """Find a number that has been added, and in every round to more than one call gives, or to less."""
        dice, count = np.random.default_rng(0), len(among)
        suspects: Flat = {}
        for turn in range(ROUNDS):
            length = dice.integers(count // 3, count) if turn else 4 if self._are_few else count
            entries = np.sort(dice.permutation(among)[:length])
            cut = int(len(entries) * dice.uniform(0.25, 0.75))
            if not (whole := _numbers(self._call(entries, 0, 2 * turn))):
                return {}
            parts = self._call(entries[:cut], 0, 2 * turn), self._call(entries[cut:], cut, 2 * turn)
            sides = [whole, *copy.deepcopy([*map(_numbers, parts)]), joined := _numbers(_joined(*parts))]
            shuffled = functools.cache(functools.partial(self._shuffled, dice.permutation(entries), 2 * turn + 1))
            if not turn and not self._are_few:
                moved = (way for way in filter(_is_content, whole) if _is_rebinned(whole[way], joined.get(way)))
                self._maybe_rebinned = {way for way in moved if _is_alike(whole[way], shuffled().get(way), _ROUNDING)}
            earlier, suspects = suspects, {}
            for way in filter(_is_content, earlier or whole):
                if all(way in side and side[way].shape == whole[way].shape for side in sides):
                    signs = self._signs(way, shuffled, *(side[way] for side in sides))
                    if (signs := signs * (signs == earlier.get(way, signs))).any():
                        suspects[way] = signs
            if not suspects:
                return {}
        places = {way: tuple(np.argwhere(signs)[0].tolist()) for way, signs in suspects.items()}
        return {
            way: f"{list(at) or ''} {_NO_SUM} is {whole[way][at]} for {len(entries)} of them at once, "
            f"and {joined[way][at]} from two parts. {_REMEDY}"
            for way, at in places.items()
        }

    def _rebinned(self, among: Any) -> dict[str, str]:
        """Find an array that owes nothing to chance, and yet in half of the rounds has its parts' counts elsewhere."""
        dice, times = np.random.default_rng(1), dict.fromkeys(self._maybe_rebinned, 0)
        for turn in range(ROUNDS):
            if not times or min(times.values()) >= ROUNDS // 2:
                break
            mixed = dice.permutation(among)[: len(among) * 3 // 4]
            entries, cut = np.sort(mixed), len(mixed) // 2
            whole, again = _numbers(self._call(entries, 0, 2 * turn)), self._shuffled(mixed, 2 * turn + 1)
            parts = self._call(entries[:cut], 0, 2 * turn), self._call(entries[cut:], cut, 2 * turn)
            joined = _numbers(_joined(*parts))
            steady = (way for way in times.keys() & whole.keys() if _is_alike(whole[way], again.get(way), _ROUNDING))
            times = {way: times[way] + _is_rebinned(whole[way], joined.get(way)) for way in steady}
        return {way: f" {_NO_SUM} {_OWN_BINS}" for way, count in times.items() if count >= ROUNDS // 2}

    def _shuffled(self, entries: Any, turn: int) -> Flat:
        return _numbers(self._call(entries, 0, turn))

    def _signs(self, way: str, shuffled: Callable[[], Flat], whole: Any, left: Any, right: Any, joined: Any) -> Any:
        """Return 1 where adding has made a number too large, -1 where too small, and otherwise 0."""

        def same(a: Any, b: Any) -> Any:
            is_exact = not {a.dtype.kind, b.dtype.kind} & set("fc")
            return a == b if is_exact else np.isclose(a, b, rtol=_ROUNDING, atol=0, equal_nan=True)

        with np.errstate(all="ignore"):
            is_added = same(joined, left + right) & (joined != left) & (joined != right) & np.isfinite(joined)
            is_wrong, is_constant = is_added & ~same(joined, whole), same(left, whole) & same(right, whole)
            if self._are_few:
                is_wrong &= is_constant.all()
            elif (is_wrong & ~is_constant).any():
                again = shuffled().get(way, np.empty(0))
                is_wrong &= is_constant | (again.shape == whole.shape and same(again, whole).all())
            return is_wrong * np.where(joined.real > whole.real, 1, -1)


def _is_content(way: str) -> bool:
    """ROOT counts each SetBinContent as an entry, and keeps its statistics only for some ways of filling."""
    return "['fEntries']" not in way and "['fTsumw" not in way
