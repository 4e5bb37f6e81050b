"""One call of an Executor: what its job runs, and what comes back."""

import hashlib
import os
import resource
import sys
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import suppress
from importlib.machinery import ModuleSpec
from itertools import islice
from pathlib import Path, PurePath
from typing import Any, NamedTuple

from tess import ledger, parcel, receiving, results
from tess.task import TaskFailed
from tess.witness import Evidence

AT_HOME = "at home"  # stands for the number of a call that is repeated there
_NUMBER = "TESS_CALL"  # tells it to the processes that the call spawns


class Call(NamedTuple):
    fn: Callable[..., Any]  # gets the job's inputs as its arguments
    setup: Callable[[], object] | None


def _load(number: str, is_in_place: bool) -> receiving.Received:
    got = receiving.loads(parcel.read(f"call {number}"), is_in_place, parcel.read("prelude"))
    os.environ[_NUMBER] = number
    sys.modules["__main__"].__spec__ = ModuleSpec("tess.calls", None)  # what a spawned process imports for the script
    return got


def main() -> None:
    number, (output, *inputs) = sys.argv[1], [Path(path).absolute() for path in sys.argv[2:]]
    if number != AT_HOME:
        sys.path[:1] = str(Path(sys.path[0]).absolute()), str(Path.cwd())  # the second for modules that were sent
    got = _load(number, number == AT_HOME)
    got.ledger.whole += getattr(got.value.fn, parcel.BRINGS, [])
    began = time.monotonic()
    try:
        if got.value.setup:
            got.value.setup()
        value, lacks, trace = got.value.fn(*inputs), got.ledger.lacks(), ""
    except MemoryError:
        raise  # the grid knows what to do about that
    except Exception as error:
        lacks = got.ledger.lacks()  # before the traceback looks for its sources
        value, trace = _portable(error, got.classes), traceback.format_exc().rstrip()
    peak = max(resource.getrusage(whose).ru_maxrss for whose in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    needs = {"seconds": time.monotonic() - began, "bytes": 1024 * peak}
    evidence = Evidence(lacks, gaps={got.ledger.gap}, possible_lacks=got.ledger.possible_lacks(), needs=needs)
    evidence.left = {theirs: _digest(ours) for theirs, ours in got.ledger.left(_paths(value)).items()}
    output.write_bytes(results.dumps((value, trace), evidence))


def _digest(path: str) -> bytes | None:
    with suppress(OSError):
        if os.path.isfile(path):
            with open(path, "rb") as file:
                return hashlib.file_digest(file, "sha256").digest()
    return None


def _paths(value: Any, depth: int = 3) -> Iterator[str]:
    """Yield what may be the names of files in a result."""
    if issubclass(type(value), str | PurePath) and len(str(value)) < 4096:
        yield str(value)
    elif depth and type(value) in (dict, list, tuple):
        for item in islice(value.values() if type(value) is dict else value, 100):
            yield from _paths(item, depth - 1)


def _portable(error: Exception, classes: dict[str, type]) -> Exception | None:
    try:
        results.Reader(results.dumps(error), classes).load()
    except Exception:  # from any class's __reduce__ or __init__
        return None
    return error


def result(output: bytes, classes: dict[str, type], job: str) -> tuple[Any, str]:
    """At home, return what the call returned and why that is unchecked, or raise what it raised."""
    value, trace = (reader := results.Reader(output, classes)).load()
    lack = next(ledger.unseen((evidence := reader.evidence()).lacks), None)
    unseen = lack and f"the job cannot see {lack}, which it looked for and is here: put it in send="
    if trace:
        failed = TaskFailed(unseen or "the function raised an exception", job, traceback=trace)
        if value is None:
            raise failed
        raise value from failed
    if unseen:
        raise TaskFailed(f"the result of job {job} may be wrong, since {unseen}", job)
    for path in (path for path, digest in evidence.left.items() if _digest(path) not in (digest, None)):
        raise TaskFailed(
            f"the result of job {job} names {path}, which the call has written. That file does not come home, "
            "and yours is another: return its contents, or use tess.submit with output=",
            job,
        )
    gap = max(evidence.gaps, default="")
    return value, gap and f"the result of job {job} is unchecked: {gap}"


if __name__ == "__mp_main__" and _NUMBER in os.environ:  # a process that multiprocessing has spawned for the call
    if _setup := _load(os.environ[_NUMBER], is_in_place=True).value.setup:
        _setup()
    globals().update({name: item for name, item in vars(sys.modules["__main__"]).items() if name[:2] != "__"})
