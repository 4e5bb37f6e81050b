"""tess.map: a function over every entry of a dataset, reduced on the grid."""

import functools
import json
import math
import os
import tempfile
import threading
import time
import warnings
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from numbers import Integral
from pathlib import Path
from typing import Any, Generic, NamedTuple, TypeVar, Unpack, cast

from tess import checking, chunk, forks, joins, judges, judging, ledger, parcel, skims
from tess.command import Error, Refusal, Unavailable, Unchecked, UsageError, run
from tess.parcel import RESULT
from tess.partial import ADDS, Gleanings
from tess.results import parts
from tess.task import Inputs, Needs, Options, Task, TaskFailed, flags, merge, result_names, submit
from tess.witness import Evidence

T = TypeVar("T")

# Jobs are large, since the grid cuts them to fit its slots and each costs a merge.
JOB_SIZE = {"files_per_job": 128, "size_per_job": "32GB"}
# The options of submit that a map sets itself, or that mean nothing for one.
_NOT_TAKEN = {"output", "entries", "stream", "stay_up", "merge", "count", "slices", "checkpoint", "save_signal", "file"}
_NOT_TAKEN |= {"final_exit", "starter", "needs_verdict"}
SKIM_SIZE = {"size_per_job": "8GB"}  # since one core writes a job's file
SKIM_DISK = "4GiB"
MOST_JOINED = 64  # jobs whose results a session fetches and joins itself
MOST_COLUMN_BYTES = 64 << 10

# By task, the classes that went with its functions. Its results are made of these, and not of copies.
_classes: dict[int, dict[str, type]] = {}
_callers: dict[int, checking.Caller] = {}
_gleanings: dict[int, Gleanings] = {}
_objectors: dict[int, Connection] = {}  # a fork for each map with a key, until it has passed all that the map can make
_submitted: dict[int, int] = {}  # tells the task of those from one of the same number on a new grid
_hearing = threading.Lock()


@dataclass
class _Joining:
    """How a map's jobs become one result. It is not kept by the task's number, which a new grid gives out again."""

    record: str = ""  # the output that has a job's result
    by_rules: bool = False  # whether it is known to have no reduce=, so that a session can join them
    needs: Needs = field(default_factory=Needs)  # of its merge
    task: int | None = None  # that has the joined result
    is_known: bool = False  # whether what this session keeps under the task's number is surely of this task


class Partial(NamedTuple, Generic[T]):
    """A first look at a map, which is not its result."""

    value: T | None
    """The reduction of the ranges that have finished, or None if none has."""
    share: float
    """Their share of the entries. It is below 1 until the value is the result, and all of it."""


