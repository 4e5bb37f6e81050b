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
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tess import forks, parcel, receiving, trials
from tess.chunk import Chunk
from tess.places import mount
from tess.witness import ANY_FILE, Evidence

_MOST_ENTRIES = 10_000
_CALL_SECONDS = 0.25  # a slower function is tried on fewer entries
_RANGE_SECONDS = 10  # and never on a whole range that took longer
_MOST_TRIALS = 6  # in one process, for each of the two reasons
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
    """Tries the first range, and those that are far longer or fill a number that was 0.

    Keys by file or by event use those trials up. So it also tries a range that fills an untried number a second time.
    """

    def __init__(self, got: receiving.Received) -> None:
        self._got, self._entries, self._longest = got, 0, 0
        self._for_news = self._for_repeats = _MOST_TRIALS
        self._spare_seconds = 2.0  # for looking at answers
        self._seen, self._offered = set[str](), set[str]()  # the numbers that ranges have filled, and tried ranges
        self._can_fork, self._has_files_as_keys = True, False

    def after(self, filled: set[str], events: Any, chunk: Chunk, seconds: float, evidence: Evidence) -> None:
        self._entries += len(events)
        self._spare_seconds += seconds / 50
        count = min(len(events), _MOST_ENTRIES, int(len(events) * _CALL_SECONDS / max(seconds, 1e-6)) + 1)
        if self._is_due(filled, count):
            rare = filled - self._offered if seconds < _RANGE_SECONDS else set()
            self._longest, self._offered = max(self._longest, count), self._offered | filled
            flaws, failure = self._outcome(trials.Order(events, chunk, count, self._entries, rare), seconds)
            evidence.flaws |= flaws
            if failure:
                evidence.untried |= dict.fromkeys({"", *filled}, f"in a job the function {failure}")
            else:
                evidence.tried |= {"", *filled}
            self._has_files_as_keys |= any(ANY_FILE in way for way in flaws)
            if "" in flaws:
                self._for_news = self._for_repeats = 0
        if self._has_files_as_keys:
            evidence.files.add(repr(chunk.path))

    def _is_due(self, filled: set[str], count: int) -> bool:
        again = filled & self._seen
        self._seen |= filled
        if self._for_news and (filled - again or count >= 8 * self._longest):
            self._for_news -= 1
        elif self._for_repeats and again - self._offered:
            self._for_repeats -= 1
        else:
            return False
        return True

    def _outcome(self, order: trials.Order, seconds: float) -> trials.Outcome:
        def run(work: Callable[[], object]) -> trials.Outcome:
            limit = 60 + 4 * trials.ROUNDS * min(seconds, 2)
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
                self._for_news = self._for_repeats = 0
            return trials.Outcome({}, str(error))

    def filled(self, answer: object) -> set[str]:
        """Return the ways to the numbers that are not 0, or none if looking for them has taken too long."""
        began = time.monotonic()
        try:
            is_wanted = self._spare_seconds > 0 and (self._for_news or self._for_repeats)
            return trials.filled(answer) if is_wanted else set()
        except Exception:  # from any class's __reduce__; the first trial meets it too, and says so
            self._spare_seconds = -math.inf
            return set()
        finally:
            self._spare_seconds -= time.monotonic() - began
