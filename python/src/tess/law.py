"""A workflow for law: `law run Skim --workflow tess` runs each branch as a job.

A job shares no disk with its caller. So a branch's local inputs go with it, and its local outputs come back.
"""

import functools
import io
import itertools
import os
import pickle
import shutil
import tarfile
import tempfile
from collections import Counter
from collections.abc import Container, Generator, Iterator, Sequence
from concurrent.futures import as_completed
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import law
import luigi

from tess import comparing, lawconfig, parcel, places
from tess.command import UsageError
from tess.executor import Executor
from tess.task import TaskFailed

MOST_BYTES = 1 << 30  # of a branch's local inputs, and of its outputs, which pass through memory


def _local(targets: object) -> list[str]:
    """Return the paths of the local files and folders among targets."""
    flat = law.target.collection.flatten_collections(targets)
    local = (target for target in flat if isinstance(target, law.target.luigi_shims.LocalTarget))
    return [os.path.abspath(getattr(target, "abspath", target.path)) for target in local]


def _stamps(paths: list[str], sent: list[str]) -> dict[str, tuple[int, int] | None]:
    """Return each file and folder of the sent targets by its name in a pack, with what tells a change."""
    found = {}
    for number, top in enumerate(map(Path, paths)):
        parts = [top] if places.is_within(str(top), sent) else [p for p in map(Path, sent) if top in p.parents]
        for path in filter(Path.exists, (path for part in parts for path in (part, *part.rglob("*")))):
            stamp = None if path.is_dir() else (path.stat().st_size, path.stat().st_mtime_ns)
            found[str(Path(str(number), path.relative_to(top)))] = stamp
    return found


def _pack(paths: list[str], but: Container[str] = (), are_new: bool = False) -> bytes:
    def add(path: str, name: str) -> None:
        if are_new and os.path.islink(path) and not os.path.exists(path):
            raise UsageError(f"the output {path} is a link to {os.readlink(path)}, which the job lacks: require it")
        if name in but or not os.path.exists(path):
            return
        if packed.tell() + os.path.getsize(path) > MOST_BYTES:
            raise UsageError(f"{path} takes a branch's local targets past 1 GiB: keep such files in a dataset")
        archive.add(path, name, recursive=False)
        for inner in sorted(os.listdir(path)) if os.path.isdir(path) else ():
            add(os.path.join(path, inner), f"{name}/{inner}")

    with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w", dereference=True) as archive:
        for number, path in enumerate(paths):
            add(path, str(number))
    return packed.getvalue()


def _unpack(packed: bytes, paths: list[str]) -> None:
    """Give each target its name only once it is whole, since law takes one that exists for complete."""
    with tarfile.open(fileobj=io.BytesIO(packed)) as archive:
        by_target: dict[str, list[tarfile.TarInfo]] = {}
        for entry in archive:
            by_target.setdefault(entry.name.partition("/")[0], []).append(entry)
        for number, entries in by_target.items():
            (path := Path(paths[int(number)])).parent.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=path.parent, prefix=".tess-") as beside:
                archive.extractall(beside, entries, filter="data")
                if path.is_dir():  # and may have files of others
                    shutil.copytree(Path(beside, number), path, copy_function=os.replace, dirs_exist_ok=True)
                else:
                    os.replace(Path(beside, number), path)


def _path(name: str, paths: list[str]) -> Path:
    number, _, rest = name.partition("/")
    return Path(paths[int(number)], rest)


def _remove(names: list[str], paths: list[str]) -> None:
    """Remove what a job has. It saw a link as a folder, so nothing tells whether it meant the files behind one."""
    doomed = {
        path: [above for above in path.parents if places.is_within(str(above), paths)]
        for path in (_path(name, paths) for name in names)
    }
    outermost = [path for path, above in doomed.items() if doomed.keys().isdisjoint(above)]
    for link in (above for path in outermost for above in doomed[path] if above.is_symlink()):
        raise UsageError(f"it removes old outputs behind the link {link}: remove those or the link, and run it again")
    for path in outermost:
        if path.is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)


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
        links = [str(path) for top in own for path in (top, *top.rglob("*")) if path.is_symlink() and path.is_dir()]
        data = comparing.flatten(task.branch_data)
        return cls(type(task), task.param_kwargs, data, inputs + outputs, paths, _pack(paths), links)

    def as_call(self) -> Any:
        vars(call := functools.partial(_run, self))[parcel.BRINGS] = self.paths
        return call

    def check(self, task: Any) -> None:
        other = comparing.difference(comparing.flatten(task.branch_data), self.data)
        for here, at_home in itertools.zip_longest(_local([task.input(), task.output()]), self.targets):
            other = other or (None if here == at_home else f"its target {at_home} is {here}")
        if other:
            raise RuntimeError(f"the branch differs in a job: {other}. Put what decides that in send or env")


def _run(branch: _Branch, *files: Path) -> tuple[bytes, list[str]]:
    """Return the outputs that the branch has written, and the names of those that it has removed."""
    _Proxy.is_asking = True  # of every workflow, since a job has no use for the other branches
    places.make_room(branch.targets + branch.paths)
    _unpack(branch.packed, branch.paths)
    task = branch.kind(**branch.parameters)
    branch.check(task)
    before = _stamps(outputs := _local(task.output()), branch.paths)
    links = {path: os.open(path, os.O_RDONLY) for path in branch.links}  # to tell one that is removed and made anew
    task.tess_files = list(files)
    task.trigger_event(luigi.Event.START, task)
    if isinstance(more := task.run(), Generator) and next(more, None) is not None:
        raise UsageError("a branch cannot yield tasks in a job: list them in requires()")
    if not task.complete():
        raise RuntimeError("the branch has run, and is not complete")
    after = _stamps(outputs, branch.paths)
    unchanged = {name for name, stamp in before.items() if stamp and stamp == after.get(name)}
    anew = {Path(path) for path, old in links.items() if not os.fstat(old).st_nlink}
    removed = [name for name in before if name not in after or _path(name, outputs) in anew]
    return _pack(outputs, unchanged, are_new=True), removed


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
        own = [task.output() for task in law.util.flatten(super().requires())] if self._reads_input else []
        describe = functools.partial(_Branch.of, also=_local(own), shared=_shared(self.task))
        grid, errors = Executor(**{"name": self.task.task_family, **self.task.tess_options(), "check": False}), []
        grid._prelude = pickle.dumps(lawconfig.Configuration())
        try:
            branches = {
                grid.submit_on(describe(branch).as_call(), *branch.tess_inputs()): branch
                for branch in self._incomplete()
            }
            total = len(self.task.get_branch_map())
            for future in as_completed(branches):
                branch = branches.pop(future)
                try:
                    packed, removed = future.result()
                    _remove(removed, outputs := _local(branch.output()))
                    _unpack(packed, outputs)
                except Exception as error:  # which may be any that the branch raised
                    self.task.logger.error("branch %d failed: %r", branch.branch, error)
                    errors.append(error)
                self.task.publish_progress(100 * (1 - len(branches) / total))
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
