"""Joins the results of a map's finished steps, in the caller's session."""

import functools
import json
import shutil
import tempfile
import threading
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from tess import adding
from tess.command import UsageError, run
from tess.results import Reader
from tess.task import TaskFailed
from tess.witness import Evidence

ADDS = "add"
"""Is in a map's merge command if it has the default reduce."""


class Gleanings:
    """What has been fetched of one task, so that each look fetches only what is new."""

    def __init__(self, task: int, output: str, reduce: Callable[[Any, Any], Any] | None = None) -> None:
        self._task, self._output, self._reduce = task, output, reduce
        self._lock = threading.Lock()
        self._folder = ""

    def look(
        self, classes: dict[str, type], reduce: Callable[[Any, Any], Any] | None
    ) -> tuple[str, list[tuple[dict[str, Any], Any]]]:
        """Return the task's state, and each group of `tess partial --json` with its value, or None."""
        with self._lock:
            if not self._folder:
                self._folder = tempfile.mkdtemp(prefix="tess-partial-")
                self._remove = weakref.finalize(self, shutil.rmtree, self._folder, ignore_errors=True)
            folder = self._folder
            found = json.loads(run("partial", "--json", "--", str(self._task), folder, self._output, warn="^Fetched.*"))
            add = functools.partial(adding.add, added=(evidence := Evidence()).added)
            reduce = reduce or self._reduce or (add if ADDS in found.get("merge", [])[2:3] else None)
            if not reduce:
                raise UsageError(f"task {self._task} has a reduce of its own, and is another session's: give reduce=")
            joined: list[list[Any]] = [[] for _ in found["groups"]]
            for job in found["jobs"]:
                so_far = joined[job["group"]]
                for value in self._values(Path(folder), job, classes, evidence):
                    so_far[:] = [functools.reduce(reduce, [*so_far, value])]
            if flaw := evidence.flaw():
                raise TaskFailed(f"the result of task {self._task} may be wrong, since {flaw}")
            if found["state"] == "done":
                self._remove()
                self._folder = ""
        return found["state"], [
            (group, next(iter(one), None)) for group, one in zip(found["groups"], joined, strict=True)
        ]

    def _values(self, folder: Path, job: dict[str, Any], classes: dict[str, type], evidence: Evidence) -> Iterator[Any]:
        for step in job["runs"]:
            if step["files"]:
                yield from (reader := Reader((folder / step["folder"] / self._output).read_bytes(), classes)).load()
                evidence.add(reader.evidence())