@dataclass(frozen=True)
class MapTask(Task, Generic[T]):
    """What tess.map returns. `MapTask(id)` takes it up again in another session.

    The session that made a map joins its jobs' results itself, if they are few and say how. Otherwise, and for whatever
    needs the joined result on the grid, a second task does that, which is submitted when it is first needed.
    """

    reduce_id: int | None = None
    """That task, for a map that is delivered or is of release 0.8."""
    _joining: _Joining = field(default_factory=_Joining, compare=False, repr=False, kw_only=True)

    @property
    def last_id(self) -> int:
        return self.reduce_id or self._joining.task or self.id

    @property
    def _record(self) -> str:
        if not self._joining.record:
            outputs = json.loads(run("show", "--json", str(self.id)))["spec"]["program"].get("outputs", [])
            self._joining.record = skims.RECORD if skims.RECORD in outputs and RESULT not in outputs else RESULT
        return self._joining.record

    @property
    def final_id(self) -> int:
        joining = self._joining
        if not self.reduce_id and not joining.task and self._record == RESULT:  # a skim's files stay apart
            is_split = self.status()["state"] == "done"  # while it waits for another task, one job stands for all
            jobs = [job for job in self.jobs() if not job.get("intermediate")] if is_split else []
            if jobs and len(set(result_names(jobs))) == len(jobs):
                joining.task = self.id
            elif join := json.loads(run("show", "--json", str(self.id)))["spec"]["program"]["merge"]:
                joining.task = merge(self.id, join, output=RESULT, **joining.needs).id
        return self.last_id

    def _forget_namesake(self) -> None:
        if not self._joining.is_known:
            submitted = self.status()["submitted_ms"]
            if _submitted.get(self.id) != submitted:
                for kept in (_classes, _callers, _gleanings, _objectors):
                    kept.pop(self.id, None)
            _submitted[self.id], self._joining.is_known = submitted, True

    def _ready_id(self) -> int:
        if self.final_id != self.id and Task(self.id).status()["state"] == "done":
            self._wait(None, False, None)
        return self.final_id

    def _wait(self, timeout: float | None, progress: bool, warn: str | None) -> None:
        start, is_joined = time.monotonic(), self.last_id != self.id
        super()._wait(timeout, progress, None if is_joined else warn)  # the merge has the same caveats
        if is_joined:
            MapTask[T](self.last_id)._wait(_left(timeout, start), False, warn)

    def _explain(self, summary: str) -> TaskFailed:
        """The command's advice is to retry, which does not help a function that has broken a rule."""
        verdict = self.status().get("verdict", {})
        if verdict.get("holds_back") and verdict["state"] == "refused":
            return TaskFailed(f"the result of task {self.id} may be wrong, since {verdict['reason']}")
        if (failed := super()._explain(summary)).job and failed.traceback:
            with suppress(Error):
                attempts = json.loads(run("show", "--json", failed.job))["jobs"][0]["attempts"]
                if any(attempt["exit_code"] == parcel.EXIT_FINAL for attempt in attempts):
                    return TaskFailed(f"task {self.id} is refused", failed.job, failed.file, failed.traceback)
        return failed

    def _shown(self, value: Any) -> Any:
        is_skim = self._record == skims.RECORD and value is not None
        return {key: item for key, item in value.items() if key != skims.SUMS} if is_skim else value

    def partial(self, *, reduce: Callable[[T, T], T] | None = None) -> Partial[T]:
        """Return at once the reduction of the ranges that have finished, and their share of the entries.

        A task that has a `reduce` of its own needs it here if another session called `map`.
        """
        partials = self.partials(reduce=reduce)
        if len(partials) > 1:
            raise Error(f"there is a result for each of {', '.join(partials)}: call partials()")
        return partials.popitem()[1]

    def partials(self, *, reduce: Callable[[T, T], T] | None = None) -> dict[str, Partial[T]]:
        """Return the same for each dataset or variation. Raise TaskFailed if the task has failed."""
        state, found = self._glean(reduce)
        if state == "failed":
            self.wait()
        if state == "done" and Task(self.last_id).status()["state"] == "done":
            results = self.results(progress=False)
            return {name: Partial(results.get(name), share) for name, (_, share) in found.items()}
        return {name: Partial(value, min(share, math.nextafter(1, 0))) for name, (value, share) in found.items()}

    def _glean(self, reduce: Callable[[T, T], T] | None) -> tuple[str, dict[str, Partial[T]]]:
        self._forget_namesake()
        gleanings = _gleanings.setdefault(self.id, Gleanings(self.id, self._record))
        state, groups = gleanings.look(_classes.setdefault(self.id, {}), reduce)
        named = zip(result_names([group for group, _ in groups]), groups, strict=True)
        return state, {name: Partial[T](self._shown(value), float(group["share"])) for name, (group, value) in named}

    def result(
        self,
        timeout: float | None = None,
        *,
        check: bool = True,
        allow_equal_inputs: bool = False,
        progress: bool = True,
    ) -> T:
        """Wait, and return the result. If the function raised, raise TaskFailed with its traceback and its file.

        Raise that too if the map's verdict is that its jobs lacked a file of the session's, or computed something else.
        `check=False` shows the result all the same. Later tasks and deliveries still wait, until `tess waive`.
        """
        results = self.results(timeout, check=check, allow_equal_inputs=allow_equal_inputs, progress=progress)
        if len(results) > 1:
            raise Error(f"there is a result for each of {', '.join(results)}: call results()")
        if not results:
            raise Error(f"task {self.id} has no entries, in its files or its sample, so the function was never called")
        return results.popitem()[1]

    def results(
        self,
        timeout: float | None = None,
        *,
        check: bool = True,
        allow_equal_inputs: bool = False,
        progress: bool = True,
    ) -> dict[str, T]:
        """Wait, and return a result for each dataset, or for each variation in one made of a task's outputs."""
        start = time.monotonic()
        try:
            self._wait(timeout, progress, None)  # get gives the warnings
        except TaskFailed:
            if check or not self.status().get("verdict", {}).get("holds_back"):
                raise
            return {name: one.value for name, one in self._glean(None)[1].items() if one.value is not None}
        self._forget_namesake()
        if check:
            _hear_objector(self.id)
        joins_here = self._joining.by_rules and self.status()["total"] <= MOST_JOINED
        if not joins_here and self.last_id != self.final_id:  # which has just submitted the merge
            self._wait(_left(timeout, start), False, None)
        joined: dict[str, joins.Part] = {}
        classes, evidence = _classes.setdefault(self.id, {}), Evidence()
        with tempfile.TemporaryDirectory() as folder:
            try:
                glob = None if self._record == RESULT else self._record
                manifest = Task(self.last_id).get(folder, glob=glob, allow_equal_inputs=allow_equal_inputs)
            except Error as error:
                if judging.has_no_record(error):
                    return {}
                raise
            for job, name in zip(manifest["jobs"], result_names(manifest["jobs"]), strict=True):
                if not (path := Path(folder, str(job["job"]), self._record)).exists():
                    continue
                for part in parts(path, classes, evidence):
                    if name in joined and not joins_here and self._record == RESULT:
                        raise Error(f"each job of task {self.last_id} has only its share: use MapTask({self.id})")
                    try:
                        joined[name] = joins.join(joined[name], part) if name in joined else part
                    except Refusal as error:
                        raise TaskFailed(f"task {self.id} is refused, since {error}") from None
        results = {name: self._shown(part.value) for name, part in joined.items()}
        if absent := ", ".join(sorted(evidence.optional - evidence.columns)):
            warnings.warn(f"no file of task {self.id} has the optional {absent}", stacklevel=3)
        # The verdict stands for the jobs. What is left is a merge's, and a map's that has no verdict.
        if not check or (self.last_id == self.id and self.status().get("verdict")):
            return results
        caller = _callers.get(self.id)
        unseen = list(ledger.unseen(evidence.lacks))
        if caller and (self.status().get("verdict") or not (unseen and judging.has_new_files(self.status()))):
            unseen = caller.unseen(evidence.lacks)
        wrong = checking.lacking(evidence, unseen, caller.variables if caller else {}) or min(
            evidence.faults, default=""
        )
        if wrong:
            raise TaskFailed(f"the result of task {self.id} may be wrong, since {wrong}")
        if gaps := "; ".join(sorted(evidence.gaps - {""})):
            warnings.warn(f"the result of task {self.id} is unchecked: {gaps}", Unchecked, stacklevel=3)
        return results


