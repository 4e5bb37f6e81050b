"""One call of an Executor: what its job runs, and what comes back."""

import resource
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from tess import ledger, parcel, receiving, results
from tess.task import TaskFailed
from tess.witness import Evidence

AT_HOME = "at home"  # stands for the number of a call that is repeated there


class Call(NamedTuple):
    fn: Callable[..., Any]  # gets the job's inputs as its arguments
    setup: Callable[[], object] | None


def main() -> None:
    number, (output, *inputs) = sys.argv[1], [Path(path).absolute() for path in sys.argv[2:]]
    if number != AT_HOME:
        sys.path[:1] = str(Path(sys.path[0]).absolute()), str(Path.cwd())  # the second for modules that were sent
    got = receiving.loads(parcel.read(f"call {number}"), number == AT_HOME, parcel.read("prelude"))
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
    output.write_bytes(results.dumps((value, trace), evidence))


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
    gap = max(evidence.gaps, default="")
    return value, gap and f"the result of job {job} is unchecked: {gap}"
