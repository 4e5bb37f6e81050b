"""tess.Executor: the interface of concurrent.futures, with a job for each call."""

import concurrent.futures
import functools
import inspect
import itertools
import json
import os
import sys
import tempfile
import threading
import time
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple, ParamSpec, TypeVar, Unpack

from tess import batches, checking, forks, generators, ledger, loading, parcel, results
from tess.command import Background, Error, Refusal, Unavailable, Unchecked, UsageError, run
from tess.parcel import RESULT
from tess.snapshots import Snapshot
from tess.task import Holding, Task, TaskFailed, flags
from tess.witness import Evidence

P = ParamSpec("P")
T = TypeVar("T")

# Calls that follow each other within GAP seconds share a task. Each of its jobs gets all of them, hence the limits.
GAP, MOST_CALLS, MOST_BYTES = 0.1, 1000, 32 << 20
# A fork waits for each of a function's first calls, since some may raise. Past the second bound only one does.
MOST_TRIALS, MOST_FORKS = 3, 48
# A call has no smaller part, so one that took more seconds or bytes than these is repeated only if check= allows that.
LONGEST_REPEAT, LARGEST_REPEAT = 300, 1 << 30
LONGEST_WAIT = 10.0  # seconds between two looks at a task that has not ended


class _Function:
    """All the calls of one function share the verdict on the first of its trials that returns, and wait for that."""

    def __init__(self, check: bool | float) -> None:
        self.verdict: checking.Verdict | None = None
        self.trials: dict[_Future, Connection] = {}  # the calls that have yet to end, and for which a fork waits
        self._check, self._lock = check, threading.Lock()

    def keeps_waiting(self, future: "_Future") -> bool:
        return not self.verdict and bool(self.trials) and future not in self.trials

    def judge(self, future: "_Future", task: int, job: dict[str, Any], evidence: Evidence) -> None:
        with self._lock:
            if self.verdict or future not in self.trials:
                return
            seen = evidence.witnesses[0]._replace(job=job["job"])
            evidence.witnesses, is_heavy = [seen], seen.seconds > LONGEST_REPEAT or seen.size > LARGEST_REPEAT
            if is_heavy and (self._check is True or seen.seconds > self._check):
                cost = f"{seen.seconds:.0f} s and {seen.size >> 20} MiB"
                self.verdict = checking.Verdict(
                    unmade=f"a call took {cost}: give check=SECONDS to have it repeated here"
                )
                return
            try:
                self.verdict = forks.ask(self.trials[future], (task, {seen.job: job}, evidence))
            except forks.Failed as error:
                self.verdict = checking.Verdict(unmade=f"the comparison {error}")

    def end(self, future: "_Future") -> None:
        if fork := self.trials.pop(future, None):
            fork.close()


class _Future(Future[Any]):
    doubt = ""
    function: _Function | None = None
    is_first = False

    def result(self, timeout: float | None = None) -> Any:
        value = super().result(timeout)
        if self.doubt:
            warnings.warn(f"the result is unchecked: {self.doubt}", Unchecked, stacklevel=2)
        return value


class _Waiting(NamedTuple):
    future: _Future
    classes: dict[str, type]
    variables: dict[str, bool]
    inputs: Sequence[str]
    wanted: set[str]  # this and the next are as from parcel.early
    barred: set[str]

    def value(self, output: bytes, task: int, listed: dict[str, Any]) -> Any:
        """Return what the call returned, or raise what it raised."""
        job = f"{task}.{listed['job']}"
        if isinstance(reader := results.from_job(output, self.classes), loading.Loader):
            value, trace = reader.load_unchecked()
            try:
                reader.check()
            except loading.NoData:
                if not trace:
                    raise
                value = None  # its traceback tells of an exception that is not loaded
        else:
            value, trace = reader.load()
        lack = checking.lacking(evidence := reader.evidence(), ledger.unseen(evidence.lacks), self.variables)
        if trace and isinstance(value, Refusal):
            raise TaskFailed(f"job {job} is refused, since {value}", job)
        if trace:
            failed = TaskFailed(lack or "the function raised an exception", job, traceback=trace)
            if value is None:
                raise failed
            raise value from failed
        if lack:
            raise TaskFailed(f"the result of job {job} may be wrong, since {lack}", job)
        self.future.doubt = max(evidence.gaps, default="")
        if function := self.future.function:
            function.judge(self.future, task, listed, evidence)
            verdict = function.verdict or checking.Verdict(unmade="no call that was to be repeated here has returned")
            if wrong := verdict.wrong or (verdict.kept * (not self.future.is_first)):
                raise TaskFailed(f"the result may be wrong, since {wrong}")
            self.future.doubt = verdict.unmade or self.future.doubt or verdict.doubt
        return value


