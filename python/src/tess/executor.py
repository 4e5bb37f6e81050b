"""tess.Executor: the interface of concurrent.futures, with a job for each call."""

import concurrent.futures
import functools
import json
import os
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, ParamSpec, TypeVar, Unpack

from tess import parcel
from tess.command import Unavailable, UsageError, run
from tess.mapping import RESULT, VARIABLES
from tess.task import Needs, Task, TaskFailed, flags

P = ParamSpec("P")
T = TypeVar("T")

# Calls that follow each other within GAP seconds share a task. Each of its jobs gets all of them, hence the limits.
GAP, MOST_CALLS, MOST_BYTES = 0.1, 1000, 32 << 20
LONGEST_WAIT = 10.0  # seconds between two looks at a task that has not ended


class _Waiting(NamedTuple):
    future: Future[Any]
    classes: dict[str, type]
    inputs: Sequence[str]


class _Batch(threading.Thread):
    """Gathers calls, submits them as one task, and settles their futures."""

    def __init__(self, python: str, send: list[str], options: list[str]) -> None:
        super().__init__(name="tess.Executor")
        self._python, self._send, self._options = python, send, options
        self._adding, self._is_open, self._added = threading.Lock(), True, time.monotonic()
        self._members: dict[str, bytes] = {}
        self.waiting: dict[int, _Waiting] = {}

    def add(self, call: bytes, waiting: _Waiting) -> bool:
        """Take a call, unless it is too late or too much."""
        with self._adding:
            count, size = len(self._members), sum(map(len, self._members.values())) + len(call)
            if not self._is_open or count == MOST_CALLS or (count and size > MOST_BYTES):
                return False
            if count and bool(waiting.inputs) != bool(self.waiting[0].inputs):
                return False
            self._members[f"call {count}"], self.waiting[count], self._added = call, waiting, time.monotonic()
            return True

    def run(self) -> None:
        while (left := self._added + GAP - time.monotonic()) > 0:
            time.sleep(left)
        with self._adding:
            self._is_open = False
        try:
            with tempfile.TemporaryDirectory() as folder:
                task, pause = self._submit(Path(folder)), 0.5
                while self.waiting:
                    with suppress(Unavailable):  # the jobs carry on meanwhile
                        with suppress(TimeoutError, TaskFailed):
                            task.wait(pause := min(1.2 * pause, LONGEST_WAIT))
                        self._collect(task, Path(folder, "results"))
        except Exception as error:
            for number in list(self.waiting):
                self._settle(number, error=error)

    def _submit(self, folder: Path) -> Task:
        (folder / parcel.NAME).write_bytes(parcel.application("calls", self._members))
        self._members.clear()
        task: dict[str, object] = {"count": len(self.waiting)}
        command = [self._python, parcel.NAME, "{job}", RESULT]
        if self.waiting[0].inputs:
            task = {"jobs": [{"inputs": list(one.inputs)} for one in self.waiting.values()]}
            command.append("{inputs}")
        (file := folder / "task.yaml").write_text(json.dumps(task | {"command": command}, ensure_ascii=False), "utf-8")
        ours = {"file": file, "send": [folder / parcel.NAME, *self._send], "output": RESULT, "no_hold": True}
        has_length = any(
            option.startswith(("--time=", "--estimate=")) for option in self._options
        )  # or it always warns
        return Task(int(run("submit", *flags(ours), *self._options, warn="" if has_length else None)))

    def _collect(self, task: Task, folder: Path) -> None:
        from tess import calls

        if unwanted := [number for number, one in self.waiting.items() if one.future.cancelled()]:
            run("cancel", *(f"{task.id}.{number}" for number in unwanted))
            for number in unwanted:
                self._settle(number)
        jobs = [job for job in task.jobs() if job["job"] in self.waiting]
        if any(job["state"] == "committed" for job in jobs):
            run("get", "--partial", str(task.id), str(folder))
        for job in jobs:
            number, name = job["job"], f"{task.id}.{job['job']}"
            if job["state"] in ("failed", "cancelled"):
                self._settle(number, error=TaskFailed(f"job {name} {job['state']}: {job['reason']}", name))
            elif job["state"] == "committed":
                try:
                    value = calls.result(
                        (folder / str(number) / RESULT).read_bytes(), self.waiting[number].classes, name
                    )
                except Exception as error:  # which may be any that the function raised
                    self._settle(number, error=error)
                else:
                    self._settle(number, value)

    def _settle(self, number: int, value: object = None, error: Exception | None = None) -> None:
        if (future := self.waiting.pop(number).future).set_running_or_notify_cancel():
            future.set_result(value) if error is None else future.set_exception(error)


class Executor(concurrent.futures.Executor):
    """Runs each call as a job. A function is sent as `tess.map` sends it, with the values that it has at `submit`.

    Args:
        software, python: As for `tess.map`.
        setup: Runs in each job before the call. It makes packages' settings, and what cannot be sent.
        needs: Those options of `submit` that say what a job needs, such as `memory`, `cores` and `send`.
    """

    def __init__(
        self,
        software: str | None = None,
        *,
        setup: Callable[[], object] | None = None,
        python: str | None = None,
        **needs: Unpack[Needs],
    ) -> None:
        if refused := sorted(needs.keys() & {"key", "deliver", "drop_copies"} | needs.keys() - Needs.__optional_keys__):
            raise UsageError(f"an Executor does not take {', '.join(refused)}")
        send = needs.pop("send", [])
        self._send = [os.path.abspath(path) for path in ([send] if isinstance(send, str | os.PathLike) else send)]
        self._python = python or ("python3" if software or "image" in needs else os.path.abspath(sys.executable))
        env = {**VARIABLES, **needs.get("env", {})}
        self._options = list(flags({"name": "calls from Python", **needs, "software": software, "env": env}))
        self._setup, self._lock, self._is_shut = setup, threading.Lock(), False
        self._batches: list[_Batch] = []

    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        """Return a future of `fn(*args, **kwargs)`. It can be cancelled until its result has come."""
        return self.submit_on(functools.partial(fn, *args, **kwargs))

    def submit_on(self, fn: Callable[..., T], /, *inputs: str) -> Future[T]:
        """Call `fn` with a local Path for each of the grid's files, which are named as in a task file."""
        from tess.calls import Call

        sent = parcel.pickled(Call(fn, self._setup), self._send, self._setup is not None)
        waiting = _Waiting(Future(), sent.classes, inputs)
        with self._lock:
            if self._is_shut:
                raise RuntimeError("the Executor has been shut down")
            if not self._batches or not self._batches[-1].add(sent.data, waiting):
                (batch := _Batch(self._python, self._send, self._options)).add(sent.data, waiting)
                batch.start()
                self._batches = [*(old for old in self._batches if old.is_alive()), batch]
        return waiting.future

    def shutdown(self, wait: bool = True, *, cancel_futures: bool = False) -> None:
        with self._lock:
            self._is_shut = True
        for batch in self._batches if cancel_futures else []:
            for one in batch.waiting.copy().values():
                one.future.cancel()
        for batch in self._batches if wait else []:
            batch.join()
