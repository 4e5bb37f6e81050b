"""Run analyses on a tess grid.

    >>> task = tess.map(lambda events: tess.Sum(len(events)), dataset="dimuon", columns=["nMuon"])
    >>> task.result()

The package drives the `tess` command, and finds the grid as that does.
"""

import importlib
from typing import TYPE_CHECKING

from tess.campaigns import tasks
from tess.chunk import Chunk
from tess.command import Error, Unavailable, Unchecked, UsageError
from tess.joins import Concat, Max, Min, Same, Sum, plain
from tess.protocol import steps
from tess.task import Options, Task, TaskFailed, get, merge, submit, wait

if TYPE_CHECKING:
    from tess.executor import Executor
    from tess.loading import trust_results
    from tess.mapping import MapTask, Partial, map
    from tess.pool import Pool

_LATE = {"Executor": "executor", "MapTask": "mapping", "Partial": "mapping", "map": "mapping", "Pool": "pool"}
_LATE["trust_results"] = "loading"


def __getattr__(name: str) -> object:
    """These come late, so that a program that only calls steps() does not need cloudpickle."""
    if name not in _LATE:
        raise AttributeError(f"module 'tess' has no attribute {name!r}")
    return getattr(importlib.import_module(f"tess.{_LATE[name]}"), name)


__all__ = ["Chunk", "Concat", "Error", "Executor", "MapTask", "Max", "Min", "Options", "Partial", "Same", "Sum", "Task"]
__all__ += ["TaskFailed", "Unavailable", "Unchecked", "UsageError", "get", "map", "merge", "plain", "steps", "submit"]
__all__ += ["Pool", "tasks", "trust_results", "wait"]
