"""tess.map: a function over every entry of a dataset, reduced on the grid."""

import operator
import os
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from numbers import Integral
from pathlib import Path
from typing import Any, Generic, TypeVar, Unpack, cast

from tess import lacking, parcel
from tess.command import Error, UsageError
from tess.task import Inputs, Needs, Options, Task, TaskFailed, merge, submit

T = TypeVar("T")

RESULT = "result.pickle"
# Jobs are large, since the grid cuts them to fit its slots and each costs a merge.
JOB_SIZE = {"files_per_job": 128, "size_per_job": "32GB"}
# Has glibc keep the memory of one chunk's arrays for the next, instead of faulting it in again.
ALLOCATOR = {"MALLOC_MMAP_THRESHOLD_": str(32 << 20), "MALLOC_TRIM_THRESHOLD_": str(256 << 20)}
# A set of texts then has one order in all jobs, so that their results line up.
HASHING = {"PYTHONHASHSEED": "0"}

# By task, the classes that went with its functions. Its results are made of these, and not of copies.
_sent: dict[int, dict[str, type]] = {}
# By task, what its functions' relative names meant. Only the session that called map knows.
_working: dict[int, lacking.Working] = {}


@dataclass(frozen=True)
class MapTask(Task, Generic[T]):
    """What tess.map returns. `MapTask(id, reduce_id)` takes it up again in another session."""

    reduce_id: int | None = None
    """The task that joins the jobs' results, if there are several jobs."""

    @property
    def final_id(self) -> int:
        return self.reduce_id or self.id

    def wait(self, timeout: float | None = None) -> None:
        start = time.monotonic()
        super().wait(timeout)
        if self.reduce_id:
            Task(self.reduce_id).wait(None if timeout is None else start + timeout - time.monotonic())

    def cancel(self) -> None:
        for task in {self.id, self.final_id}:
            Task(task).cancel()

    def result(self, timeout: float | None = None) -> T:
        """Wait, and return the result. If the function raised, raise TaskFailed with its traceback and its file."""
        results = self.results(timeout)
        if len(results) > 1:
            raise Error(f"there is a result for each of {', '.join(results)}: call results()")
        if not results:
            raise Error(f"no file of task {self.id} has any entries, so the function was never called")
        return results.popitem()[1]

    def results(self, timeout: float | None = None) -> dict[str, T]:
        """Wait, and return a result for each dataset, or for each variation in one made of a task's outputs."""
        from tess.results import Reader  # here, so that a program that only calls steps() does not need cloudpickle

        self.wait(timeout)
        results: dict[str, T] = {}
        classes = _sent.setdefault(self.id, {})
        with tempfile.TemporaryDirectory() as folder:
            manifest = self.get(folder)
            for job in manifest["jobs"]:
                labels = (f"{name}={value}" for name, value in sorted(job.get("labels", {}).items()))
                path = Path(folder, str(job["job"]), RESULT)
                name = " ".join([job.get("dataset", ""), *labels]).strip()
                if not path.exists():
                    continue
                values = (reader := Reader(path.read_bytes(), classes)).load()
                if complaint := lacking.complaint(reader.lacks(), _working.get(self.id)):
                    raise TaskFailed(f"the result of task {self.id} may be wrong, since {complaint}")
                for value in values:
                    if name in results:
                        raise Error(
                            f"each job of task {self.final_id} has only its share: use MapTask({self.id}, reduce_id), "
                            f'with the id of the task that `tess status` lists as "merge of {self.id}"'
                        )
                    results[name] = value
        return results


def map(
    fn: Callable[[Any], T],
    dataset: str | Sequence[str] | None = None,
    tree: str = "Events",
    columns: str | Sequence[str] | None = None,
    reduce: Callable[[T, T], T] = operator.add,
    software: str | None = None,
    *,
    python: str | None = None,
    chunk_size: int | str | None = None,
    **options: Unpack[Inputs],
) -> MapTask[T]:
    """Call `fn` on every range of a dataset's events, and join what it returns. Returns at once.

    Args:
        fn: Gets an awkward array with a field for each column. It is sent with what it refers to, which
            includes your own modules, but not installed ones.
        dataset: One of ROOT files, or several. Or else give `input_task`.
        tree: The TTree or RNTuple in each file.
        columns: Names, or patterns such as "Muon_*". Only these are fetched. By default, all.
        reduce: Joins the results of two adjacent ranges, the earlier first. It must be associative.
        software: An environment from `tess software add`, with uproot and this version of Python.
        python: The jobs' interpreter. By default `python3` in the software or image, or else this one's path.
        chunk_size: The most that `fn` gets at once, as entries or as a size such as "20 MB".
            By default `entries_per_step` if that is given, or else 20 MB.
        options: Those of `submit` that apply, such as `memory`, `after` and `skip_failed`.
    """
    if not callable(fn) or not callable(reduce):
        raise UsageError("fn and reduce must be functions")
    if dataset is None and "input_task" not in options:
        raise UsageError("tess.map needs a dataset or an input_task")
    names = [columns] if isinstance(columns, str) else None if columns is None else list(columns)
    if names == []:
        raise UsageError("columns is empty: name one, or leave it out for all")
    if chunk_size is None:
        chunk_size = options.get("entries_per_step") or "20 MB"
    if not isinstance(chunk_size, str):
        if not isinstance(chunk_size, Integral) or isinstance(chunk_size, bool) or chunk_size < 1:
            raise UsageError(f'chunk_size must be 1 entry or more, or a size such as "20 MB", and is {chunk_size!r}')
        chunk_size = int(chunk_size)
    reading = parcel.Reading(tree, names, chunk_size)
    python = python or ("python3" if software or "image" in options else sys.executable)
    join = [python, parcel.NAME, "reduce", "{output}", "{parts}"]
    send = options.get("send") or []
    sent = [os.fsdecode(path) for path in ([send] if isinstance(send, str | os.PathLike) else send)]
    given: dict[str, object] = {"name": f"map {getattr(fn, '__name__', type(fn).__name__)}"}
    if not options.keys() & {"files_per_job", "size_per_job", "gather"}:
        given |= JOB_SIZE
    given |= {**options, "dataset": dataset, "software": software}
    given["env"] = {**ALLOCATOR, **HASHING, **options.get("env", {})}
    given |= {"entries": tree, "stream": True, "stay_up": True, "output": RESULT, "merge": join}
    working = lacking.Working(os.curdir, sent)
    with tempfile.TemporaryDirectory() as folder:
        classes = parcel.write(Path(folder), fn, reduce, reading, sent, repeatable=bool(options.get("key")))
        given["send"] = [Path(folder, parcel.NAME), *sent]
        task = submit([python, parcel.NAME, "map", RESULT, "{input}", "{first}", "{last}"], **cast(Options, given))
    _sent[task.id], _working[task.id] = classes, working
    if "input_task" not in options and task.status()["total"] == 1:
        return MapTask(task.id)
    needs = {name: options.get(name) for name in ("memory", "disk")}
    if "key" in options:
        needs["key"] = options["key"] + " reduce"
    return MapTask(task.id, merge(task, join, output=RESULT, **cast(Needs, needs)).id)