class _Batch(Background):
    """Gathers calls, submits them as one task, and settles their futures."""

    def __init__(self, starter: list[str], files: Snapshot | None, options: list[str], prelude: bytes) -> None:
        super().__init__(name="tess.Executor")
        self._starter, self._files, self._options, self._prelude = starter, files, options, prelude
        self._adding, self._is_open, self._added = threading.Lock(), True, time.monotonic()
        self._members: dict[int, bytes] = {}
        self.waiting: dict[int, _Waiting] = {}

    def add(self, call: bytes, waiting: _Waiting, files: Snapshot | None) -> bool:
        """Take a call, unless it is too late or too much, or has other files."""
        with self._adding:
            count, size = len(self._members), sum(map(len, self._members.values())) + len(call)
            if not self._is_open or count == MOST_CALLS or (count and size > MOST_BYTES):
                return False
            if files is not self._files or (count and bool(waiting.inputs) != bool(self.waiting[0].inputs)):
                return False
            self._members[count], self.waiting[count], self._added = call, waiting, time.monotonic()
            return True

    def run(self) -> None:
        while (left := self._added + GAP - time.monotonic()) > 0:
            time.sleep(left)
        with self._adding:
            self._is_open = False
        try:
            with tempfile.TemporaryDirectory() as folder:
                tasks, pause = dict(self._submit_sound(Path(folder), list(self.waiting))), 0.5
                self._members, self._files = {}, None
                while self.waiting:
                    pause = min(1.2 * pause, LONGEST_WAIT)
                    tasks = {task: numbers for task, numbers in tasks.items() if self.waiting.keys() & numbers}
                    for task, numbers in tasks.items():
                        with suppress(Unavailable):  # the jobs carry on meanwhile
                            with suppress(TimeoutError, TaskFailed):
                                task.wait(pause / len(tasks))
                            self._collect(task, numbers, Path(folder, str(task.id)))
        except Exception as error:
            for number in list(self.waiting):
                self._settle(number, error=error)

    def _submit_sound(self, folder: Path, numbers: list[int]) -> Iterator[tuple[Task, list[int]]]:
        """Submit some calls. One call's inputs can have a task refused, so then each half is tried by itself."""
        try:
            yield self._submit(folder, numbers), numbers
        except Error as error:
            if len(numbers) > 1 and self.waiting[numbers[0]].inputs and not isinstance(error, Unavailable):
                yield from self._submit_sound(folder, numbers[: len(numbers) // 2])
                yield from self._submit_sound(folder, numbers[len(numbers) // 2 :])
            else:
                for number in numbers:
                    self._settle(number, error=error)

    def _submit(self, folder: Path, numbers: list[int]) -> Task:
        members = {f"{parcel.FUNCTIONS} {job}": self._members[number] for job, number in enumerate(numbers)}
        calls = [self.waiting[number] for number in numbers]
        members |= parcel.imports((n for c in calls for n in c.wanted), (n for c in calls for n in c.barred))
        (folder / parcel.NAME).write_bytes(parcel.application(members | {"prelude": self._prelude}))
        task: dict[str, object] = {"count": len(numbers)}
        command = [self._starter[0], parcel.NAME, "call", "{job}", RESULT]
        send = self._files.paths if self._files else []
        if self.waiting[numbers[0]].inputs:
            task = {"jobs": [{"inputs": list(self.waiting[number].inputs)} for number in numbers]}
            command.append("{inputs}")
        (file := folder / "task.yaml").write_text(json.dumps(task | {"command": command}, ensure_ascii=False), "utf-8")
        ours = {"file": file, "send": [folder / parcel.NAME, *send], "output": RESULT, "no_hold": True}
        ours["starter"] = self._starter
        has_length = any(
            option.startswith(("--time=", "--estimate=")) for option in self._options
        )  # or it always warns
        return Task(int(run("submit", *flags(ours), *self._options, warn="" if has_length else None)))

    def _collect(self, task: Task, numbers: list[int], folder: Path) -> None:
        """`numbers` has the call of each of the task's jobs."""
        left = {job: self.waiting[number] for job, number in enumerate(numbers) if number in self.waiting}
        if unwanted := [job for job, one in left.items() if one.future.cancelled()]:
            run("cancel", *(f"{task.id}.{job}" for job in unwanted))
            for number in unwanted:
                self._settle(numbers[number])
        jobs = [job for job in task.jobs() if numbers[job["job"]] in self.waiting]
        if any(job["state"] == "committed" for job in jobs):
            run("get", "--partial", str(task.id), str(folder))
        is_put_off = False
        for job in jobs:  # a function's trials come before its other calls
            number, name = numbers[job["job"]], f"{task.id}.{job['job']}"
            future = self.waiting[number].future
            if job["state"] in ("failed", "cancelled"):
                self._settle(number, error=TaskFailed(f"job {name} {job['state']}: {job['reason']}", name))
            elif job["state"] == "committed" and future.function and future.function.keeps_waiting(future):
                is_put_off = True
            elif job["state"] == "committed":
                try:
                    value = self.waiting[number].value((folder / str(job["job"]) / RESULT).read_bytes(), task.id, job)
                except Exception as error:  # which may be any that the function raised
                    self._settle(number, error=error)
                else:
                    self._settle(number, value)
        time.sleep(GAP * 5 * is_put_off)  # for a trial that may be another task's

    def _settle(self, number: int, value: object = None, error: Exception | None = None) -> None:
        if (future := self.waiting.pop(number).future).function:
            future.function.end(future)
        if future.set_running_or_notify_cancel():
            future.set_result(value) if error is None else future.set_exception(error)


def _code(fn: Any, depth: int = 6) -> object:
    """Return what is the same for all calls of one function, and tells apart those that one wrapper calls."""
    inner = [getattr(fn, "__wrapped__", None)]
    if isinstance(fn, functools.partial):
        inner += [fn.func, *fn.args, *fn.keywords.values()]
    for cell in fn.__closure__ or () if inspect.isfunction(fn) else ():
        with suppress(ValueError):  # it is empty
            inner.append(cell.cell_contents)
    called = (one for one in inner if depth and (inspect.isroutine(one) or isinstance(one, functools.partial)))
    own = getattr(fn, "__code__", None) or getattr(fn, "__qualname__", type(fn))
    return own, type(getattr(fn, "__self__", None)), *(_code(one, depth - 1) for one in called)


class Executor(concurrent.futures.Executor):
    """Runs each call as a job. A function is sent as `tess.map` sends it, with its values and files as at `submit`.

    Args:
        software, python, imports: As for `tess.map`.
        setup: Runs in each job before the call. It makes packages' settings, and what cannot be sent.
        check: Repeat one of each function's first calls in a fork of this process, as `tess.map` repeats some ranges.
            `result()` warns if that cannot be done.
        needs: Those options of `submit` that say what a job needs, such as `memory`, `cores` and `send`.
    """

    def __init__(
        self,
        software: str | None = None,
        *,
        setup: Callable[[], object] | None = None,
        check: bool | float = True,
        python: str | None = None,
        imports: str | Sequence[str] = (),
        **needs: Unpack[Holding],
    ) -> None:
        if refused := sorted(needs.keys() - (Holding.__optional_keys__ - {"key", "deliver", "drop_copies"})):
            raise UsageError(f"an Executor does not take {', '.join(refused)}")
        self._send = list(map(os.path.abspath, parcel.paths(needs.pop("send", []))))
        self._starter = parcel.starter(parcel.interpreter(python, software, needs), imports)
        self._env = needs.get("env") or {}
        self._options = list(flags({"name": "calls from Python", **needs, "software": software} | parcel.traced(needs)))
        self._imports = {"numpy.random", *parcel.paths(imports)} if "numpy" in sys.modules else {*parcel.paths(imports)}
        self._check = checking.seconds_of(check) and check
        if self._check:
            checking.require(is_map=False)
        self._setup, self._lock, self._is_shut = setup, threading.Lock(), False
        self._batches: list[_Batch] = []
        self._files: Snapshot | None = None
        self._functions: dict[object, _Function] = {}  # by their code
        self._prelude = b""  # see receiving.loads

    def _note_files(self) -> None:
        if self._files:
            self._files = self._files.renewed()
        elif self._send:
            run("submit", "--dry-run", *flags({"send": self._send}), *self._options, "--", "true")  # may be too much
            self._files = Snapshot(list(dict.fromkeys(self._send)))

    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        """Return a future of `fn(*args, **kwargs)`. It can be cancelled until its result has come."""
        return self.submit_on(functools.partial(fn, *args, **kwargs))

    def submit_on(self, fn: Callable[..., T], /, *inputs: str) -> Future[T]:
        """Call `fn` with a local Path for each of the grid's files, which are named as in a task file."""
        with self._lock:
            if self._is_shut:
                raise RuntimeError("the Executor has been shut down")
            is_first = (code := _code(fn)) not in self._functions
            function = self._functions.get(code) or _Function(self._check)
            has_room = sum(len(one.trials) for one in self._functions.values()) < MOST_FORKS or not function.trials
            is_trial = bool(self._check) and not function.verdict and len(function.trials) < MOST_TRIALS and has_room
            work = parcel.Work(fn, self._setup, is_trial, given=generators.give_away(fn))
            sent, members = parcel.pickled(work, self._send)
            wanted, barred = parcel.early(sent)
            waiting = _Waiting(_Future(), sent.classes, sent.variables, inputs, wanted | self._imports, barred)
            try:
                self._note_files()
            except (Error, OSError) as error:
                waiting.future.set_exception(error if isinstance(error, Error) else UsageError(f"cannot send: {error}"))
                return waiting.future
            if is_trial:
                caller = checking.Caller(sent, self._env)
                members["prelude"] = self._prelude
                function.trials[waiting.future] = caller.leave_fork(work, members, self._check, caller.compare)
            if self._check:
                self._functions[code], waiting.future.function, waiting.future.is_first = function, function, is_first
            if not self._batches or not self._batches[-1].add(sent.data, waiting, self._files):
                batch = _Batch(self._starter, self._files, self._options, self._prelude)
                batch.add(sent.data, waiting, self._files)
                batch.start()
                self._batches = [*(old for old in self._batches if old.is_alive()), batch]
        return waiting.future

    def map(self, fn: Callable[..., T], *iterables: Iterable[Any], chunksize: int = 1, **options: Any) -> Iterator[T]:
        """As in a ProcessPoolExecutor, a job makes `chunksize` of the calls."""
        if type(chunksize) is not int or chunksize < 1:
            raise UsageError(f"chunksize must be 1 or more, and is {chunksize!r}")
        if chunksize == 1:
            return super().map(fn, *iterables, **options)
        calls, is_still = zip(*iterables, strict=False), all(type(one) in (list, tuple, range) for one in iterables)
        gather = list if is_still else batches.as_taken
        groups = iter(lambda: gather(itertools.islice(calls, chunksize)), [])
        return itertools.chain.from_iterable(super().map(functools.partial(batches.each, fn), groups, **options))

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._lock:
            self._is_shut, self._files = True, None
        for batch in self._batches if cancel_futures else []:
            for one in batch.waiting.copy().values():
                one.future.cancel()
        for batch in self._batches if wait else []:
            batch.join()
