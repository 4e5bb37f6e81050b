"""Chooses the ranges of which a job makes trials, and the process in which each is made."""

import errno
import functools
import math
import os
import pickle
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from tess import adding, forks, parcel, receiving, trials, witness
from tess.chunk import Chunk
from tess.comparing import Flat
from tess.places import mount
from tess.witness import ANY_FILE, Evidence

_MOST_ENTRIES = 10_000
_CALL_SECONDS = 0.25  # a slower function is tried on fewer entries
_RANGE_SECONDS = 10  # and a range that took longer is searched for its rare events
_MOST_TRIALS = 6  # in one process, for each reason and kind of number
_FEW_PLACES = 8  # an array of so few may hold numbers that have nothing to do with each other
_MOST_KEYS = 1000  # a longer dictionary goes by event
_TRIAL_CALLS = 7  # about what a trial of sound work takes
_LIKENESS_BYTES = 32 << 20  # of the working folder are copied for a function that writes there


def _apart(work: Callable[[], object]) -> object:
    """In a fork, keep the made-up ranges from every file and service."""
    forks.shield(offline=True)
    try:
        return work()
    except OSError as error:
        if error.errno != errno.EROFS:
            raise
    # A job's folder has mounts in it, so no overlay can take its writes. A copy takes its place.
    working, real, likeness = os.getcwd(), tempfile.mkdtemp(dir="/dev/shm"), tempfile.mkdtemp(dir="/dev/shm")
    mount(working, real)
    folders, room = [""], _LIKENESS_BYTES
    for folder in folders:
        for entry in os.scandir(os.path.join(real, folder)):
            name, size = os.path.join(folder, entry.name), entry.stat(follow_symlinks=False).st_size + 4096
            if size > room or not (entry.is_dir(follow_symlinks=False) or entry.is_file(follow_symlinks=False)):
                os.symlink(entry.path, os.path.join(likeness, name))
                continue
            room -= size
            if entry.is_file():
                shutil.copy(entry.path, os.path.join(likeness, name))
            else:
                os.mkdir(os.path.join(likeness, name))
                folders.append(name)
    mount(likeness, working)
    os.chdir(working)
    return work()


def _in_new_process(order: trials.Order) -> object:
    """Have `obey` called by a Python that starts its own threads."""
    (file := Path(tempfile.mkdtemp(), "trial")).write_bytes(pickle.dumps(order))
    env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run([sys.executable, parcel.RUNNING, "try", file], env=env, check=True)
    if isinstance(outcome := pickle.loads(file.read_bytes()), OSError):
        raise outcome
    return outcome


def obey(file: Path, got: receiving.Received) -> None:
    """Replace the order in a file with its outcome."""
    try:
        outcome: object = trials.Trial(got.value, got.classes, pickle.loads(file.read_bytes())).outcome()
    except OSError as error:
        outcome = error
    file.write_bytes(pickle.dumps(outcome))


class Trials:
    """Tries the first range, those that are far longer, and each that fills a number which no trial has filled.

    Keys by file or by event never end, so numbers of one kind share a few trials, and a few more for those that are
    filled a second time. A new bin of a long array is tried only while that takes a small share of the time.
    """

    def __init__(self, got: receiving.Received) -> None:
        self._got, self._entries, self._longest = got, 0, 0
        self._for_news, self._for_repeats = Counter[str](), Counter[str]()  # by kind, the trials so far
        self._spare_seconds = self._seconds_for_bins = 2.0  # the first for looking into objects
        self._seen, self._tried = set[str](), set[str]()  # the places that ranges have filled, and trials
        self._can_fork, self._has_files_as_keys, self._is_over = True, False, False

    def after(self, filled: Flat, read: Callable[[], Any], chunk: Chunk, seconds: float, evidence: Evidence) -> None:
        """`read` returns the chunk's events as they are in the file."""
        self._entries += (length := chunk.last - chunk.first)
        self._spare_seconds += seconds / 50
        self._seconds_for_bins += seconds / 10
        count = min(length, _MOST_ENTRIES, int(length * _CALL_SECONDS / max(seconds, 1e-6)) + 1)
        is_due = self._is_due(trials.places(filled, _FEW_PLACES) - self._tried, count)
        has_time = self._seconds_for_bins > _TRIAL_CALLS * seconds and not self._got.value.reduce
        rare = trials.places(filled) - self._tried if is_due or has_time else set()
        if not self._is_over and (is_due or rare - filled.keys()):
            self._longest, began = max(self._longest, count), time.monotonic()
            search_seconds = 2 * seconds * (seconds > _RANGE_SECONDS)
            order = trials.Order(read(), chunk, count, self._entries, rare, search_seconds, trials.plenty(filled))
            flaws, failure, tried = self._outcome(order, seconds)
            self._seconds_for_bins -= (time.monotonic() - began) * (not is_due)
            self._tried |= rare if failure else tried
            evidence.flaws |= flaws
            if failure:
                evidence.untried |= dict.fromkeys({"", *filled}, f"in a job the function {failure}")
            else:
                evidence.tried |= {"", *filled.keys() & tried}
            self._has_files_as_keys |= any(ANY_FILE in way for way in flaws)
            self._is_over |= "" in flaws
        if self._has_files_as_keys:
            evidence.files.add(repr(chunk.path))

    def _is_due(self, untried: set[str], count: int) -> bool:
        is_due, again = count >= 8 * self._longest, untried & self._seen
        self._seen |= untried
        for so_far, ways in ((self._for_news, untried - again), (self._for_repeats, again)):
            kinds = {kind for kind in map(witness.kind, ways) if so_far[kind] < _MOST_TRIALS}
            so_far.update(kinds)
            is_due |= bool(kinds)
        return is_due

    def _outcome(self, order: trials.Order, seconds: float) -> trials.Outcome:
        def run(work: Callable[[], object]) -> trials.Outcome:
            limit = 60 + 4 * trials.ROUNDS * min(seconds, 2) + 2 * order.search_seconds
            return trials.Outcome(*forks.run(functools.partial(_apart, work), limit))

        try:
            if self._can_fork:
                trial = trials.Trial(self._got.value, self._got.classes, order)
                return run(functools.partial(trial.outcome, patience=2 + int(4 * min(seconds, 25))))
            with self._got.ledger.deaf():  # to what the imports look for once more
                return run(functools.partial(_in_new_process, order))
        except forks.Failed as error:
            if self._can_fork and isinstance(error, forks.Ended):
                self._can_fork = False
                return self._outcome(order, seconds)
            if isinstance(error, forks.Lost) or not self._can_fork:
                self._is_over = True
            return trials.Outcome({}, str(error))

    def filled(self, answer: object) -> Flat:
        """Return the numbers that are not 0, or only those outside lists and objects if that has taken too long."""
        began = time.monotonic()
        try:
            return {} if self._is_over else trials.filled(answer if self._spare_seconds > 0 else _bare(answer))
        except Exception:  # from any class's __reduce__; the first trial meets it too, and says so
            self._spare_seconds = -math.inf
            return {}
        finally:
            self._spare_seconds -= (time.monotonic() - began) * (self._spare_seconds > 0)


def _bare(answer: Any) -> object:
    """Return the part of an answer that takes about as long to look at as to add."""
    if adding.is_by_key(answer):
        return {key: _bare(item) for key, item in answer.items()} if len(answer) <= _MOST_KEYS else None
    return answer if isinstance(answer, int | float | np.number | np.ndarray) else None
