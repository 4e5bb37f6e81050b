"""What the jobs of tess.map run. A step's output is a pickled list: its one result, or none if it had no entries."""

import copy
import functools
import linecache
import os
import pickle
import re
import sys
import time
import traceback
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import asdict, replace
from importlib.machinery import ModuleSpec
from pathlib import Path
from types import TracebackType
from typing import Any
from urllib.parse import unquote

from tess import adding, chunk, forks, parcel, reading, receiving, results, witness
from tess.protocol import steps
from tess.witness import Evidence


def main() -> None:
    sys.excepthook = functools.partial(_report, None)
    verb, paths = sys.argv[1], [Path(path).absolute() for path in sys.argv[2:]]
    if verb == "map":
        _Mapper().serve()
    elif verb == "repeat":
        from tess.checking import repeat

        got = _load(is_in_place=True)
        run = repeat(got.value, got.classes, pickle.loads(paths[0].read_bytes()), witness.Watcher(got.own))
        paths[0].write_bytes(pickle.dumps(run))
    elif verb == "try":
        got = _load(is_in_place=True)
        from tess.trying import obey

        obey(paths[0], got)
        os._exit(0)  # whatever threads the function has left
    elif len(paths) == 2:
        paths[0].write_bytes(paths[1].read_bytes())
    else:
        _reduce(paths[0], paths[1:])


def _load(is_in_place: bool = False) -> receiving.Received:
    if not is_in_place:
        sys.path[:1] = os.path.abspath(sys.path[0]), os.getcwd()  # the second for modules that were sent
    got = receiving.loads(parcel.read("functions"), is_in_place)
    sys.modules["__main__"].__spec__ = ModuleSpec(__name__, None)  # what a spawned process imports for the script
    sys.excepthook = functools.partial(_report, got)
    if got.value.setup:
        got.value.setup()
    return got


def _report(got: receiving.Received | None, _kind: object, error: BaseException, trace: TracebackType | None) -> None:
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


def _write(output: Path, got: receiving.Received, values: Iterable[Any], evidence: Evidence) -> None:
    rest = iter(values)
    reduce = got.value.reduce or functools.partial(adding.add, added=evidence.added)
    joined = [functools.reduce(reduce, rest, first) for first in rest]
    evidence.add(Evidence(got.ledger.lacks(), got.ledger.imported, gaps={got.ledger.gap}))
    if evidence.witnesses:
        evidence.possible_lacks |= got.ledger.possible_lacks()
    if got.value.is_delivered and evidence.flaw():
        raise ValueError(evidence.flaw())
    if got.value.is_delivered and evidence.doubt():
        print(f"warning: this result is unchecked: {evidence.doubt()}", file=sys.stderr)
    output.write_bytes(results.dumps(joined, evidence))


def _reduce(output: Path, parts: list[Path]) -> None:
    got, evidence = _load(), Evidence()

    def values() -> Iterator[Any]:
        for part in parts:
            yield from (reader := results.Reader(part.read_bytes(), got.classes)).load()
            evidence.add(reader.evidence())

    _write(output, got, values(), evidence)


