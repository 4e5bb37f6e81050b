"""A workflow for law: `law run Skim --workflow tess` runs each branch as a job.

A job shares no disk with its caller. So a branch's local inputs go with it, and its local outputs come back.
"""

import functools
import inspect
import itertools
import os
import pickle
import tempfile
import traceback
from collections import Counter
from collections.abc import Callable, Generator, Iterator, Sequence
from concurrent.futures import as_completed
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, cast

import law
import luigi

from tess import comparing, lawconfig, lawfiles, ledger, modules, parcel, places
from tess.command import UsageError
from tess.executor import Executor
from tess.task import TaskFailed

_MOST_RUNS = 4  # of a branch whose shared files keep changing meanwhile


def _local(targets: object) -> list[str]:
    """Return the paths of the local files and folders among targets."""
    flat = law.target.collection.flatten_collections(targets)
    local = (target for target in flat if isinstance(target, luigi.LocalTarget))
    return [os.path.abspath(getattr(target, "abspath", target.path)) for target in local]


def _shared(workflow: Any) -> set[str]:
    """Return the paths at or below which several branches have outputs, whether or not they were chosen."""
    outputs = {number: _local(branch.output()) for number, branch in workflow.get_branch_tasks().items()}
    with suppress(Exception):  # the user's, since the other branches' inputs need not exist
        for number, branch in workflow.req_workflow(branches=()).get_branch_tasks().items():
            with suppress(Exception):
                outputs[number] = outputs.get(number) or _local(branch.output())
    paths = (map(Path, own) for own in outputs.values())
    counts = Counter(str(above) for own in paths for above in {a for path in own for a in (path, *path.parents)})
    return {path for path, count in counts.items() if count > 1}


class _Branch(NamedTuple):
    """A branch as it is at home. Its job makes it anew from the parameters, and must get the same."""

    kind: Any
    parameters: dict[str, Any]
    data: comparing.Flat
    targets: list[str]
    paths: list[str]  # of its inputs, and of its own outputs, in which an earlier run may have left something
    packed: bytes
    links: list[str]  # in those outputs; the job gets what they lead to

    @classmethod
    def of(cls, task: Any, also: list[str], shared: set[str]) -> "_Branch":
        inputs, outputs = _local(task.input()), _local(task.output())
        paths = list(dict.fromkeys([*inputs, *also, *(path for path in outputs if path not in shared)]))
        own = (Path(path) for path in outputs if path not in shared)
        outward = (p for top in own for p in (top, *top.rglob("*")) if not lawfiles.is_inner_link(p, top))
        links = [str(path) for path in outward if path.is_symlink() and path.is_dir()]
        data = comparing.flatten(task.branch_data)
        return cls(type(task), task.param_kwargs, data, inputs + outputs, paths, lawfiles.pack(paths), links)

    def as_call(self) -> Any:
        vars(call := functools.partial(_run, self))[parcel.BRINGS] = self.paths, self.targets
        return call

    def check(self, task: Any) -> None:
        other = min(comparing.differing(comparing.flatten(task.branch_data), self.data).values(), default=None)
        for here, at_home in itertools.zip_longest(_local([task.input(), task.output()]), self.targets):
            other = other or (None if here == at_home else f"its target {at_home} is {here}")
        if other:
            raise RuntimeError(f"the branch differs in a job: {other}. Put what decides that in send or env")


def _has_data(name: str, stamp: lawfiles.Stamp) -> bool:
    """Tell a file from a cache, and from the locks and empty journals that a mere reader leaves, as SQLite does."""
    is_empty = isinstance(stamp, tuple) and not stamp[0]
    is_readers = name.endswith("-shm") or (is_empty and name.endswith((".lock", "-wal", "-journal")))
    return not (is_readers or ledger.is_cache(name))


def _inputs(sent: list[str], outputs: list[str]) -> dict[str, lawfiles.Stamp]:
    """Return the files that have come to a job and will not go back."""
    files = {name: stamp for name, stamp in lawfiles.stamps(sent, sent).items() if stamp and _has_data(name, stamp)}
    by_path = {str(lawfiles.path_of(name, sent)): stamp for name, stamp in files.items()}
    return {path: stamp for path, stamp in by_path.items() if not places.is_within(path, outputs)}