def _attend(caller: checking.Caller, task: int, session: int) -> None:
    try:
        judging.attend(caller, task, session)
    finally:
        os._exit(0)  # though the session has yet to close its connection


def _hear_objector(task: int) -> None:
    """A key may have named a task that another session has passed, which had other files and settings than this one."""
    if not (objector := _objectors.get(task)):
        return
    if (verdict := (status := Task(task).status()).get("verdict", {})).get("state") != "passed":
        return
    try:
        with _hearing:
            wrong, unread = forks.ask(objector, (task, verdict["retries"]))
    except forks.Failed as error:
        wrong, unread = f"it could not be checked: the copy of this session {error}", ""
    if wrong:
        raise TaskFailed(f"the result of task {task} may be wrong, since {wrong}")
    if unread:
        text = f"task {task} has passed for an earlier call with its key, and is unchecked for this one: {unread}"
        warnings.warn(text, Unchecked, stacklevel=3)
    elif status["state"] == "done" and not status["failed"]:  # so no retry can add to it
        _objectors.pop(task, None)


def _left(timeout: float | None, start: float) -> float | None:
    return None if timeout is None else start + timeout - time.monotonic()


def _within(column: str, friends: Sequence[str]) -> str:
    """Return a column's name in its own file."""
    friend, _, rest = column.partition(".")
    return rest if friend in friends else column


def _hint(names: list[str] | None) -> str | None:
    """Return the value of --columns, or None if that cannot say them: the grid then learns them."""
    if names is None:
        return "*"
    if names and all(
        isinstance(name, str) and name.isprintable() and "," not in name and name[:1] != "/" for name in names
    ):
        return text if len((text := ",".join(names)).encode()) < MOST_COLUMN_BYTES else None
    return None


