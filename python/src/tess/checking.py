"""The one comparison of jobs with the session, for maps, calls, coffea and law.

A job tells of a few calls, its witnesses. A fork of the session, left waiting since the function was sent, reads their
inputs and repeats two of them however long that takes, and more while there is time. If all agree, that is all, and it
is the usual case. Otherwise:

1. New forks repeat the call. What varies among them, as a time or a random number does, says nothing.
2. A new process here runs it as a job does. Where that agrees with the job, the session has something that was not
   sent, and the result is refused. Where it agrees with the session, the job's machine or software is the cause.
   A call may mean to report on those, but the ranges of a map must not depend on them.

Values inside own functions are compared too, since an answer may hide a difference that only rare events would show.
No run here can write a file, or reach more of the network than the task's inputs.
Invariant: a difference that repeats refuses a result unless the second step clears it, and no comparison is left out in
silence.
"""

import copy
import fnmatch
import functools
import importlib
import math
import mmap
import os
import pickle
import re
import subprocess
import sys
import tempfile
import time
import zlib
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from contextlib import nullcontext, suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

from tess import comparing, forks, generators, ledger, loading, parcel, places, rereading, results, sending, witness
from tess.command import Error, UsageError, program
from tess.comparing import Flat, Probes
from tess.sentfiles import SentFiles, lay_over
from tess.witness import Evidence, Watcher, Witness

SECONDS = 2.0  # within which further witnesses are repeated by default
# A call hangs if it takes so many seconds, and so many times as long as in its job. A fork may wait for a lost thread.
_PATIENCE, _SLOWER = 30, 100
_LONGEST_START = 600  # seconds for what comes before a call, such as setup=
_MOST_REPEATS, _REPEATING = 20, 3  # the runs and seconds for telling whether a difference is steady
_REMEDY = (
    "A job does not run your script or notebook, and lacks your variables. Make packages' settings and declarations in "
    "setup=, give variables in env=, keep what you change in a global and not in a cache, and sort the sets that you "
    "loop over. If the difference is meant, use check=False"
)
_MOST_EDITS = 3
_HASH_SEEDS = 6  # the first of which is the jobs'
_M_PERTURB = -6
_STARTING = re.compile(r"PATH|HOME|TMPDIR|LANG|(LC_|LD_|PYTHON|CONDA|ROOT|CLING|NPY_).*|.*_THREADS")


class Run(NamedTuple):
    answer: Flat
    probes: Probes
    is_replayed: bool = True  # whether it has asked for the very seeds that the job took from the system

    def differences(self, ours: "Run") -> dict[str, str]:
        return comparing.differing(self.answer, ours.answer) | comparing.inner(self.probes, ours.probes)


class Verdict(NamedTuple):
    wrong: str = ""  # why the result may be wrong
    kept: str = ""  # why that of more than one call would be
    doubt: str = ""
    unmade: str = ""  # why the comparison could not be made
    is_unread: bool = False  # whether that is for want of the inputs, which may pass


def repeat(work: parcel.Work, classes: dict[str, type], own: Container[str], seen: Witness, watcher: Watcher) -> Run:
    forks.allow(rereading.LONGEST)
    given = rereading.given(work, seen)
    forks.allow(_PATIENCE + _SLOWER * seen.seconds)
    with generators.noting_entropy(seen.entropy) as taken:
        if work.reading:
            answer, _, probes = watcher.call(lambda: work.part(given, own).value, afresh=True)
        else:
            answer, probes = work.call(given), {}
    forks.allow(_LONGEST_START)
    flat = comparing.flatten(results.Reader(results.dumps(answer), classes).load())
    return Run(flat, probes, tuple(taken) == seen.entropy)


def require(is_map: bool) -> None:
    """Refuse, before anything is submitted, a session in which no comparison could be made."""
    try:
        for name in ("numpy.random", *("awkward", "uproot") * is_map):  # here, so that all forks share them
            importlib.import_module(name)
    except ImportError as error:
        cause = f"it cannot import {error.name}: install tess-grid[map]"
    else:
        if not (cause := _unshielded()):
            return
    raise UsageError(
        f"this session cannot check the jobs' answers, since {cause}, or give check=False to take them unchecked"
    )