def _run(branch: _Branch, *files: Path) -> tuple[bytes, list[str], dict[str, bytes]]:
    """Return the outputs that it has written, the names of those that it has removed, and digests to compare."""
    _Proxy.is_asking = True  # of every workflow, since a job has no use for the other branches
    places.make_room(branch.targets + branch.paths)
    lawfiles.unpack(branch.packed, branch.paths)
    cast(Any, luigi.task_register.Register).clear_instance_cache()  # so that the session too makes it anew
    task = branch.kind(**branch.parameters)
    branch.check(task)
    before = lawfiles.stamps(outputs := _local(task.output()), branch.paths)
    given = _inputs(branch.paths, outputs)
    links = {path: os.open(path, os.O_RDONLY) for path in branch.links}  # to tell one that is removed and made anew
    task.tess_files = list(files)
    task.trigger_event(luigi.Event.START, task)
    if isinstance(more := task.run(), Generator) and next(more, None) is not None:
        raise UsageError("a branch cannot yield tasks in a job: list them in requires()")
    if not task.complete():
        raise RuntimeError("the branch has run, and is not complete")
    try:
        task.on_success()
    except Exception:  # it may want what only the caller's machine has, such as a mail server
        traceback.print_exc()
    for path, _ in sorted(given.items() ^ _inputs(branch.paths, outputs).items(), key=str):
        raise UsageError(f"the branch has changed {path} among its inputs, which would be lost: declare it an output")
    after = lawfiles.stamps(outputs, branch.paths)
    unchanged = {name for name, stamp in before.items() if stamp and stamp == after.get(name)}
    anew = {Path(path) for path, old in links.items() if not os.fstat(old).st_nlink}
    removed = [name for name in before if name not in after or lawfiles.path_of(name, outputs) in anew]
    removed += [name for name, old in before.items() if type(old) is str and after.get(name, old) != old]
    return (packed := lawfiles.pack(outputs, unchanged, branch.paths)), removed, lawfiles.digests(packed, outputs)


class _Runs:
    """Runs branches, and puts their outputs in place.

    A branch may have meant to add to a shared file that its job lacked. So it runs again with that file, while no other
    does. If it writes the same even when it finds the same there, others with those very bytes need not run again.
    """

    def __init__(self, grid: Executor, also: list[str], shared: set[str], folder: str) -> None:
        self._grid, self._also, self._shared, self._folder = grid, also, shared, Path(folder)
        self._waiting: dict[Any, set[str]] = {}  # by branch, the files that it is to be given
        self._steady = set[tuple[str, bytes]]()  # the files and digests that a branch has written whatever they held
        self._spared = set[str]()  # by a branch that has found them there
        self._written: dict[Any, dict[str, bytes]] = {}  # and the digests of what it has last written there
        self._runs = Counter[Any]()

    def run(self, branches: list[Any], ended: Callable[[Any, Exception | None], None]) -> None:
        while branches:
            started = dict(map(self._start, branches))
            for future in as_completed(started):
                branch, seen = started.pop(future)
                self._settle(branch, functools.partial(self._take, branch, future, seen), ended)
            for branch in [branch for branch in self._waiting if self._written[branch].items() <= self._steady]:
                self._settle(branch, functools.partial(self._put, branch, *self._earlier(branch)), ended)
            branches, taken = [], set[str]()
            for branch, files in sorted(self._waiting.items(), key=lambda pair: pair[0].branch):
                if taken.isdisjoint(files):
                    branches.append(branch)
                    taken |= files - self._spared

    def _start(self, branch: Any) -> tuple[Any, tuple[Any, dict[str, lawfiles.Stamp]]]:
        also = [*self._also, *sorted(self._waiting.get(branch, ()))]
        described = _Branch.of(branch, also, self._shared)
        seen = lawfiles.stamps(_local(branch.output()), described.paths)
        self._runs[branch] += 1
        return self._grid.submit_on(described.as_call(), *branch.tess_inputs()), (branch, seen)

    def _settle(self, branch: Any, step: Callable[[], None], ended: Callable[[Any, Exception | None], None]) -> None:
        try:
            step()
        except Exception as error:  # which may be any that the branch raised
            self._waiting.pop(branch, None)
            return ended(branch, error)
        if branch not in self._waiting:
            ended(branch, None)

    def _earlier(self, branch: Any) -> Any:
        return pickle.loads((self._folder / str(branch.branch)).read_bytes())

    def _take(self, branch: Any, future: Any, seen: dict[str, lawfiles.Stamp]) -> None:
        (packed, removed, _), outputs = future.result(), _local(branch.output())
        if given := self._waiting.get(branch, set()):
            old, new = self._written[branch], lawfiles.digests(packed, outputs, given)
            self._steady |= {file for file in old.items() & new.items() if lawfiles.is_as_seen(*file, seen)}
            self._spared |= old.keys() - new.keys()
        if not (unseen := lawfiles.overwritten(packed, outputs, self._shared, seen)):
            return self._put(branch, packed, removed)
        if self._runs[branch] == _MOST_RUNS:
            raise UsageError(f"it would overwrite {min(unseen)}, which keeps changing: give each branch its own file")
        branch.logger.info("the branch may run again, since its job has written %s without having it", min(unseen))
        self._waiting[branch] = given | unseen
        self._written[branch] = lawfiles.digests(packed, outputs, given | unseen)
        (self._folder / str(branch.branch)).write_bytes(pickle.dumps((packed, removed)))

    def _put(self, branch: Any, packed: bytes, removed: list[str]) -> None:
        self._waiting.pop(branch, None)
        lawfiles.remove(removed, outputs := _local(branch.output()))
        lawfiles.unpack(packed, outputs)


