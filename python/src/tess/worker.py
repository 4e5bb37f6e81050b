"""What every job of the package runs: a map's ranges, the joining of their results, or one call of an Executor.

A map's output is a pickled list, of its one result or of none. A call's is the pair of its value and its traceback.
"""

import copy
import functools
import linecache
import os
import pickle
import re
import resource
import sys
import time
import traceback
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import nullcontext, suppress
from dataclasses import replace
from importlib.machinery import ModuleSpec
from pathlib import Path
from types import TracebackType
from typing import IO, Any
from urllib.parse import unquote

from tess import chunk, comparing, joins, keys, parcel, reading, receiving, results, skims, witness
from tess.command import Refusal
from tess.guard import Budget, Guard
from tess.protocol import steps
from tess.witness import Evidence, Witness

_MEMBER = "TESS_FUNCTIONS"  # tells the processes that a function spawns which member of the application has it


def main() -> None:
    sys.excepthook = functools.partial(_report, None)
    verb, *words = sys.argv[1:]
    if verb == "start":
        from tess.starter import serve

        return serve(main)
    if verb == "ready":
        return
    if verb == "call":
        os.environ[_MEMBER] = f"{parcel.FUNCTIONS} {words.pop(0)}"
    paths = [Path(word).absolute() for word in words]
    if verb == "map":
        _Mapper().serve()
    elif verb == "call":
        _call(paths[0], paths[1:])
    elif verb == "repeat":
        from tess.checking import repeat

        got = _set_up(_load(is_in_place=True))
        run = repeat(got.value, got.classes, got.own, pickle.loads(paths[0].read_bytes()), witness.Watcher(got.own))
        paths[0].write_bytes(pickle.dumps(run))
    elif paths[0].suffix != ".pickle":
        skims.write(paths[0], paths[1:], parcel.read(skims.MEMBER).decode())
    elif len(paths) == 2:
        paths[0].write_bytes(paths[1].read_bytes())
    else:
        _reduce(paths[0], paths[1:])


def _load(is_in_place: bool = False) -> receiving.Received:
    if not is_in_place:
        sys.path[:1] = os.path.abspath(sys.path[0]), os.getcwd()  # the second for modules that were sent
    functions = parcel.read(os.environ.get(_MEMBER, parcel.FUNCTIONS))
    got = receiving.loads(functions, is_in_place, parcel.read("prelude"))
    sys.modules["__main__"].__spec__ = ModuleSpec(__name__, None)  # what a spawned process imports for the script
    sys.excepthook = functools.partial(_report, got)
    if not (got.ledger.is_traced or is_in_place or "TESS_PDB" in os.environ):
        raise Refusal("a Python function must be traced, or it could miss or leave a file in silence")
    return got


def _set_up(got: receiving.Received) -> receiving.Received:
    if got.value.setup:
        got.value.setup()
    return got


def _report(got: receiving.Received | None, _kind: object, error: BaseException, trace: TracebackType | None) -> None:
    if isinstance(error, Refusal):
        print(error, file=sys.stderr, flush=True)
        os._exit(parcel.EXIT_FINAL)
    for name, lines in pickle.loads(parcel.read("sources")).items():
        linecache.cache[name] = (0, None, lines, name)
    theirs = trace  # starts after the last call from here
    while trace and trace.tb_next:
        if trace.tb_frame.f_globals.get("__name__") in (__name__, witness.__name__, parcel.__name__):
            theirs = trace.tb_next
        trace = trace.tb_next
    said = {*re.split(r"[/'\" ]", str(error)), *(got.ledger.names if got else ())}
    for path in sorted({path for path, found, _ in got.ledger.lacks() if not found}) if got else []:
        if os.path.basename(path) in said:
            error.add_note(f"The job looked for {path}, and cannot see it. If you have it, put it in send=.")
    traceback.print_exception(type(error), error, theirs)
    # The pilot gives the last line as the reason for the failure.
    if getattr(error, "__notes__", None) or "\n" in str(error):
        print(f"{type(error).__name__}: {str(error).strip().partition(chr(10))[0]}", file=sys.stderr)
    if "TESS_PDB" in os.environ:  # from tess run-local --debugger pdb
        import pdb

        pdb.post_mortem(theirs)


def _noted(got: receiving.Received) -> Evidence:
    ledger = got.ledger
    return Evidence(ledger.lacks(), ledger.imported, ledger.variables, ledger.own_variables, gaps={ledger.gap})


