"""Tries, in a job, whether a function's answers for two ranges add up to its answer for both.

A constant, a mean, a maximum and a total that is kept between calls do not. Random numbers do not either, but they
also change with the order of the events and with the seed, and that is how they are told apart.
"""

import copy
import errno
import functools
import os
import shutil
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
from tess.witness import Evidence

ROUNDS = 32  # a random number outlasts each with a chance of at most a half, and mostly far less
_MOST_ENTRIES, _FEWEST_ENTRIES = 10_000, 12
_ROUNDING = 1e-3  # a sum of so many 32-bit numbers drifts by less
_CALL_SECONDS = 0.25  # a slower function is tried on fewer entries
_RANGE_SECONDS = 10  # and never on a whole range that took longer
_MOST_TRIALS = 6  # in one process


def _numbers(value: object) -> Flat:
    return {way: leaf for way, leaf in comparing.flatten(value).items() if type(leaf) is not str}


def _filled(value: object) -> set[str]:
    return {way for way, leaf in _numbers(value).items() if leaf.any()}


def _size(leaf: Any) -> float:
    return float(np.abs(leaf[np.isfinite(leaf)].astype(complex)).sum())


class Trial:
    """Calls the function many times, so it belongs in a fork."""

    def __init__(self, work: parcel.Work, classes: dict[str, type], events: Any, chunk: Chunk) -> None:
        self._work, self._classes, self._events, self._chunk = work, classes, events, chunk
        self._are_few = len(events) < _FEWEST_ENTRIES  # so that they are repeated, and their order tells nothing

    def flaw(self, count: int, so_far: int, rare: Set[str] = frozenset()) -> str:
        """Say what does not add up, from the first `count` events, of `so_far` that the process has had.

        If their answer lacks any of the `rare` numbers, the trials that take few calls have all the events.
        """
        entries = np.arange(count)
        if count < len(self._events) and rare and not rare <= _filled(self._call(entries)):
            entries = np.arange(len(self._events))
        answer = self._call(entries)
        if (kept := self._kept(answer, entries, len(entries) / so_far)) or self._work.reduce:
            return kept
        if not adding.has_sums(answer):
            return ""
        count = 100 if self._are_few else max(count, _FEWEST_ENTRIES)
        per_event = any(adding.shapes(answer)) and self._per_event(entries)
        return per_event or self._unlike_its_parts(np.arange(count) % len(self._events))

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

    def _per_event(self, entries: Any) -> str:
        """Find an array that is longer if each event comes twice. It takes halves, so as to need no more memory."""
        for half in filter(len, np.array_split(entries, 2)):
            once, twice = (dict(adding.shapes(self._call(np.tile(half, times)))) for times in (1, 2))
            for where in (where for where in once if twice.get(where, once[where]) != once[where]):
                return f"result{where} is an array whose shape follows the range's: {adding.PER_EVENT}"
        return ""

    def _unlike_its_parts(self, among: Any) -> str:
        """Find a number that has been added, and in every round to more than one call gives, or to less."""
        dice, count = np.random.default_rng(0), len(among)
        suspects: Flat = {}
        for turn in range(ROUNDS):
            length = dice.integers(count // 3, count) if turn else 4 if self._are_few else count
            entries = np.sort(dice.permutation(among)[:length])
            cut = int(len(entries) * dice.uniform(0.25, 0.75))
            if not (whole := _numbers(self._call(entries, 0, 2 * turn))):
                return ""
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
                return ""
        at = tuple(np.argwhere(suspects[way := min(suspects)])[0].tolist())
        return (
            f"{way}{list(at) or ''} is not a sum over events: it is {whole[way][at]} for {len(entries)} of them at "
            f"once, and {joined[way][at]} from two parts. Keep constants, means and extremes out of the result, "
            "take any seed from chunk.seed, or give a reduce= of your own"
        )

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


def _apart(work: Callable[[], str]) -> str:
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
        work = functools.partial(trial.flaw, count, self._entries, rare)
        try:
            flaw = forks.run(functools.partial(_apart, work), 60 + 4 * ROUNDS * min(seconds, 2))
        except forks.Failed as error:
            self._left = 0 if isinstance(error, forks.Late) else self._left - 1
            evidence.untried.add(f"in a job the function {error}")
        else:
            self._left = 0 if flaw else self._left - 1
            evidence.flaws.add(flaw)

    def _news(self, answer: object) -> set[str]:
        began = time.monotonic()
        try:
            news = _filled(answer) - self._filled if self._spare_seconds > 0 else set()
        except Exception:  # from any class's __reduce__; the first trial meets it too, and says so
            news, self._spare_seconds = set(), -np.inf
        self._filled |= news
        self._spare_seconds -= time.monotonic() - began
        return news
