"""Run analyses on a tess grid.

    >>> task = tess.map(len, dataset="dimuon", tree="Events", columns=["nMuon"])
    >>> task.result()

The package drives the `tess` command, and finds the grid as that does.
"""

from tess.chunk import Chunk
from tess.command import Error, Unavailable, UsageError
from tess.executor import Executor
from tess.mapping import MapTask, Partial, Unchecked, map
from tess.protocol import steps
from tess.task import Options, Task, TaskFailed, get, merge, submit, wait

__all__ = [
    "Chunk",
    "Error",
    "Executor",
    "MapTask",
    "Options",
    "Partial",
    "Task",
    "TaskFailed",
    "Unavailable",
    "Unchecked",
    "UsageError",
    "get",
    "map",
    "merge",
    "steps",
    "submit",
    "wait",
]
