"""Tries, in a job, whether a function's answers for two ranges add up to its answer for both.

A constant, a mean, a maximum and a total that is kept between calls do not. Random numbers do not either, but they
also change with the order of the events and with the seed, and that is how they are told apart.
"""

import copy
import errno
import functools
import os
import shutil
import signal
import tempfile
import time
from collections.abc import Callable, Set
from dataclasses import replace
from typing import Any

import awkward as ak
import numpy as np

from tess import adding, comparing, forks, parcel, results
from tess.chunk import Chunk
from tess.comparing import Flat
from tess.witness import ANY_FILE, MOST_FLAWS, Evidence

ROUNDS = 32  # a random number outlasts each with a chance of at most a half, and mostly far less
_MOST_ENTRIES, _FEWEST_ENTRIES = 10_000, 12
_ROUNDING = 1e-3  # a sum of so many 32-bit numbers drifts by less
_CALL_SECONDS = 0.25  # a slower function is tried on fewer entries
_RANGE_SECONDS = 10  # and never on a whole range that took longer
_MOST_TRIALS = 6  # in one process
_SMEARING = 0.05  # random numbers move a mean by less
_NO_SUM = "is not a sum over events: it"
_REMEDY = "Keep constants, means and extremes out of the result, seed from chunk.seed, or give a reduce= of your own"


def _numbers(value: object) -> Flat:
    return {way: leaf for way, leaf in comparing.flatten(value).items() if type(leaf) is not str}


def _filled(value: object) -> set[str]:
    return {way for way, leaf in _numbers(value).items() if leaf.any()}


def _size(leaf: Any) -> float:
    return float(np.abs(leaf[np.isfinite(leaf)].astype(complex)).sum())


def _unmoved(once: object, often: object) -> set[str]:
    """Return the numbers that would be added, and are about the same for some events as for several copies of each."""

    def is_near(a: Any, b: Any) -> bool:
        with np.errstate(all="ignore"):
            return b is not None and a.shape == b.shape and _size(1.0 * a - b) < _SMEARING * _size(a)

    one, other = copy.deepcopy([_numbers(once), _numbers(often)])
    ways = {way for way, leaf in one.items() if _is_content(way) and is_near(leaf, other.get(way))}
    try:
        joined = _numbers(adding.add(once, often)) if ways else {}
    except TypeError:  # as for edges, which only copies of the same events share
        return ways
    return {way for way in ways if is_near(2.0 * one[way], joined.get(way))}


def _is_sum(way: str, *sides: Flat) -> bool:
    """Tell a number to which two parts both contribute, and just what the whole has."""
    if not all(way in side and side[way].shape == sides[1][way].shape for side in sides):
        return False
    whole, left, right = (side[way] for side in sides)
    return bool(((left != 0) & (right != 0)).any() and np.allclose(left + right, whole, rtol=_ROUNDING, atol=0))