class _Mapper:
    def __init__(self) -> None:
        self._folder = Path.cwd()  # which the process leaves for the caller's
        self._template = sys.argv[:]  # which the function's own arguments may replace
        self._got = _load()
        from tess.trying import Trials  # only now, since numpy starts threads

        self._work: parcel.Work = self._got.value
        self._reader = reading.Events(self._work.reading)
        self._step, self._trees = chunk.Chunk(), dict[str, str]()
        self._watcher = witness.Watcher(self._got.own) if self._work.check else None
        self._trials = Trials(self._got) if self._work.check else None
        self._longest, self._has_tried_shapes = 0, False
        self._filled, self._witnessed = dict[str, Any](), set[str]()  # by the latest answer, and by all witnesses
        self._rare_left = witness.MOST_RARE

    def serve(self) -> None:
        theirs, sys.argv[:] = sys.argv[:], self._template
        for _, output, url, first, last, *more in steps():
            sys.argv[:] = theirs
            self._step, self._trees = chunk.of_step(url, more)
            name, evidence = unquote(url.rpartition("/")[2]), Evidence()
            try:
                _write(self._folder / output, self._got, self._answers(url, int(first), int(last), evidence), evidence)
            except Exception:
                print(f"In entries {first} to {last} of {name}:", file=sys.stderr)
                raise

    def _answers(self, url: str, first: int, last: int, evidence: Evidence) -> Iterator[Any]:
        friends = {name: (self._step.inputs[name], tree) for name, tree in self._trees.items()}
        if last == 0 and getattr(self._work.fn, parcel.TAKES_EMPTY_FILES, None) is True:
            yield self._call((), 0)
        for events in self._reader.chunks(url, friends, first, last):
            evidence.columns |= self._reader.found()
            evidence.optional.update(self._work.reading.optional)
            evidence.ranges += 1
            read = self._reader.as_read(events, first)
            start, first, began = first, first + len(events), time.monotonic()
            answer = self._watch(events, url, start, evidence) if self._watcher else self._call(events, start)
            seconds = time.monotonic() - began
            if first < last:  # the function may use the object again
                answer = results.Reader(results.dumps(answer), self._got.classes).load()
            if not self._work.reduce:
                self._check_shapes(answer, read, start, seconds)
            if self._trials:
                self._trials.after(self._filled, read, self._chunk(events, start), seconds, evidence)
            del read
            yield answer

    def _chunk(self, events: Any, first: int) -> chunk.Chunk:
        return copy.deepcopy(replace(self._step, first=first, last=first + len(events)))  # the function may change it

    def _call(self, events: Any, first: int) -> Any:
        return self._work.call(events, self._chunk(events, first))

    def _watch(self, events: Any, url: str, first: int, evidence: Evidence) -> Any:
        assert self._watcher and self._trials
        count, size, began, randomness = len(events), events.nbytes, time.monotonic(), witness.randomness()
        is_longer = count >= 2 * self._longest and size <= (witness.SMALL if self._longest else witness.LARGE)
        given = pickle.dumps(events) if is_longer else None  # before the function can change them
        part = self._chunk(events, first)
        told = asdict(part)
        answer, reached, probes = self._watcher.call(lambda: self._work.call(events, part))
        evidence.reached |= self._watcher.reached
        self._filled = self._trials.filled(answer)
        is_due = given or (reached and size <= witness.LARGE)
        if is_due or (self._rare_left and self._filled.keys() - self._witnessed and size <= 8 * witness.SMALL):
            self._rare_left -= not is_due
            self._witnessed.update(self._filled)
            about = results.dumps(answer), reached, probes, time.monotonic() - began, randomness, witness.machine()
            where = f"entries {first} to {first + count} of {unquote(url.rpartition('/')[2])}"
            given = zlib.compress(given or pickle.dumps(self._reader.read(first, first + count)), 1)
            evidence.add(
                Evidence(witnesses=[witness.Witness(where, count, given, *about, told, frozenset(self._filled))])
            )
            self._longest = max(self._longest, count)
        return answer

    def _check_shapes(self, answer: Any, read: Callable[[], Any], first: int, seconds: float) -> None:
        """Refuse an array whose shape follows the range's. Equal ranges would hide that, so a fork tries another."""
        if (shapes := dict(adding.shapes(answer))) and not self._has_tried_shapes:
            self._has_tried_shapes, events = True, read()
            fewer = events[: min(len(events) // 2, 101)] if len(events) > 1 else events[[0, 0]]
            other: Any = {way: None for way, shape in shapes.items() if type(shape) is tuple and len(events) in shape}
            with suppress(forks.Failed):
                other = forks.run(lambda: dict(adding.shapes(self._call(fewer, first))), 2 + 2 * seconds)
            for where in (where for where in shapes if other.get(where, shapes[where]) != shapes[where]):
                adding.refuse_per_event(where)


if __name__ == "__mp_main__":  # a process that multiprocessing has spawned for the function
    _load(is_in_place=True)
    globals().update({name: item for name, item in vars(sys.modules["__main__"]).items() if name[:2] != "__"})