@functools.cache
def _unshielded() -> str:
    remedy = "work on Linux 5.12 or later with user namespaces"
    if sys.platform != "linux":
        return f"only Linux can keep a repeat of the function from writing your files: {remedy}"
    try:
        with sending.lock:
            forks.run(lambda: forks.shield()(), _PATIENCE)
    except (OSError, forks.Failed) as error:
        return f"the function {error}: {remedy}"
    return ""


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


def _differs(seen: Witness, what: str, remedy: str) -> Verdict:
    return Verdict(f"for {seen.where} the function computes something else in a job than here: {what}. {remedy}")


def _of_chance(answer: Flat, varying: set[str]) -> str:
    """Tell of numbers that could not be compared, unless they are single ones beside others, as a time is."""
    numbers = {way for way, leaf in answer.items() if type(leaf) is not str}
    for way in sorted(varying & numbers):
        if answer[way].size > 1 or numbers <= varying:
            return (
                f"{way} is another at each run, so it was not compared: seed generators from the chunk or an argument"
            )
    return ""


def _fits(names: list[str], parts: list[str], is_folder: bool) -> bool:
    """Whether a glob pattern could match a path or, for a folder, something within it. Both are split at slashes."""
    if not names or not parts:
        return not names and (is_folder or not parts)
    if parts[0] == "**":
        return len(parts) == 1 or _fits(names, parts[1:], is_folder) or _fits(names[1:], parts, is_folder)
    return fnmatch.fnmatchcase(names[0], parts[0]) and _fits(names[1:], parts[1:], is_folder)


