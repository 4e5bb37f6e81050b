"""Submit a task, wait for it and fetch its outputs."""

import json
import os
import re
import shlex
import time
from collections.abc import Callable, Iterable, Iterator, KeysView, Mapping, Sequence, Set
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, TypeAlias, TypedDict, Unpack

from tess import judges
from tess.command import Error, Unavailable, UsageError, run
from tess.progress import Line

Word: TypeAlias = str | os.PathLike[str]

# What wait and get say after this, their report of success, is a caveat.
SUCCESS = r"^(Task \d+ is done|Fetched |Exported ).*(\n  .*)*"


class TaskFailed(Error):
    """A task ended with jobs that failed or were cancelled, it is held, or a result of tess.map may be wrong."""

    def __init__(self, summary: str, job: str | None = None, file: str | None = None, traceback: str = "") -> None:
        super().__init__(f"{summary}\n\nJob {job} ended with:\n{traceback}" if traceback else summary)
        self.job = job
        """The first job that failed, such as "17.3"."""
        self.file = file
        """The input that it was reading, by its path in the archive, if that is known."""
        self.traceback = traceback
        """Its Python traceback, or else the end of its stderr."""


def result_names(jobs: list[dict[str, Any]]) -> list[str]:
    """Return the key of each job's result: its dataset and labels, which are quoted if two would look alike."""

    def key(job: dict[str, Any], show: Callable[[str], str]) -> str:
        labels = (f"{name}={show(value)}" for name, value in sorted(job.get("labels", {}).items()))
        return " ".join([job.get("dataset", ""), *labels]).strip()

    plain, quoted = ([key(job, show) for job in jobs] for show in (str, repr))
    return plain if len(set(plain)) == len(set(quoted)) else quoted


@dataclass(frozen=True)
class Task:
    """A task on the grid. `Task(17)` takes up one that was submitted earlier."""

    id: int

    @property
    def final_id(self) -> int:
        """The task whose outputs are this one's results."""
        return self.id

    @property
    def last_id(self) -> int:
        """The last task that has been submitted for it."""
        return self.id

    def _ready_id(self) -> int:
        return self.id

    def status(self) -> dict[str, Any]:
        """Return the state and the counts of jobs, as `tess status --json` does."""
        status: dict[str, Any] = json.loads(run("status", "--json", str(self.id)))
        return status

    def jobs(self) -> list[dict[str, Any]]:
        """Return each job's state, as `tess jobs --json` does."""
        return [json.loads(line) for line in run("jobs", "--json", str(self.id)).split("\n") if line]

    def done(self) -> bool:
        """Return whether the task has stopped: it is done, has failed, or is cancelled or held."""
        return Task(self.last_id).status()["state"] not in ("queued", "running")

    def meta(self) -> dict[str, dict[str, str]]:
        """Return the metadata of each of its datasets, once it has started.

        Samples of one name whose metadata differs have their labels in their keys too, as their results have.
        """
        jobs = self.jobs()

        def by(names: list[str]) -> tuple[dict[str, dict[str, str]], set[str]]:
            pairs = [(name, job.get("meta", {})) for name, job in zip(names, jobs, strict=True)]
            last = dict(pairs)
            return last, {name for name, meta in pairs if meta != last[name]}

        datasets = [job.get("dataset", "") for job in jobs]
        _, mixed = by(datasets)
        found, mixed = by([b if a in mixed else a for a, b in zip(datasets, result_names(jobs), strict=True)])
        if mixed:
            raise Error(f"the jobs of {min(mixed)!r} have different metadata: see jobs()")
        return found

    def wait(self, timeout: float | None = None, *, progress: bool = False) -> None:
        """Return once the task is done. Raise TaskFailed if it cannot be, and TimeoutError after so many seconds."""
        self._wait(timeout, progress, SUCCESS)

    def _wait(self, timeout: float | None, progress: bool, warn: str | None) -> None:
        limit = [] if timeout is None else [f"--timeout={max(timeout, 0.1):.3f}s"]
        start = time.monotonic()
        try:
            with closing(Line(self.id)) as line:
                run("wait", *limit, *["--progress"] * progress, str(self.id), warn=warn, follow=line.show)
        except Unavailable as error:
            if timeout is not None and time.monotonic() - start >= timeout - 0.1:  # the grid may notice it first
                raise TimeoutError(f"task {self.id} carries on: {error}") from None
            raise
        except Error as error:
            if judges.belie(str(error)):
                left = None if timeout is None else start + timeout - time.monotonic()
                return Task._wait(self, left, progress, warn)
            if self.status()["state"] in ("failed", "cancelled", "held"):
                raise self._explain(str(error)) from None
            raise

    def get(
        self, folder: Word, *, glob: str | None = None, partial: bool = False, allow_equal_inputs: bool = False
    ) -> dict[str, Any]:
        """Fetch and verify the outputs into `folder`/JOB/, and return the manifest that lists them."""
        given = flags({"glob": glob, "partial": partial, "allow_equal_inputs": allow_equal_inputs})
        run("get", *given, "--", str(self._ready_id()), os.fspath(folder), warn=SUCCESS)
        manifest: dict[str, Any] = json.loads(Path(folder, "manifest.json").read_bytes())
        return manifest

    def export(self, to: str, *, allow_equal_inputs: bool = False) -> None:
        """Have the grid copy the outputs to "NAME:FOLDER", and return once all is there and checked."""
        run("export", *flags({"allow_equal_inputs": allow_equal_inputs}), "--", str(self._ready_id()), to, warn=SUCCESS)

    def keep(self, time: str) -> None:
        """Put off the task's expiry, by a time such as "90d", or "forever"."""
        for task in {self.id, self.last_id}:
            run("keep", "--", str(task), time)

    def cancel(self) -> None:
        """Stop the task for good."""
        for task in {self.id, self.last_id}:
            run("cancel", str(task))

    def _explain(self, summary: str) -> TaskFailed:
        failed = [job for job in self.jobs() if job["reason"] and job["attempts"] and job["state"] != "committed"]
        if not failed:
            return TaskFailed(summary)
        job = min(failed, key=lambda job: job["state"] != "failed")
        name, stderr = f"{self.id}.{job['job']}", ""
        with suppress(Error):  # it may have failed before it printed anything
            stderr = run("logs", "--stderr", name)
        named = [path for path in job["inputs"] if path in job["reason"] or len(job["inputs"]) == 1]
        return TaskFailed(summary, name, max(named, key=len, default=None), _last_words(stderr))


