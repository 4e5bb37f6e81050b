"""Find tasks by their names and states."""

import json
from collections.abc import Sequence
from typing import Any

from tess.command import UsageError, run
from tess.task import Task, flags


def tasks(name: str = "*", *, state: str | Sequence[str] | None = None) -> list[Task]:
    """Return your tasks whose names fit a pattern, oldest first, as `tess status` selects them.

    In `name`, * stands for any text and ? for one character. Raise Error if no task has such a name, in any state.
    """
    if state is not None and not state:
        raise UsageError("state is empty: name one, or leave it out for all")
    is_numeric = not name.strip("0123456789.,+- \t")  # which the command would take for a task's number
    if is_numeric and not any(status["name"] == name for status in _statuses("*", None)):
        raise UsageError(f"none of your tasks is named {name!r}: tess.Task takes a number")
    found = _statuses(name + "*" * is_numeric, state)
    return [Task(status["task"]) for status in found if not is_numeric or status["name"] == name]


def _statuses(pattern: str, state: str | Sequence[str] | None) -> list[dict[str, Any]]:
    lines = run("status", "--json", *flags({"state": state}), "--", pattern).split("\n")
    return [json.loads(line) for line in reversed(lines) if line]
