"""The one comparison of jobs with the session, for maps, calls, coffea and law.

A job sends home a few calls, its witnesses. A fork of the session, left waiting since the function was sent, repeats
as many as it can in the time allowed. If all agree, that is all, and it is the usual case. Otherwise:

1. New forks repeat the call. What varies among them, as a time or a random number does, says nothing.
2. A new process here runs it as a job does. Where that agrees with the job, the session has something that was not
   sent, and the result is refused. Where it agrees with the session, the job's machine or software is the cause.
   A call may mean to report on those, but the ranges of a map must not depend on them.

Values inside own functions are compared too, since an answer may hide a difference that only rare events would show.
No run here can write a file or reach the network. Invariant: only a difference that repeats refuses a result.
"""

import copy
import os
import pickle
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Container, Iterable, Mapping
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

from tess import comparing, forks, generators, ledger, parcel, places, results, sending, witness
from tess.command import Error, UsageError, run
from tess.comparing import Flat, Probes
from tess.witness import Evidence, Watcher, Witness

SECONDS = 2.0  # that a comparison may take by default, if it finds nothing
_PATIENCE, _MOST_REPEATS = 30, 20  # the further seconds and runs for following up a difference
_REMEDY = (
    "A job does not run your script or notebook, and lacks your variables. Make packages' settings and declarations in "
    "setup=, give variables in env=, keep what you change in a global and not in a cache, and sort the sets that you "
    "loop over. If the difference is meant, use check=False"
)
_M_PERTURB, _MOST_FETCHED = -6, 1 << 30
_STARTING = re.compile(r"PATH|HOME|TMPDIR|LANG|(LC_|LD_|PYTHON|CONDA|ROOT|CLING|NPY_).*|.*_THREADS")


class Run(NamedTuple):
    answer: Flat
    probes: Probes

    def differences(self, ours: "Run") -> dict[str, str]:
        return comparing.differing(self.answer, ours.answer) | comparing.inner(self.probes, ours.probes)


class Verdict(NamedTuple):
    wrong: str = ""  # why the result may be wrong
    kept: str = ""  # why that of more than one call would be
    doubt: str = ""


def repeat(work: parcel.Work, classes: dict[str, type], own: Container[str], seen: Witness, watcher: Watcher) -> Run:
    given = parcel.Given.unpacked(seen.given)
    if work.reading:
        answer, _, probes = watcher.call(lambda: work.part(given, own).value, afresh=True)
    else:
        answer, probes = work.call(given), {}
    return Run(comparing.flatten(results.Reader(results.dumps(answer), classes).load()), probes)


def seconds_of(check: bool | float) -> float:
    if not isinstance(check, int | float) or not 0 <= check < 1e6:
        raise UsageError(f"check must be True, False or a number of seconds, and is {check!r}")
    return SECONDS if check is True else check


def lacking(evidence: Evidence, paths: Iterable[str], variables: Mapping[str, bool]) -> str:
    """Say what a job looked for that the session has. A package's variable counts only if the code names it."""
    for path in paths:
        is_listed = any(inode and os.path.dirname(path) == os.path.dirname(where) for where, _, inode in evidence.lacks)
        if is_listed:
            return f"the job cannot see {path}, which is here in a folder that it listed: put that folder in send="
        return f"the job cannot see {path}, which it looked for and is here: put it in send="
    wanted = (
        name for name in evidence.variables & variables.keys() if variables[name] or name in evidence.own_variables
    )
    for name in sorted(name for name in wanted if not _STARTING.fullmatch(name)):
        return f"the job lacks the variable {name}, which it looked for and is set here: put it in env="
    return ""