def _last_words(stderr: str) -> str:
    """Return the last traceback, with those that it was raised from, or else the last lines."""
    starts = list(
        re.finditer(r"(?<!exception:\n\n)(?<!occurred:\n\n)^Traceback \(most recent call last\):", stderr, re.M)
    )
    return stderr[starts[-1].start() :].rstrip() if starts else "\n".join(stderr.splitlines()[-20:])


class Needs(TypedDict, total=False):
    """Options that every kind of task takes. Sizes and times are text, such as "4GB" and "90m"."""

    name: str
    key: str
    send: Word | Sequence[Word]
    image: Word
    env: Mapping[str, str]
    cores: int
    gpus: int
    memory: str
    disk: str
    time: str
    estimate: str
    require: str | Sequence[str]
    cvmfs: str | Sequence[str]
    text: str | Sequence[str]
    arch: str
    deliver: str
    drop_copies: bool
    keep: str


class Holding(Needs, total=False):
    """Options that a Pool sets."""

    hold_slots: int
    hold_for: str


class Inputs(Holding, total=False):
    """Options that say when and over what a task runs."""

    files_per_job: int
    size_per_job: str
    max_jobs: int
    priority: int
    entries_per_step: int
    also_read: str | Sequence[str]
    sample: str | float
    preview: bool
    save_every: str
    after: Task | int | Sequence[Task | int]
    input_task: Task | int
    glob: str
    with_: Mapping[str, str | Task]
    friend: Mapping[str, str | Task]
    friend_list: Mapping[str, str | os.PathLike[str]]
    each: Mapping[str, Iterable[object]]
    gather: bool
    skip_failed: int | str
    no_hold: bool
    reuse: bool
    no_job_number: bool
    private: bool


