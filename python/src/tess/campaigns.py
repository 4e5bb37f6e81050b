"""Find tasks by their names and states."""

import json
from collections.abc import Sequence

from tess.command import run
from tess.task import Task, flags


def tasks(name: str = "*", *, state: str | Sequence[str] | None = None) -> list[Task]:
    """Return your tasks whose names fit a pattern, oldest first, as `tess status` selects them.

    In `name`, * stands for any text and ? for one character. Raise Error if no task has such a name, in any state.
    """
    lines = run("status", "--json", *flags({"state": state}), "--", name).split("\n")
    return [Task(json.loads(line)["task"]) for line in reversed(lines) if line]