class Caller:
    """The session as it was when it sent a function. The methods from `_judge` on run in its waiting fork."""

    def __init__(self, sent: sending.Sent, env: Mapping[str, str], has_with: bool = False) -> None:
        self._has_with = has_with
        self._send, self._sources, self._env = sent.plan.layout.sent, sent.plan.sources, env
        self.variables, self._classes, self._own = sent.variables, sent.classes, {*self._sources, "__main__"}
        self._stamps, self._working, self._names = self._stamp(), os.getcwd(), set(os.listdir())
        self._lock, self._verdict, self._seconds, self._insists = threading.Lock(), Verdict(), 0.0, False
        self.fork: Connection | None = None

    def _stamp(self) -> set[object]:
        inner = (f"{folder}/{name}" for top in self._send for folder, _, names in os.walk(top) for name in names)
        paths = (*self._send, *inner, *(source.file or "" for source in self._sources.values()))
        files = (path for path in paths if os.path.isfile(path) and "__pycache__" not in path)
        return {(path, os.path.getsize(path), os.path.getmtime(path)) for path in files}

    def leave_fork(self, work: parcel.Work, members: dict[str, bytes], check: bool | float) -> None:
        """A number for `check` also asks to be told if the comparison cannot be made."""
        self._work, self._members, self._seconds, self._insists = work, members, seconds_of(check), check is not True
        try:
            for name in ("numpy.random", *["awkward"] * bool(work.reading)):  # here, so that all forks share them
                __import__(name)
            with sending.lock:
                self.fork = forks.leave(self._judge)
            self._give_up("this session has let go of the fork that was to repeat it")
        except (ImportError, OSError, forks.Failed) as error:
            self._give_up(f"no fork could be left to repeat it: {error}")
        del self._work, self._members  # which only the fork needs

    def _give_up(self, why: str) -> None:
        self._verdict = Verdict(doubt=why * self._insists)

    def release(self) -> None:
        if fork := self.fork:
            self.fork = None
            fork.close()

    def unseen(self, lacks: set[ledger.Lack]) -> list[str]:
        """Return the paths that the jobs lacked, but for those that have come into the working folder since."""
        known = (*self._names, ".", "..")
        return [path for path in ledger.unseen(lacks) if os.path.relpath(path, self._working).split("/")[0] in known]

    def verdict(self, task: int, evidence: Evidence) -> Verdict:
        with self._lock:
            if not self.fork:
                return self._verdict
            try:
                with tempfile.TemporaryDirectory() as folder:
                    quick = [seen for seen in evidence.witnesses if seen.seconds <= 2 * self._seconds]
                    if not quick:
                        raise forks.Failed("had no call that was short and small enough")
                    if self._has_with:
                        run("get-with", f"--most={_MOST_FETCHED}", "--", str(task), folder)
                    asked = quick, folder * self._has_with, evidence.import_lacks
                    self._verdict = forks.ask(self.fork, asked, 20 * (self._seconds + _PATIENCE))
            except Error as error:
                self._give_up(f"its second inputs could not be fetched: {error}")
            except forks.Failed as error:
                self._give_up(f"here the function {error}")
            finally:
                self.release()
            if self._verdict.wrong and (self._stamp() != self._stamps or any(ledger.unseen(evidence.lacks))):
                self._verdict = Verdict(doubt="files that the function uses have changed here since it was sent")
            return self._verdict

    def _judge(self, witnesses: list[Witness], second_inputs: str, import_lacks: set[ledger.Lack]) -> Verdict:
        if second_inputs:
            witnesses = [w._replace(given=parcel.Given.moved(w.given, second_inputs)) for w in witnesses]
        runs, twice = self._apart(lambda: self._in_turn(witnesses), self._seconds)
        verdict = Verdict(doubt="not all its samples were repeated" * (self._insists and len(runs) < len(witnesses)))
        for seen, ours in zip(witnesses, runs, strict=False):
            theirs = Run(comparing.flatten(results.Reader(seen.answer, self._classes).load()), seen.probes)
            if ways := self._steady(seen, ours, theirs.differences(ours)):
                if (found := self._explain(seen, theirs, ours, ways, self.unseen(import_lacks))).wrong:
                    return found
                verdict = verdict._replace(doubt=found.doubt or verdict.doubt)
        changed = comparing.differing(twice.answer, runs[0].answer) if twice else {}
        grown = {way: "" for way, leaf in runs[0].answer.items() if way in changed and type(leaf) is not str}
        for way in sorted(self._steady(witnesses[0], runs[0], grown)):
            kept = f"{way} is another at a second call in one process, and each job starts afresh"
            return verdict._replace(kept=f"{kept}: make totals and random generators anew in the function")
        return verdict

    def _apart(self, work: Callable[[], Any], seconds: float) -> Any:
        def as_in_a_job() -> Any:
            forks.shield()
            os.environ.update({name: text for name, text in self._env.items() if not _STARTING.fullmatch(name)})
            for path, name in self._send.items():
                with suppress(OSError):
                    os.symlink(path, name)
            return work()

        return forks.run(as_in_a_job, seconds)

    def _in_turn(self, witnesses: list[Witness], again: bool = True) -> tuple[list[Run], Run | None]:
        """Repeat the witnesses while there is time, and then the first once more. Fail if one is left to chance."""
        watcher, runs, work = Watcher(self._own), list[Run](), self._work
        if work.setup and not work.reading:  # a map's has run in the session
            work.setup()
        works = [work] * len(witnesses)
        with suppress(Exception):  # a call may use up its arguments, so the second has a copy
            if again and not hasattr(work.fn, parcel.BRINGS):
                works.append(work if work.reading else work._replace(fn=copy.deepcopy(work.fn)))
        with generators.noting_entropy() as taken:
            for one, seen in zip(works, [*witnesses, witnesses[0]], strict=False):
                if runs and time.process_time() + 1.5 * seen.seconds > self._seconds:
                    break
                runs.append(repeat(one, self._classes, self._own, seen, watcher))
        if taken and not again:
            raise forks.Failed("takes a seed from the system, so no run repeats another")
        return runs[: len(witnesses)], runs[-1] if len(runs) > len(witnesses) else None

    def _steady(self, seen: Witness, ours: Run, ways: dict[str, str]) -> dict[str, str]:
        """Return those of some ways at which new forks give the same as the first did."""

        def once_more() -> Run:
            with suppress(OSError):  # so that what np.empty leaves unwritten is not steady
                places.call("mallopt", _M_PERTURB, 1)
            return self._in_turn([seen], again=False)[0][0]

        until = time.monotonic() + _PATIENCE / 10
        for turn in range(_MOST_REPEATS):
            if ways and (turn < 2 or time.monotonic() < until):
                varying = self._apart(once_more, self._seconds + _PATIENCE).differences(ours)
                ways = {way: what for way, what in ways.items() if way not in varying}
        return ways

    def _explain(self, seen: Witness, theirs: Run, ours: Run, ways: dict[str, str], lacked: list[str]) -> Verdict:
        """`lacked` has the files that a job's imports did not find, and that the new process here would."""
        lost, of_machine = list(ways), []
        for seed in () if lacked else "0" if self._work.reading else "012":  # a call may list a set in any order
            if lost:
                fresh = self._apart(lambda seed=seed: self._fresh(seen, seed), _PATIENCE)  # type: ignore[misc]
                unlike_job, unlike_session = theirs.differences(fresh), fresh.differences(ours)
                of_machine = [way for way in ways if way not in unlike_session and way.startswith("result")]
                lost = [way for way in lost if way not in unlike_job]
        if not lost:
            if not (of_machine and self._work.reading) or comparing.have_same_numbers(theirs.answer, ours.answer):
                return Verdict()
            a, b = ({way: one.answer[way] for way in one.answer.keys() & of_machine} for one in (theirs, ours))
            if not any(type(leaf) is not str for leaf in (*a.values(), *b.values())):
                return Verdict()
            if seen.machine != witness.machine() and comparing.may_be_rounding(theirs.answer, ours.answer):
                is_slight = comparing.is_near(a, b)
                return Verdict(doubt=f"it may differ by the job's processor: {ways[of_machine[0]]}" * (not is_slight))
        remedy = f"A job's import did not find {lacked[0]}: put it in send=. {_REMEDY}" if lacked else _REMEDY
        what = ways[(lost or of_machine)[0]]
        return Verdict(f"for {seen.where} the function computes something else in a job than here: {what}. {remedy}")

    def _fresh(self, seen: Witness, seed: str) -> Any:
        """Run as a job does, but on this machine."""
        (application := Path(tempfile.mkdtemp(), parcel.NAME)).write_bytes(parcel.application(self._members))
        (file := application.with_name("run")).write_bytes(pickle.dumps(seen))
        env = {name: text for name, text in os.environ.items() if name in self._env or _STARTING.fullmatch(name)}
        env |= {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)), "PYTHONHASHSEED": seed}
        env.pop("TESS_LEDGER", None)
        subprocess.run([sys.executable, application, "repeat", file], env=env, check=True)
        return pickle.loads(file.read_bytes())
