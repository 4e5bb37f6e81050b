"""The judges that this session has left at work. After a sleep or an outage, the grid has not yet heard of them."""

import json
import threading
import time
from contextlib import suppress
from multiprocessing.connection import Connection

from tess.command import Error, run

_lock = threading.Lock()
_at_work: dict[Connection, int] = {}  # their tasks, by connections that they close as they end


def note(task: int, judge: Connection) -> None:
    with _lock:
        _at_work[judge] = task
    _tasks()


def _tasks() -> set[int]:
    with _lock:
        for judge in [judge for judge in _at_work if judge.poll()]:
            del _at_work[judge]
            judge.close()
        return set(_at_work.values())


def revive(task: int) -> None:
    """Say that a verdict which has lapsed has a judge, so that those who wait for it go on waiting."""
    with suppress(Error):  # it may have been retried meanwhile
        if (verdict := json.loads(run("status", "--json", str(task))).get("verdict", {})).get("state") == "lapsed":
            run("judge", "--verdict=due", f"--retries={verdict['retries']}", str(task))


def belie(complaint: str) -> bool:
    """Tell a wait that has ended only because a judge of this session was said to have gone, and revive that."""
    if "that was to check it has gone" not in complaint:  # see api.Verdict.Describe
        return False
    living = [one for one in _tasks() if f"the result of task {one} is unchecked" in complaint]
    for one in living:
        revive(one)
        time.sleep(1)
    return bool(living)