def _usage() -> tuple[float, int]:
    """Return the processor's seconds so far, and the most bytes in memory."""
    both = [resource.getrusage(whose) for whose in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)]
    return sum(one.ru_utime + one.ru_stime for one in both), 1024 * max(one.ru_maxrss for one in both)


class _Clock:
    def __init__(self) -> None:
        self._began, self._used = time.monotonic(), _usage()[0]

    def seconds(self) -> float:
        """Return about how long one processor would have taken since."""
        return max(time.monotonic() - self._began, _usage()[0] - self._used)


def _packed(answer: object) -> bytes:
    return zlib.compress(results.dumps(answer), 1)


def _call(output: Path, inputs: list[Path]) -> None:
    got = _load()
    work, began = got.value, _Clock()
    got.ledger.brought, got.ledger.shared = getattr(work.fn, parcel.BRINGS, ([], []))
    try:
        value, trace = (guard := Guard(_set_up(got))).call(lambda: work.call(parcel.Given(files=inputs))), ""
        evidence = _noted(got)
    except MemoryError:
        raise  # the grid knows what to do about that
    except Exception as error:
        evidence = _noted(got)  # before the traceback looks for its sources
        value, trace = _portable(error, got.classes), traceback.format_exc().rstrip()
    if work.check and not trace:
        size = _usage()[1] + sum(path.stat().st_size for path in inputs)
        seen = Witness("its first call", 1, size, _packed(value), frozenset(), {}, began.seconds(), witness.machine())
        evidence.add(Evidence(witnesses=[seen._replace(entropy=tuple(guard.entropy))]))
    output.write_bytes(results.dumps((value, trace), evidence))


def _portable(error: Exception, classes: dict[str, type]) -> Exception | None:
    with suppress(Exception):  # from any class's __reduce__ or __init__
        results.Reader(results.dumps(error), classes).load()
        return error
    return None


def _write(
    output: Path, got: receiving.Received, parts: Iterable[joins.Part], evidence: Evidence, is_joining: bool = False
) -> None:
    """The judge fetches every job's record, so that is apart from the result, which may be large."""
    sent = dict(got.classes)  # before those that the calls make
    if joined := joins.reduced(parts, got.value.reduce):
        keys.check(joined, sent)
    evidence.add(_noted(got))
    evidence.rule = joined and joined.rule
    if output.name == parcel.RESULT and got.value.check and got.value.reading and not is_joining:
        output.with_name(skims.RECORD).write_bytes(results.dumps([], replace(evidence, rule=None)))
        evidence.witnesses = []
    output.write_bytes(results.dumps([joined.value] if joined else [], evidence))


def _reduce(output: Path, files: list[Path]) -> None:
    evidence = Evidence()
    if output.name == skims.RECORD and not parcel.has(skims.MEMBER):  # it has no value, and so needs no function
        for file in files:
            results.parts(file, {}, evidence)
        output.write_bytes(results.dumps([], evidence))
        return
    got = _set_up(_load())
    _write(
        output,
        got,
        (p for file in files for p in results.parts(file, got.classes, evidence, results.Reader)),
        evidence,
        True,
    )