class Trial:
    """Calls the function many times, so it belongs in a fork."""

    def __init__(self, work: parcel.Work, classes: dict[str, type], events: Any, chunk: Chunk) -> None:
        self._work, self._classes, self._events, self._chunk = work, classes, events, chunk
        self._are_few = len(events) < _FEWEST_ENTRIES  # so that they are repeated, and their order tells nothing

    def flaws(self, count: int, so_far: int, rare: Set[str] = frozenset(), patience: int = 0) -> dict[str, str]:
        """Return Evidence.flaws, from the first `count` events, of `so_far` that the process has had.

        If their answer lacks any of the `rare` numbers, the trials that take few calls have all the events.
        The process ends if it has no first answer after `patience` seconds, as when it waits for a lost thread.
        """
        entries, earlier_alarm = np.arange(count), signal.alarm(patience)
        if count < len(self._events) and rare and not rare <= _filled(self._call(entries)):
            entries = np.arange(len(self._events))
        try:
            answer = self._call(entries)
        finally:
            signal.alarm(earlier_alarm)
        if kept := self._kept(answer, entries, len(entries) / so_far):
            return {"": kept}
        if self._work.reduce or not adding.has_sums(answer):
            return {}
        among = np.arange(100 if self._are_few else max(count, _FEWEST_ENTRIES)) % len(self._events)
        found = self._with_copies(answer, entries) or self._unlike_its_parts(among)
        return {way.replace(repr(self._chunk.path), ANY_FILE): what for way, what in found.items()}

    def _call(self, entries: Any, start: int = 0, turn: int = 0) -> Any:
        first, seed = self._chunk.first + turn + start, self._chunk.file_seed
        chunk = replace(self._chunk, first=first, last=first + len(entries), file_seed=seed and seed + turn)
        events = copy.deepcopy(ak.to_packed(self._events[entries]))  # the function may change what it gets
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

    def _with_copies(self, answer: object, entries: Any) -> dict[str, str]:
        """Find an array that grows if each event comes twice, or a number that does not. Halves need no more memory."""
        halves = [half for half in np.array_split(entries, 2) if len(half)]
        pairs = [(self._call(half), self._call(np.tile(half, 2))) for half in halves]
        for once, twice in (map(dict, map(adding.shapes, pair)) for pair in pairs):
            if longer := [f"result{where}" for where in once if twice.get(where, once[where]) != once[where]]:
                return {way: f"{way} is an array whose shape follows the range's: {adding.PER_EVENT}" for way in longer}
        suspects = [_unmoved(*pair) for pair in pairs]
        if any(suspects) and len(pairs) == 2:
            sides = [_numbers(one) for one in (answer, pairs[0][0], pairs[1][0])]
            if any(_is_sum(way, *sides) for way in suspects[0]):
                return {}  # the function drops repeated events
        dice, found = np.random.default_rng(0), dict[str, str]()
        for half, ways in zip(halves, suspects, strict=True):
            for turn in range(1, ROUNDS):
                if ways := ways - found.keys():
                    mixed, times = dice.permutation(half), 100 // len(half) if self._are_few else 2 + turn % 3
                    ways &= _unmoved(self._call(mixed, 0, turn), self._call(np.tile(mixed, times), 0, turn))
            found |= {way: f"{way} {_NO_SUM} stays as it is if each comes twice. {_REMEDY}" for way in ways}
        return found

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
            sides = [whole, *copy.deepcopy([*map(_numbers, parts)]), joined := _numbers(adding.add(*parts))]
            shuffled = functools.cache(functools.partial(self._shuffled, dice.permutation(entries), 2 * turn + 1))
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
            way: f"{way}{list(at) or ''} {_NO_SUM} is {whole[way][at]} for {len(entries)} of them at once, "
            f"and {joined[way][at]} from two parts. {_REMEDY}"
            for way, at in places.items()
        }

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


def _apart(work: Callable[[], object]) -> object:
    """In a fork, keep the made-up ranges from every file and service."""
    forks.shield(offline=True)
    try:
        return work()
    except OSError as error:
        if error.errno != errno.EROFS:
            raise
    likeness = tempfile.mkdtemp()  # a job's folder has mounts in it, so that no overlay can take its writes
    for entry in os.scandir(os.getcwd()):
        is_small = entry.is_file() and entry.stat().st_size < 16 << 20
        (shutil.copy if is_small else os.symlink)(entry.path, os.path.join(likeness, entry.name))
    os.chdir(likeness)
    return work()


class Trials:
    """Has a trial made of the first range, and of those that are far longer or fill a number that was 0."""

    def __init__(self, work: parcel.Work, classes: dict[str, type]) -> None:
        self._work, self._classes = work, classes
        self._left, self._entries, self._longest = _MOST_TRIALS, 0, 0
        self._spare_seconds = 2.0  # for looking at answers
        self._filled: set[str] = set()

    def after(self, answer: object, events: Any, chunk: Chunk, seconds: float, evidence: Evidence) -> None:
        self._entries += len(events)
        self._spare_seconds += seconds / 50
        count = min(len(events), _MOST_ENTRIES, int(len(events) * _CALL_SECONDS / max(seconds, 1e-6)) + 1)
        if not self._left or not ((news := self._news(answer)) or count >= 8 * self._longest):
            return
        self._longest = max(self._longest, count)
        trial, rare = Trial(self._work, self._classes, events, chunk), news if seconds < _RANGE_SECONDS else set()
        work = functools.partial(trial.flaws, count, self._entries, rare, 10 + int(10 * min(seconds, 10)))
        try:
            flaws = forks.run(functools.partial(_apart, work), 60 + 4 * ROUNDS * min(seconds, 2))
        except forks.Failed as error:
            self._left = 0 if isinstance(error, forks.Lost) else self._left - 1
            evidence.untried.add(f"in a job the function {error}")
        else:
            self._left = 0 if "" in flaws or len(flaws) > MOST_FLAWS else self._left - 1
            evidence.add(Evidence(trials=1, flaws=flaws))

    def _news(self, answer: object) -> set[str]:
        began = time.monotonic()
        try:
            news = _filled(answer) - self._filled if self._spare_seconds > 0 else set()
        except Exception:  # from any class's __reduce__; the first trial meets it too, and says so
            news, self._spare_seconds = set(), -np.inf
        self._filled |= news
        self._spare_seconds -= time.monotonic() - began
        return news
