"""Joins the results of a map's finished steps, in the caller's session."""

import json
import shutil
import tempfile
import threading
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import Any

from tess import joins, results
from tess.command import Refusal, UsageError, run
from tess.task import TaskFailed
from tess.witness import Evidence

ADDS = "add"
"""Is in a map's merge command if its answers say how they are joined."""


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
            if not (reduce := reduce or self._reduce) and ADDS not in found.get("merge", [])[2:3]:
                raise UsageError(f"task {self._task} has a reduce of its own, and is another session's: give reduce=")
            files: list[list[Path]] = [[] for _ in found["groups"]]
            for job in found["jobs"]:
                files[job["group"]] += [
                    Path(folder, one["folder"], self._output) for one in job["runs"] if one["files"]
                ]
            try:
                parts = ((p for file in some for p in results.parts(file, classes, Evidence())) for some in files)
                joined = [joins.reduced(some, reduce) for some in parts]
            except Refusal as error:
                raise TaskFailed(f"task {self._task} will fail, since {error}") from None
            if found["state"] == "done":
                self._remove()
                self._folder = ""
        return found["state"], [(group, one and one.value) for group, one in zip(found["groups"], joined, strict=True)]