def map(
    fn: Callable[..., Any],
    dataset: str | Sequence[str] | None = None,
    tree: str = "Events",
    columns: str | Sequence[str] | None = None,
    reduce: Callable[[Any, Any], Any] | None = None,
    software: str | None = None,
    *,
    write: str | None = None,
    optional: str | Sequence[str] = (),
    setup: Callable[[], object] | None = None,
    check: bool | float = True,
    python: str | None = None,
    imports: str | Sequence[str] = (),
    chunk_size: int | str | None = None,
    **options: Unpack[Inputs],
) -> MapTask[Any]:
    """Call `fn` on every range of a dataset's events, and join what it returns. Returns at once.

    Args:
        fn: Gets an awkward array with a field for each column. It is sent with what it refers to, which
            includes your own modules, but not installed ones. A further parameter named `chunk` gets a tess.Chunk.
        dataset: One of ROOT or Parquet files, or several. Or else give `input_task`.
        tree: The TTree or RNTuple in each ROOT file.
        columns: Names, or patterns such as "Muon_*". Only these are fetched. By default, those that the function's
            source names, or all if it may use others or has a `setup`.
            A function that reads `chunk.url` itself may ask for none, with [].
        reduce: Joins the results of two adjacent ranges, the earlier first. It must be associative. Without it,
            histograms, Counters, sets and dictionaries join themselves, and anything else must be wrapped in
            tess.Sum, Max, Min, Same or Concat.
        software: An environment from `tess software add`, with uproot and this version of Python.
        write: Keep the events that `fn` returns, in one file of this name for each job: "skim.parquet" or "skim.root".
            It may return a pair, of the events and a dictionary. The result is that, with "read" and "written".
        optional: Further columns, which are read from the files that have them, as only simulation has genWeight.
        setup: Runs here, now, and once in each job's process. It makes packages' settings, and what cannot be sent.
        check: Once the jobs have ended, a fork of this process repeats a few ranges, and refuses the map if a job's
            answer differs. Nothing can use its outputs until then. A number allows so many seconds for more than the
            first two ranges, in place of two, and asks for a warning if they do not do.
        python: The jobs' interpreter. By default `python3` in the software or image, or else this one's path.
        imports: Further slow modules that a worker may import once for all its forks, as it does numpy and uproot.
            They must start no thread and draw no random number as they are imported.
        chunk_size: The most that `fn` gets at once, as entries or as a size such as "20 MB".
            By default `entries_per_step` if that is given, or else 20 MB.
        options: Those of `submit` that apply, such as `memory`, `after`, `reuse`, `sample` and `skip_failed`.
            A friend named f is `events.f`, and its columns are asked for as "f.x".
    """
    if refused := ", ".join(sorted(options.keys() & _NOT_TAKEN)):
        raise UsageError(f"tess.map does not take {refused}: it keeps only what is returned, so use write= or submit")
    if write is not None:
        skims.check_name(write)
        if reduce:
            raise UsageError("write takes no reduce: return the events and a dictionary of tess.Sum and the like")
    is_checked = bool(checking.seconds_of(check))
    if not callable(fn) or not all(given is None or callable(given) for given in (reduce, setup)):
        raise UsageError("fn, reduce and setup must be functions")
    if dataset is None and "input_task" not in options:
        raise UsageError("tess.map needs a dataset or an input_task")
    if is_checked:
        checking.require(is_map=True)
    names = [columns] if isinstance(columns, str) else None if columns is None else list(columns)
    if names == [] and not chunk.is_wanted(fn):
        raise UsageError("columns is empty: name one, or leave it out for all")
    starts_small = is_checked and chunk_size is None and "entries_per_step" not in options
    if chunk_size is None:
        chunk_size = options.get("entries_per_step") or "20 MB"
    if not isinstance(chunk_size, str):
        if not isinstance(chunk_size, Integral) or isinstance(chunk_size, bool) or chunk_size < 1:
            raise UsageError(f'chunk_size must be 1 entry or more, or a size such as "20 MB", and is {chunk_size!r}')
        chunk_size = int(chunk_size)
    if not all(isinstance(options.get(name, {}), Mapping) for name in ("with_", "friend")):
        raise UsageError('with_ and friend take a dictionary, such as {"model": "DATASET"} or {"model": task}')
    some, friends = (optional,) if isinstance(optional, str) else tuple(optional), tuple(options.get("friend", ()))
    reading = parcel.Reading(tree, names, chunk_size, starts_small, some, friends)
    if names is None and not friends and not setup:  # which may change what the function calls
        with suppress(ImportError):  # a session may do without awkward
            from tess.columns import cuts, used_by

            reading = reading._replace(used=used_by(fn), cuts=cuts(fn))
    work = parcel.Work(fn, setup, is_checked, reading, reduce, chunk.is_wanted(fn), writes=write or "")
    record = skims.RECORD if write else RESULT
    if not work.takes_chunk and (options.get("each") or options.get("with_")):
        raise UsageError("with each= or with_=, the function needs a parameter named chunk, as in fn(events, chunk)")
    about = ["{tess.step}"] * bool(work.takes_chunk or friends)
    about += [f"{name}={{{name}}}" for name in (*options.get("with_", ()), *friends)]
    python, send = parcel.interpreter(python, software, options), parcel.paths(options.get("send"))
    join = [python, parcel.NAME, "reduce" if reduce else ADDS, "{output}", "{parts}"]
    given: dict[str, object] = {"name": f"map {getattr(fn, '__name__', type(fn).__name__)}", "preview": True}
    if not options.keys() & {"files_per_job", "size_per_job", "gather"}:
        given |= JOB_SIZE | (SKIM_SIZE if write else {})
    given |= {"disk": SKIM_DISK} if write else {}
    given["no_job_number"] = bool(options.get("reuse"))  # as at home, where a function has none
    given |= {**options, "dataset": dataset, "software": software}
    delivery = {
        name: None if write else given.pop(name, None) for name in ("deliver", "drop_copies")
    }  # is of the joined result
    if any(value not in (None, False) for value in delivery.values()):  # so that a refusal comes before any job runs
        run("submit", "--dry-run", *flags(delivery), "--", "true")
    given |= parcel.traced(options)
    given |= {"entries": tree, "stream": True, "stay_up": True, "output": [*filter(None, [write]), record]}
    if is_checked:
        given |= {"needs_verdict": True, "output": [write or RESULT, skims.RECORD]}
    given["merge"] = join
    if not work.takes_chunk:  # so it has no way to a Parquet file's metadata. See rootfile.AllMetadata.
        named = options.get("also_read") or ()
        given["also_read"] = [*([named] if isinstance(named, str) else named), "parquet-metadata"]
    given["columns"] = _hint(names and [_within(name, friends) for name in (*names, *some)])
    if reading.used is not None:
        given["columns"] = None  # the grid learns those that its files have
    repeatable = bool(options.get("key") or options.get("reuse"))
    sent, members = parcel.pickled(work, send, repeatable)
    wanted, barred = parcel.early(sent, repeatable)
    members |= parcel.imports([*wanted, *parcel.FOR_MAPS, *parcel.paths(imports)], barred)
    members |= {skims.MEMBER: tree.partition(";")[0].strip("/").encode()} if write else {}
    given["starter"] = None if sent.plan.environment else parcel.starter(python, imports)
    if setup:  # only now, since a job runs it on what was sent
        setup()
    caller = checking.Caller(sent, options.get("env") or {}, bool(options.get("with_")))
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, parcel.NAME).write_bytes(parcel.application(members))
        given["send"] = [Path(folder, parcel.NAME), *send]
        task = submit(
            [python, parcel.NAME, "map", record, "{input}", "{first}", "{last}", *about], **cast(Options, given)
        )
    _objectors.pop(task.id, None)  # of a namesake on another grid
    if is_checked:
        try:
            if "key" in options:
                judging.enrol(caller, task.id)
            judge = caller.leave_fork(work, members, check, functools.partial(_attend, caller))
            judge.send((task.id, os.getpid()))
            judges.note(task.id, judge)
            if "key" in options:
                objector = functools.partial(judging.objection, caller)
                _objectors[task.id] = caller.leave_fork(work, members, check, objector)
        except BaseException:  # nobody could use its outputs
            if "key" not in options:  # or it may be an earlier call's
                with suppress(Error):
                    task.cancel()
            raise
    _classes[task.id], _callers[task.id], _gleanings[task.id] = sent.classes, caller, Gleanings(task.id, record, reduce)
    with suppress(Error):  # the map is submitted, whatever has become of the grid
        _submitted[task.id] = (status := task.status())["submitted_ms"]
        if status.get("verdict", {}).get("state") == "lapsed":  # with key=, the task may be one whose judge has gone
            judges.revive(task.id)
    if is_checked:
        with suppress(Unavailable):  # a later task would take an earlier call's outputs at once
            _hear_objector(task.id)
    needs = {name: options.get(name) for name in ("memory", "disk", "keep")} | delivery
    needs |= {"key": options["key"] + " reduce"} if "key" in options else {}
    joining = _Joining(record, reduce is None, cast(Needs, needs), is_known=True)
    merged = merge(task, join, output=RESULT, **joining.needs).id if delivery["deliver"] else None
    return MapTask(task.id, merged, _joining=joining)