class Options(Inputs, total=False):
    """The options of `tess submit`, with _ for -. One that may repeat takes a list."""

    dataset: str | Sequence[str]
    software: str
    count: int
    output: str | Sequence[str]
    stream: bool | Literal["http", "root", "file"]
    whole_reads: bool
    columns: str | Sequence[str]
    slices: int
    entries: str
    stay_up: bool
    starter: str | Sequence[Word]
    merge: str | Sequence[Word]
    keep_steps: bool
    final_exit: int
    checkpoint: str
    save_signal: str
    auto_save: bool


def flags(options: Mapping[str, object]) -> Iterator[str]:
    for name, value in options.items():
        flag = "--" + name.rstrip("_").replace("_", "-")
        if value is True:
            yield flag
        elif value is not None and value is not False:
            yield from (f"{flag}={text}" for text in _texts(name, value))


def _texts(name: str, value: object) -> list[str]:
    match value:
        case Task():
            return [str(value.last_id if name == "after" else value.final_id)]
        case str() | bytes() | os.PathLike():
            return [os.fsdecode(value)]
        case Mapping() if name == "each":
            return [f"{label}={_sweep(label, values)}" for label, values in value.items()]
        case Mapping() if name in ("with_", "friend"):
            return [f"{key}={s if isinstance(s, str) else f'task:{_task(s).final_id}'}" for key, s in value.items()]
        case Mapping():
            return [f"{key}={text}" for key, text in value.items()]
        case Sequence() if name in ("merge", "starter"):
            return [shlex.join(_texts("word", value))]
        case Iterable():
            return [text for item in value for text in _texts(name, item)]
    return [str(value)]


def _sweep(label: str, values: object) -> str:
    """Join the values as --each takes them. A text is taken as that flag's own, and so is split at its commas."""
    if isinstance(values, str) or not isinstance(values, Iterable):
        return str(values)
    texts = []
    for value in sorted(values, key=str) if isinstance(values, Set) and not isinstance(values, KeysView) else values:
        text, *more = _texts(label, value) or [""]
        several = isinstance(value, Iterable) and not isinstance(value, str | bytes)
        if more or several or "," in text or text != text.strip() or not text:
            raise UsageError(
                f"each: {value!r} cannot be a value of {label}, which must be one number or text with no comma "
                "and no space at its ends: list the jobs in a task file, or pass a name for it"
            )
        texts.append(text)
    return ",".join(texts)


def _words(command: str | Sequence[Word]) -> list[str]:
    if not isinstance(command, str):
        return _texts("word", command)
    pieces = re.compile(r"""\\.|'[^']*'|"(?:\\.|[^"\\])*\"""", re.DOTALL)  # that are escaped or quoted
    command = pieces.sub(lambda piece: "" if piece[0] == "\\\n" else piece[0], command).strip()
    if operator := re.search(r"[|&;<>\n]", pieces.sub("x", command)):
        raise UsageError(
            f'no shell runs the command, so its {operator[0]!r} does nothing: quote it, or give ["sh", "-c", ...]'
        )
    return shlex.split(command)


def _task(task: Task | int) -> Task:
    return task if isinstance(task, Task) else Task(task)


def submit(command: str | Sequence[Word], **options: Unpack[Options]) -> Task:
    """Submit a task as `tess submit` does. A command given as text is split into words, but no shell runs it."""
    if options.get("dataset") is not None:
        options["dataset"] = _texts("dataset", options["dataset"])  # an iterator can be read only once
        if not options["dataset"]:
            raise UsageError("dataset is an empty list: name one, or leave it out for a task with no inputs")
    return Task(int(run("submit", *flags(options), "--", *_words(command), warn="")))


def merge(
    task: Task | int, command: str | Sequence[Word], *, output: str, fan_in: int | None = None, **needs: Unpack[Needs]
) -> Task:
    """Merge one output of all of a task's jobs on the grid, as `tess merge` does. The task need not have ended."""
    given = flags({"output": output, "fan_in": fan_in, **needs})
    return Task(int(run("merge", str(_task(task).final_id), *given, "--", *_words(command), warn="")))


def wait(task: Task | int, timeout: float | None = None) -> None:
    """See Task.wait."""
    _task(task).wait(timeout)


def get(task: Task | int, folder: Word, *, partial: bool = False, allow_equal_inputs: bool = False) -> dict[str, Any]:
    """See Task.get."""
    return _task(task).get(folder, partial=partial, allow_equal_inputs=allow_equal_inputs)
