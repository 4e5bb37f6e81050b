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
from pathlib import Path
from typing import Any, NamedTuple, ParamSpec, TypeVar, Unpack

from tess import batches, checking, generators, ledger, parcel, results
from tess.command import Background, Error, Refusal, Unavailable, Unchecked, UsageError, run
from tess.parcel import RESULT
from tess.snapshots import Snapshot
from tess.task import Holding, Task, TaskFailed, flags

P = ParamSpec("P")
T = TypeVar("T")

# Calls that follow each other within GAP seconds share a task. Each of its jobs gets all of them, hence the limits.
GAP, MOST_CALLS, MOST_BYTES = 0.1, 1000, 32 << 20
MOST_FORKS = 16  # of one executor, each of which waits for a function's first call to end
LONGEST_WAIT = 10.0  # seconds between two looks at a task that has not ended


class _Function:
    """All the calls of one function share the verdict on its first."""

    def __init__(self, caller: checking.Caller) -> None:
        self.caller, self.verdict = caller, checking.Verdict()


class _Future(Future[Any]):
    doubt = ""
    function: _Function | None = None
    is_first = False

    def check(self) -> None:
        verdict = self.function.verdict if self.function else checking.Verdict()
        if wrong := verdict.wrong or (verdict.kept * (not self.is_first)):
            raise TaskFailed(f"the result may be wrong, since {wrong}")

    def result(self, timeout: float | None = None) -> Any:
        value = super().result(timeout)
        self.check()  # since the verdict may have come after the value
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

    def value(self, output: bytes, job: str) -> Any:
        """Return what the call returned, or raise what it raised."""
        value, trace = (reader := results.Reader(output, self.classes)).load()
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
        if (function := self.future.function) and self.future.is_first:
            function.verdict = function.caller.verdict(0, evidence)
            self.future.doubt = self.future.doubt or function.verdict.doubt
        self.future.check()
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
        for job in jobs:
            number, name = numbers[job["job"]], f"{task.id}.{job['job']}"
            if job["state"] in ("failed", "cancelled"):
                self._settle(number, error=TaskFailed(f"job {name} {job['state']}: {job['reason']}", name))
            elif job["state"] == "committed":
                try:
                    value = self.waiting[number].value((folder / str(job["job"]) / RESULT).read_bytes(), name)
                except Exception as error:  # which may be any that the function raised
                    self._settle(number, error=error)
                else:
                    self._settle(number, value)

    def _settle(self, number: int, value: object = None, error: Exception | None = None) -> None:
        if (future := self.waiting.pop(number).future).function and future.is_first:
            future.function.caller.release()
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
        check: Repeat each function's first call in a fork of this process, as `tess.map` repeats some ranges.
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
            code, has_room = _code(fn), sum(bool(one.caller.fork) for one in self._functions.values()) < MOST_FORKS
            is_first = bool(self._check) and code not in self._functions and has_room
            work = parcel.Work(fn, self._setup, is_first, given=generators.give_away(fn))
            sent, members = parcel.pickled(work, self._send)
            wanted, barred = parcel.early(sent)
            waiting = _Waiting(_Future(), sent.classes, sent.variables, inputs, wanted | self._imports, barred)
            try:
                self._note_files()
            except (Error, OSError) as error:
                waiting.future.set_exception(error if isinstance(error, Error) else UsageError(f"cannot send: {error}"))
                return waiting.future
            if is_first:
                self._functions[code], waiting.future.is_first = _Function(checking.Caller(sent, self._env)), True
                self._functions[code].caller.leave_fork(work, members | {"prelude": self._prelude}, self._check)
            waiting.future.function = self._functions.get(code)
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
