"""Checks a result at home. A fork of the caller, left waiting by tess.map, repeats the jobs' witnesses.

An answer that differs is refused. One that agrees may hide a difference that only rare events would show, so the values
inside own functions are compared too. Those may differ for the machine's reasons, so a fresh process here decides.
"""

import copy
import glob
import os
import pickle
import random
import re
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import asdict
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from tess import chunk, comparing, forks, ledger, opened, parcel, places, results, witness
from tess.command import Error
from tess.comparing import Flat
from tess.sending import Sent
from tess.witness import Evidence, Probes, Watcher, Witness

_REMEDY = (
    "A job does not run your script or notebook, and lacks your variables. Make packages' settings and declarations in "
    "setup=, give variables in env=, keep what you change in a global and not in a cache, and sort the sets that you "
    "loop over. If the difference is meant, use check=False"
)
_M_PERTURB = -6
STARTING = re.compile(r"PATH|HOME|TMPDIR|LANG|(LC_|LD_|PYTHON|CONDA|ROOT|CLING|NPY_).*|.*_THREADS")


def repeat(work: parcel.Work, classes: dict[str, type], seen: Witness, watcher: Watcher) -> tuple[Flat, Probes]:
    events = pickle.loads(zlib.decompress(seen.events))
    witness.randomness(seen.randomness)
    part = chunk.Chunk(**copy.deepcopy(seen.chunk))
    answer, _, probes = watcher.call(lambda: work.call(events, part), afresh=True)
    return comparing.flatten(results.Reader(results.dumps(answer), classes).load()), probes