class _Mapper:
    def __init__(self) -> None:
        self._folder = Path.cwd()  # which the process leaves for the caller's
        self._template = sys.argv[:]  # which the function's own arguments replace
        self._got = _set_up(_load())
        self._work: parcel.Work = self._got.value
        assert self._work.reading
        self._reader, self._optional = reading.Events(self._work.reading), self._work.reading.optional
        self._step, self._trees = chunk.Chunk(), dict[str, str]()
        self._watcher = witness.Watcher(self._got.own) if self._work.check else None
        self._longest, self._rare_left, self._witnessed = 0, witness.MOST_RARE, set[str]()
        self._looks, self._guard = Budget(2), Guard(self._got)
        self._keep: Callable[[Any], object] = id  # is given to one call for each range, and to none that repeats it

    def serve(self) -> None:
        theirs, sys.argv[:] = sys.argv[:], self._template
        for _, output, url, first, last, *more in steps():
            sys.argv[:] = theirs
            self._step, self._trees = chunk.of_step(url, more)
            name, evidence = unquote(url.rpartition("/")[2]), Evidence()
            self._got.ledger.brought[:] = [
                str(self._folder / one) for one in (output, skims.RECORD, self._work.writes) if one
            ]
            try:
                with (self._folder / self._work.writes).open("wb") if self._work.writes else nullcontext() as spool:
                    self._keep = functools.partial(self._spool, spool, evidence) if spool else id
                    answers = self._answers(url, int(first), int(last), evidence)
                    _write(self._folder / output, self._got, answers, evidence)
            except Exception:
                print(f"In entries {first} to {last} of {name}:", file=sys.stderr)
                raise

    def _spool(self, file: IO[bytes], evidence: Evidence, events: Any) -> None:
        if shape := skims.spool(file, self._reader.counters, events):
            evidence.shapes.add(shape)

    def _spool_columns(self, url: str, friends: dict[str, tuple[str, str]]) -> None:
        """Give a skim of an empty file its columns, if the function can do with no events. hadd needs them."""
        kept: list[Any] = []
        with suppress(Exception):  # the user's, or from a file with no columns
            self._part(self._reader.none(url, friends), 0, kept.append)
        if kept and kept[0] is not None and not len(kept[0]):
            self._keep(kept[0])

    def _answers(self, url: str, first: int, last: int, evidence: Evidence) -> Iterator[joins.Part]:
        friends = {name: (self._step.inputs[name], tree) for name, tree in self._trees.items()}
        if last == 0 and hasattr(self._work.fn, parcel.READS):
            yield self._guard.call(lambda: self._part((), 0))
        elif last == 0 and self._work.writes:
            self._spool_columns(url, friends)
        for events in self._reader.chunks(url, friends, first, last):
            evidence.columns |= self._reader.found()
            evidence.optional.update(self._optional)
            start, first = first, first + len(events)
            if self._watcher:
                part = self._watch(events, start, evidence)
            else:
                part = self._guard.call(functools.partial(self._part, events, start, self._keep))
            has_seeded = self._guard.has_seeded and len(events) > 1
            self._guard.check_state(
                part.value,
                functools.partial(self._again, start, first),
                functools.partial(self._again, start, start),
            )
            if first < last or has_seeded:  # the function may use the object again
                part = part._replace(value=results.Reader(results.dumps(part.value), self._got.classes).load())
            if has_seeded:
                self._guard.check_seeds(self._again, start, first)
            yield part

    def _chunk(self, first: int, count: int) -> chunk.Chunk:
        return copy.deepcopy(replace(self._step, first=first, last=first + count))  # the function may change it

    def _part(self, events: Any, first: int, keep: Callable[[Any], object] = id) -> joins.Part:
        return self._work.part(parcel.Given(events, self._chunk(first, len(events))), self._got.own, keep)

    def _again(self, first: int, last: int) -> Any:
        return self._part(self._reader.read(first, last), first).value

    def _watch(self, events: Any, first: int, evidence: Evidence) -> joins.Part:
        """Make a call, and tell of it if it is the first, far longer than any before, or shows something new."""
        watcher, count, size, mark = self._watcher, len(events), events.nbytes, witness.mark(events)
        assert watcher
        part: joins.Part
        began, ways = _Clock(), frozenset[str]()
        part, reached, probes = self._guard.call(lambda: watcher.call(lambda: self._part(events, first, self._keep)))
        seconds = began.seconds()
        with suppress(Exception):  # from any class's __reduce__
            ways = self._looks.run(seconds, lambda: comparing.filled(part.value)) or ways
        is_due = bool(reached) or (count >= 2 * self._longest and size <= witness.SMALL)
        if is_due or (self._rare_left and ways - self._witnessed and size <= 8 * witness.SMALL):
            self._rare_left -= not is_due
            self._witnessed |= ways
            self._longest = max(self._longest, count)
            where = f"entries {first} to {first + count} of {unquote(self._step.url.rpartition('/')[2])}"
            made = _packed(part.value), reached, probes, seconds, witness.machine(), ways, tuple(self._guard.entropy)
            given = vars(self._chunk(first, count)), self._trees, mark
            evidence.add(Evidence(witnesses=[Witness(where, count, size, *made, *given)]))
        return part


if __name__ == "__mp_main__":  # a process that multiprocessing has spawned for the function
    _set_up(_load(is_in_place=True))
    globals().update({name: item for name, item in vars(sys.modules["__main__"]).items() if name[:2] != "__"})