def _names_workflow_input(kind: type) -> bool:
    own = (base for base in kind.__mro__ if base.__module__.partition(".")[0] not in ("law", "luigi"))
    members = (getattr(item, "fget", item) for base in own for item in vars(base).values())
    functions = (inspect.unwrap(item) for item in members if inspect.isfunction(item))
    return any(("workflow_input", False) in modules.mentions(f.__code__) for f in functions if inspect.isfunction(f))


class _Proxy(law.workflow.base.BaseWorkflowProxy):  # type: ignore[misc]
    workflow_type = "tess"
    is_asking = False  # what the branches require
    _reads_input = False  # whether making the branches calls the workflow's input(), and so its requires()

    def _incomplete(self) -> list[Any]:
        return [branch for branch in self.task.get_branch_tasks().values() if not branch.complete()]

    def requires(self) -> Any:
        """Add what the branches require, since no job can run it, unless they are made from the rest's outputs."""
        required = super().requires()
        if self.is_asking:
            self._reads_input = True
            return required
        self.is_asking = True
        try:
            self.task.get_branch_map()
            if not self._reads_input:
                required["tess_branches"] = self._required_by_branches()
        finally:
            del self.is_asking
        return required

    def _required_by_branches(self) -> list[Any]:
        """A branch would run at home, so ask its workflow."""
        others, wanted = [], dict[Any, set[int]]()
        for task in law.util.flatten([branch.requires() for branch in self._incomplete()]):
            if isinstance(task, TessWorkflow) and task.is_branch() and task.effective_workflow == self.workflow_type:
                wanted.setdefault(task.req_workflow(), set()).add(task.branch)
            else:
                others.append(task)
        return others + [flow.req_workflow(branches=tuple(sorted(wanted[flow]))) for flow in wanted]

    def run(self) -> Iterator[Any] | None:
        def after(tasks: list[Any]) -> Iterator[Any]:
            yield tasks
            self._run_branches()

        super().run()
        if self._reads_input and (late := [task for task in self._required_by_branches() if not task.complete()]):
            return after(late)
        self._run_branches()
        return None

    def _run_branches(self) -> None:
        def ended(branch: Any, error: Exception | None) -> None:
            if error:
                self.task.logger.error("branch %d failed: %r", branch.branch, error)
                errors.append(error)
            self.task.publish_progress(100 * next(done) / total)

        is_read = self._reads_input or _names_workflow_input(type(self.task))
        own = [task.output() for task in law.util.flatten(super().requires())] if is_read else []
        branches, shared, errors = self._incomplete(), _shared(self.task), list[Exception]()
        total = len(self.task.get_branch_map())
        done = itertools.count(total - len(branches) + 1)
        grid = Executor(**{"name": self.task.task_family, **self.task.tess_options()})
        grid._prelude = pickle.dumps(lawconfig.Configuration())
        try:
            with tempfile.TemporaryDirectory() as folder:
                _Runs(grid, _local(own), shared, folder).run(branches, ended)
        finally:
            grid.shutdown(cancel_futures=True)
        if total - len(errors) < self.threshold(total) and errors:
            raise TaskFailed(f"{len(errors)} of {total} branches failed") from errors[0]


class TessWorkflow(law.BaseWorkflow):  # type: ignore[misc]
    """Inherit from this, as from law.LocalWorkflow."""

    workflow_proxy_cls = _Proxy
    exclude_index = True

    @functools.cached_property
    def tess_files(self) -> Sequence[Path]:
        """In a job, a local path for each of `tess_inputs()`."""
        if self.is_branch() and self.tess_inputs():
            raise UsageError(
                "only a job has tess_files: run the branch with --workflow tess and --branches, not --branch"
            )
        return ()

    def tess_options(self) -> dict[str, Any]:
        """Return the arguments of tess.Executor, such as `software`, `memory`, `send` and `env`."""
        return {}

    def tess_inputs(self) -> Sequence[str]:
        """Return the grid's files that this branch reads, named as in a task file."""
        return []