class Caller:
    """The session that called tess.map, as it was then. The methods from `_judge` on run in its waiting fork."""

    def __init__(self, sent: Sent, env: Mapping[str, str]) -> None:
        self._send, self._sources, self._env = sent.plan.layout.sent, sent.plan.sources, env
        self._classes, self._own = sent.classes, {*self._sources, "__main__"}
        self._stamps, self._working, self._names = self._stamp(), os.getcwd(), set(os.listdir())
        self._lock, self._verdict = threading.Lock(), ("", "")
        self.fork: Connection | None = None

    def _stamp(self) -> set[object]:
        inner = (f"{folder}/{name}" for top in self._send for folder, _, names in os.walk(top) for name in names)
        paths = (*self._send, *inner, *(source.file or "" for source in self._sources.values()))
        files = (path for path in paths if os.path.isfile(path) and "__pycache__" not in path)
        return {(path, os.path.getsize(path), os.path.getmtime(path)) for path in files}

    def leave_fork(self, work: parcel.Work, application: bytes) -> None:
        self._work, self._application = work, application
        try:
            for name in ("awkward", "numpy.random"):  # here, so that all forks share them
                __import__(name)
            self.fork = forks.leave(self._judge)
            self._verdict = "", "this session has let go of the fork that was to repeat some ranges"
        except (ImportError, OSError, forks.Failed) as error:
            self._verdict = "", f"no fork could be left to repeat some ranges: {error}"
        del self._work, self._application  # which only the fork needs

    def release(self) -> None:
        if fork := self.fork:
            self.fork = None
            fork.close()

    def unseen(self, lacks: set[ledger.Lack]) -> str | None:
        """Return a path that the jobs lacked, unless it has come into the working folder since."""
        known = (*self._names, ".", "..")
        return next((p for p in ledger.unseen(lacks) if os.path.relpath(p, self._working).split("/")[0] in known), None)

    def verdict(self, task: int, evidence: Evidence) -> tuple[str, str]:
        """Return why the result may be wrong, or else why that cannot be told, or neither."""
        with self._lock:
            if self.fork:
                seconds = 15 + 5 * sum(seen.seconds for seen in evidence.witnesses)
                try:
                    with tempfile.TemporaryDirectory() as folder:
                        parts = chunk.at_home([chunk.Chunk(**seen.chunk) for seen in evidence.witnesses], task, folder)
                        here = [w._replace(chunk=asdict(c)) for w, c in zip(evidence.witnesses, parts, strict=True)]
                        asked = here, seconds, self.unseen(evidence.import_lacks), evidence.possible_lacks
                        self._verdict = forks.ask(self.fork, asked, (6 * seconds + 30) * (len(here) + 1)), ""
                except Error as error:
                    self._verdict = "", f"its second inputs could not be fetched: {error}"
                except forks.Failed as error:
                    self._verdict = "", f"here the function {error}"
                finally:
                    self.release()
                if self._verdict[0] and (self._stamp() != self._stamps or any(ledger.unseen(evidence.lacks))):
                    self._verdict = "", "files that the function uses have changed here since tess.map was called"
        return self._verdict

    def _judge(self, witnesses: list[Witness], seconds: float, lacked: str | None, possible: set[ledger.Lack]) -> str:
        """Say what is wrong with the witnesses. `lacked` is a file that a job's import did not find."""
        doubt = None
        with suppress(forks.Failed):  # which the next run meets too
            if self.unseen(possible) and (path := self._apart(self._reads, (witnesses, possible), seconds)):
                return f"the job cannot see {path}, which the function reads here: put it in send="
        for seen, theirs, ours, probes in self._apart(self._in_turn, witnesses, seconds):
            runs, is_seeded = self._apart(self._again, seen, 2 * seconds)
            outer = comparing.difference(theirs, ours)
            if outer and (is_seeded or any(comparing.difference(flat, ours) for flat, _ in runs)):
                raise forks.Failed("gives another answer each time that it gets the same events")
            inner = comparing.inner(seen.probes, probes, [steady for _, steady in runs])
            may_be_rounding = seen.machine != witness.machine() and comparing.may_be_rounding(theirs, ours)
            is_in_texts = outer and comparing.have_same_numbers(theirs, ours)
            if not lacked and (may_be_rounding or is_in_texts if outer else inner):
                fresh, fresh_probes = self._apart(self._fresh, seen, seconds + 30)
                if is_in_texts and comparing.texts(theirs) & comparing.texts(fresh) <= comparing.texts(ours):
                    doubt, outer = outer, None
                if outer and not comparing.difference(fresh, ours):
                    doubt, outer = doubt if comparing.is_near(theirs, ours) else outer, None
                inner = {key: inner[key] for key in comparing.inner(fresh_probes, probes) if key in inner}
                for key in inner.keys() & comparing.inner(fresh_probes, seen.probes).keys():  # all three differ
                    doubt = inner.pop(key)
            if what := outer or next(iter(inner.values()), None):
                remedy = f"A job's import did not find {lacked}: put it in send=. {_REMEDY}" if lacked else _REMEDY
                return f"for {seen.where} the function computes something else in a job than here: {what}.\n{remedy}"
        if doubt:
            raise forks.Failed(f"differs from a job's in what may come from the machine or the time: {doubt}")
        return ""

    def _apart(self, work: Callable[[Any], Any], seen: object, seconds: float) -> Any:
        def as_in_a_job() -> Any:
            forks.shield()
            os.environ.update({name: text for name, text in self._env.items() if not STARTING.fullmatch(name)})
            for path, name in self._send.items():
                with suppress(OSError):
                    os.symlink(path, name)
            return work(seen)

        return forks.run(as_in_a_job, seconds)

    def _reads(self, asked: tuple[list[Witness], set[ledger.Lack]]) -> str:
        path = opened.lacked(lambda: self._in_turn(asked[0]), asked[1])
        return path if self.unseen({(glob.escape(path), frozenset(), 0)}) else ""

    def _in_turn(self, witnesses: list[Witness]) -> list[tuple[Witness, Flat, Flat, Probes]]:
        """Return the witnesses that differ, each with the job's answer, and the answer and probes from here."""
        watcher, found = Watcher(self._own), []
        for seen in witnesses:
            ours, probes = repeat(self._work, self._classes, seen, watcher)
            theirs = comparing.flatten(results.Reader(seen.answer, self._classes).load())
            if comparing.difference(theirs, ours) or comparing.inner(seen.probes, probes):
                found.append((seen, theirs, ours, probes))
        return found

    def _again(self, seen: Witness) -> tuple[list[tuple[Flat, Probes]], bool]:
        """Return more runs, and whether the last took a seed from the system."""
        seeds, watcher, runs, start = list[int](), Watcher(self._own), list[Any](), time.monotonic()
        vars(random)["_urandom"] = lambda size: (seeds.append(size), os.urandom(size))[1]  # type: ignore[func-returns-value]
        with suppress(OSError):  # so that what np.empty leaves unwritten is not steady
            places.call("mallopt", _M_PERTURB, 1)
        while len(runs) < 2 or (len(runs) < 30 and time.monotonic() < start + 1):
            seeds.clear()
            runs.append(repeat(self._work, self._classes, seen, watcher))
        return runs, bool(seeds)

    def _fresh(self, seen: Witness) -> Any:
        """Run as a job does, but on this machine."""
        (application := Path(tempfile.mkdtemp(), parcel.NAME)).write_bytes(self._application)
        (run := application.with_name("run")).write_bytes(pickle.dumps(seen))
        env = {name: text for name, text in os.environ.items() if name in self._env or STARTING.fullmatch(name)}
        env |= {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)), "PYTHONHASHSEED": "0"}
        subprocess.run([sys.executable, application, "repeat", run], env=env, check=True)
        return pickle.loads(run.read_bytes())
