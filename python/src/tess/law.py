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
from collections.abc import Generator, Sequence
from concurrent.futures import as_completed
from pathlib import Path
from typing import Any, NamedTuple

import law

from tess import comparing, lawconfig, places
from tess.command import UsageError
from tess.executor import Executor
from tess.task import TaskFailed

MOST_BYTES = 1 << 30  # of a branch's local inputs, and of its outputs, which pass through memory


def _local(targets: object) -> list[str]:
    """Return the paths of the local files and folders among targets."""
    flat = law.target.collection.flatten_collections(targets)
    local = (target for target in flat if isinstance(target, law.target.luigi_shims.LocalTarget))
    return [os.path.abspath(getattr(target, "abspath", target.path)) for target in local]


def _pack(paths: list[str]) -> bytes:
    def within_limit(entry: tarfile.TarInfo) -> tarfile.TarInfo:
        if packed.tell() + entry.size > MOST_BYTES:
            raise UsageError(f"{path} takes a branch's local targets past 1 GiB: keep such files in a dataset")
        return entry

    with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w", dereference=True) as archive:
        for number, path in enumerate(paths):
            if os.path.exists(path):
                archive.add(path, str(number), filter=within_limit)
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


class _Branch(NamedTuple):
    """A branch as it is at home. Its job makes it anew from the parameters, and must get the same."""

    kind: Any
    parameters: dict[str, Any]
    data: comparing.Flat
    targets: list[str]
    inputs: bytes

    @classmethod
    def of(cls, task: Any) -> "_Branch":
        data, inputs = comparing.flatten(task.branch_data), _pack(_local(task.input()))
        return cls(type(task), task.param_kwargs, data, _local([task.input(), task.output()]), inputs)

    def check(self, task: Any) -> None:
        other = comparing.difference(comparing.flatten(task.branch_data), self.data)
        for here, at_home in itertools.zip_longest(_local([task.input(), task.output()]), self.targets):
            other = other or (None if here == at_home else f"its target {at_home} is {here}")
        if other:
            raise RuntimeError(f"the branch differs in a job: {other}. Put what decides that in send or env")


def _run(branch: _Branch, *files: Path) -> bytes:
    task = branch.kind(**branch.parameters)
    branch.check(task)
    inputs, outputs = _local(task.input()), _local(task.output())
    places.make_room(inputs + outputs)
    _unpack(branch.inputs, inputs)
    task.tess_files = list(files)
    if isinstance(more := task.run(), Generator) and next(more, None) is not None:
        raise UsageError("a branch cannot yield tasks in a job: list them in requires()")
    if not task.complete():
        raise RuntimeError("the branch has run, and is not complete")
    return _pack(outputs)


class _Proxy(law.workflow.base.BaseWorkflowProxy):  # type: ignore[misc]
    workflow_type = "tess"

    def _incomplete(self) -> list[Any]:
        return [branch for branch in self.task.get_branch_tasks().values() if not branch.complete()]

    def requires(self) -> Any:
        """Add what the branches require, since no job can run it. A branch would run at home, so ask its workflow."""
        required, others, wanted = super().requires(), [], dict[Any, set[int]]()
        for task in law.util.flatten([branch.requires() for branch in self._incomplete()]):
            if isinstance(task, TessWorkflow) and task.is_branch() and task.effective_workflow == self.workflow_type:
                wanted.setdefault(task.req_workflow(), set()).add(task.branch)
            else:
                others.append(task)
        required["tess_branches"] = others + [
            flow.req_workflow(branches=tuple(sorted(wanted[flow]))) for flow in wanted
        ]
        return required

    def run(self) -> None:
        super().run()
        grid, errors = Executor(**{"name": self.task.task_family, **self.task.tess_options()}), []
        grid._prelude = pickle.dumps(lawconfig.Configuration())
        try:
            branches = {
                grid.submit_on(functools.partial(_run, _Branch.of(branch)), *branch.tess_inputs()): branch
                for branch in self._incomplete()
            }
            total = len(self.task.get_branch_map())
            for future in as_completed(branches):
                branch = branches.pop(future)
                if error := future.exception():
                    self.task.logger.error("branch %d failed: %r", branch.branch, error)
                    errors.append(error)
                else:
                    _unpack(future.result(), _local(branch.output()))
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