class Caller:
    """The session as it was when it sent a function. The methods from `compare` on run in its waiting fork."""

    def __init__(self, sent: sending.Sent, env: Mapping[str, str], has_with: bool = False) -> None:
        self._has_with, self._send, self._env = has_with, sent.plan.layout.sent, env
        self.variables, self.classes, self._own = sent.variables, sent.classes, {*sent.plan.sources, "__main__"}
        self._working, self._inode = os.getcwd(), os.stat(".").st_ino
        self._names = set(os.listdir())
        self._reachable = set(filter(os.path.exists, self._names))  # which leaves out broken links
        self._folders = set(filter(os.path.isdir, self._reachable))
        self._sources = [one.file for one in sent.plan.sources.values() if one.file]
        self.number, self.doubt = 0, ""  # of its judge: see api.Verdict
        self._consent = mmap.mmap(-1, 8)  # which all its forks share

    def consent(self, retries: int) -> None:
        """Note that this session has passed the outputs that its map has with so many retries."""
        self._consent[:] = (retries + 1).to_bytes(8)

    def has_consented(self, retries: int) -> bool:
        return int.from_bytes(self._consent[:]) == retries + 1

    def leave_fork(
        self, work: parcel.Work, members: dict[str, bytes], check: bool | float, serve: Callable[..., object]
    ) -> Connection:
        """A number for `check` also asks to be told if not all witnesses are repeated."""
        self.writes = work.writes
        self._work, self._members, self._seconds, self._insists = work, members, seconds_of(check), check is not True
        try:
            self._files = SentFiles(self._send, self._sources)
            loading.note_functions(self._own)
            # The first call of each takes a lock, which the fork must not find in another thread's hands.
            program()
            tempfile.gettempdir()
            with sending.lock:
                return forks.leave(serve)
        except (OSError, forks.Failed) as error:
            raise Error(f"no copy of this session could be left to check the jobs' answers: {error}") from None
        finally:
            for name in ("_work", "_members", "_files"):  # which only the fork needs
                vars(self).pop(name, None)

    def _has_come_since(self, path: str, is_resent: bool) -> bool:
        """The jobs of a retry that sent files are held against the working folder as it is now."""
        return not is_resent and os.path.relpath(path, self._working).split("/")[0] not in (*self._names, ".", "..")

    def unseen(self, lacks: set[ledger.Lack], is_resent: bool = False) -> list[str]:
        """Return the paths that the jobs lacked, by the working folder as it was at the call."""
        here = [path for path in ledger.unseen(lacks) if not self._has_come_since(path, is_resent)]
        return here + sorted(self._gone_since(lacks) if not is_resent else ())

    def _gone_since(self, lacks: set[ledger.Lack]) -> Iterator[str]:
        """Yield what the working folder had at the call and has lost, if a job has looked for it, or into it."""
        paths = (os.path.join(self._working, name) for name in self._reachable)
        for path in (
            path for path in paths if not os.path.lexists(path) and not ledger.is_cache(path[len(self._working) :])
        ):
            for pattern, found, inode in lacks:
                is_folder = os.path.basename(path) in self._folders  # which may have held anything
                was_seen = inode == self._inode or any(places.is_within(one, [path]) for one in found)
                is_module = pattern.endswith("/__init__.py")  # of a namesake, which an import looks for in vain
                if _fits(path.split("/"), pattern.split("/"), is_folder) and not was_seen and not is_module:
                    yield path

    def compare(
        self, task: int, jobs: Mapping[int, Mapping[str, Any]], evidence: Evidence, is_resent: bool = False
    ) -> Verdict:
        """`jobs` has those of the witnesses, as a manifest lists them. If a retry gave them new files, so are ours."""
        for _ in range(_MOST_EDITS):  # a file that the script edits during a comparison is not put back for that one
            edited = self._files.changed(is_resent)
            found = self._compare(task, jobs, evidence, is_resent, edited)
            if not (found.wrong or found.kept or found.unmade) or edited == self._files.changed(is_resent):
                break
        return found

    def _compare(
        self, task: int, jobs: Mapping[int, Mapping[str, Any]], evidence: Evidence, is_resent: bool, edited: list[str]
    ) -> Verdict:
        if not (witnesses := evidence.witnesses):  # the function was never called
            return Verdict()
        needed = list({id(one): one for one in (witnesses[0], witness.longest(witnesses))}.values())
        further = [one for one in witnesses if one not in needed and one.seconds <= self._seconds]
        later = [path for path in ledger.unseen(evidence.lacks) if self._has_come_since(path, is_resent)]
        self._changed = [*edited, *later]
        try:
            with (
                rereading.serving(task, self._has_with) as self._inputs,
                rereading.sent(task, witnesses[0].job) if is_resent else nullcontext() as self._resent,
            ):
                chosen = [self._inputs.locate(one, jobs[one.job], self._work) for one in (*needed, *further)]
                lacked = self.unseen(evidence.import_lacks, is_resent)
                try:
                    verdict, repeated = self._judge(chosen, len(needed), lacked)
                except forks.Failed as error:
                    self._inputs.check()
                    return Verdict(unmade=f"in a copy of the session with no network, the function {error}")
        except loading.NoData as error:
            return Verdict(unmade=str(error))
        except Error as error:
            return Verdict(unmade=f"its inputs could not be read from here: {error}", is_unread=True)
        if verdict.wrong and (lost := self._files.lost(self._changed)):
            return Verdict(unmade=f"{lost[0]} has changed here since it was sent: leave it until the result has come")
        is_short = self._insists and repeated < len(witnesses)
        return verdict._replace(doubt=verdict.doubt or "not all its samples were repeated" * is_short)

    def _judge(self, witnesses: list[Witness], needed: int, lacked: list[str]) -> tuple[Verdict, int]:
        """Also return how many were repeated."""
        (runs, twice), doubt = self._apart(lambda: self._in_turn(witnesses, needed)), ""
        for seen, ours in zip(witnesses, runs, strict=False):
            theirs = Run(
                comparing.flatten(results.from_job(zlib.decompress(seen.answer), self.classes).load()), seen.probes
            )
            if (differences := theirs.differences(ours)) and not ours.is_replayed:
                doubt = (
                    "it takes other seeds from the system here than in a job, so nothing was compared: use chunk.rng"
                )
                continue
            if ways := self._steady(seen, ours, differences):
                try:
                    found = self._explain(seen, theirs, ours, ways, lacked)
                except forks.Failed as error:
                    found = _differs(seen, min(ways.values()), f"A new process that was to tell why {error}. {_REMEDY}")
                if found.wrong:
                    return found, len(runs)
                doubt = found.doubt or doubt
            doubt = _of_chance(ours.answer, differences.keys() - ways.keys()) or doubt
        changed = comparing.differing(twice.answer, runs[0].answer) if twice and twice.is_replayed else {}
        grown = {way: "" for way, leaf in runs[0].answer.items() if way in changed and type(leaf) is not str}
        for way in sorted(self._steady(witnesses[0], runs[0], grown)):
            kept = f"{way} is another at a second call in one process, and each job starts afresh"
            return Verdict(kept=f"{kept}: make totals and random generators anew in the function", doubt=doubt), len(
                runs
            )
        return Verdict(doubt=doubt), len(runs)

    def _apart(self, work: Callable[[], Any]) -> Any:
        def as_in_a_job() -> Any:
            cut_off = forks.shield(self._inputs.port, self._working)
            self._files.put_back(self._changed)
            os.environ.update({name: text for name, text in self._env.items() if not _STARTING.fullmatch(name)})
            for path, name in self._send.items():
                with suppress(OSError):
                    os.symlink(path, name)
            if self._resent:
                lay_over(self._resent, self._send)
            if self._work.setup and not self._work.reading:  # a map's has run in the session
                self._work.setup()
            cut_off()
            return work()

        return forks.run(as_in_a_job, _LONGEST_START)

    def _in_turn(self, witnesses: list[Witness], needed: int = 1, again: bool = True) -> tuple[list[Run], Run | None]:
        """Repeat those that are needed, further ones while there is time, and then the first once more."""
        watcher, runs, work, second = Watcher(self._own), list[Run](), self._work, None
        with suppress(Exception):  # a call may use up its arguments, so the second has a copy
            if again and not hasattr(work.fn, parcel.BRINGS):
                second = work if work.reading else work._replace(fn=copy.deepcopy(work.fn))
        began = time.process_time()
        for seen in witnesses:
            if len(runs) >= needed and time.process_time() - began + seen.seconds > self._seconds:
                break
            runs.append(repeat(work, self.classes, self._own, seen, watcher))
        return runs, second and repeat(second, self.classes, self._own, witnesses[0], watcher)

    def _steady(self, seen: Witness, ours: Run, ways: dict[str, str]) -> dict[str, str]:
        """Return those of some ways at which new forks give the same as the first did."""

        def once_more() -> Run:
            with suppress(OSError):  # so that what np.empty leaves unwritten is not steady
                places.call("mallopt", _M_PERTURB, 1)
            return self._in_turn([seen], again=False)[0][0]

        until = time.monotonic() + _REPEATING
        for turn in range(_MOST_REPEATS):
            if ways and (turn < 2 or time.monotonic() < until):
                varying = self._apart(once_more).differences(ours)
                ways = {way: what for way, what in ways.items() if way not in varying}
                if any(way.startswith("result") for way in varying):  # so the rest may have agreed by chance
                    until = math.inf
        return ways

    def _explain(self, seen: Witness, theirs: Run, ours: Run, ways: dict[str, str], lacked: list[str]) -> Verdict:
        """`lacked` has the files that a job's imports did not find, and that the new process here would."""
        lost, of_machine = list(ways), []
        for seed in range(0 if lacked else _HASH_SEEDS if self._work.reading else 3):
            # What follows the hashes of texts is harmless in a call's answer, which may list a set in any order, and
            # among the values inside a map's functions. In a map's answer it is a difference like any other.
            if lost and not (self._work.reading and seed and any(way.startswith("result") for way in lost)):
                fresh = self._apart(functools.partial(self._fresh, seen, str(seed)))
                unlike_job, unlike_session = theirs.differences(fresh), fresh.differences(ours)
                if not (self._work.reading and seed):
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
        return _differs(seen, ways[(lost or of_machine)[0]], remedy)

    def _fresh(self, seen: Witness, seed: str) -> Any:
        """Run as a job does, but on this machine."""
        (application := Path(tempfile.mkdtemp(), parcel.NAME)).write_bytes(parcel.application(self._members))
        (file := application.with_name("run")).write_bytes(pickle.dumps(seen))
        env = {name: text for name, text in os.environ.items() if name in self._env or _STARTING.fullmatch(name)}
        env |= {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)), "PYTHONHASHSEED": seed}
        env.pop("TESS_LEDGER", None)
        forks.allow(_LONGEST_START + rereading.LONGEST + _SLOWER * seen.seconds)
        command = [sys.executable, str(application), "repeat", str(file)]
        if (done := subprocess.run(command, env=env, capture_output=True, text=True, errors="replace")).returncode:
            raise forks.Failed(f"failed without the network ({done.stderr.strip().rpartition(chr(10))[2][:200]})")
        return pickle.loads(file.read_bytes())
