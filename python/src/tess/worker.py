"""What the jobs of tess.map run. A step's output is a pickled list: its one result, or none if it had no entries."""

import functools
import glob
import linecache
import os
import pickle
import sys
import traceback
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from types import TracebackType
from typing import Any
from urllib.parse import unquote

from tess import parcel, receiving, results, view
from tess.absent import Label
from tess.lacking import Lack
from tess.protocol import steps


def main() -> None:
    sys.path.insert(1, os.getcwd())  # for modules that were sent
    sys.excepthook = _report
    if sys.argv[1] == "map":
        _map()
    else:
        _reduce(Path(sys.argv[2]).absolute(), [Path(part).absolute() for part in sys.argv[3:]])


def _report(_kind: object, error: BaseException, trace: TracebackType | None) -> None:
    for name, lines in pickle.loads(parcel.read("sources")).items():
        linecache.cache[name] = (0, None, lines, name)
    theirs = trace  # starts after the last call from here
    while trace and trace.tb_next:
        if trace.tb_frame.f_globals is globals():
            theirs = trace.tb_next
        trace = trace.tb_next
    for path in sorted({path for path, inode, _ in view.notes.lacks() if not inode})[:10]:
        error.add_note(
            f"The job looked for {path}, and cannot see it. If you have it, send it, and use its relative name."
        )
    for reason in sorted(Label.reasons)[:10] if isinstance(error, TypeError) else []:  # ROOT does not say what it got
        error.add_note(reason)
    traceback.print_exception(type(error), error, theirs)
    # The pilot gives the last line as the reason for the failure.
    if getattr(error, "__notes__", None) or "\n" in str(error):
        print(f"{type(error).__name__}: {str(error).strip().partition(chr(10))[0]}", file=sys.stderr)


def _map() -> None:
    folder = Path.cwd()  # which the user's code may leave
    (fn, reduce, reading), _ = receiving.loads(parcel.read("functions"))
    reader = _Reader(reading)
    for _, output, url, first, last in steps():
        try:
            _write(folder / output, reduce, (fn(events) for events in reader.chunks(url, int(first), int(last))))
        except Exception:
            print(f"In entries {first} to {last} of {unquote(url.rpartition('/')[2])}:", file=sys.stderr)
            raise


def _reduce(output: Path, parts: list[Path]) -> None:
    if len(parts) == 1:
        output.write_bytes(parts[0].read_bytes())
    else:
        (_, reduce, _), classes = receiving.loads(parcel.read("functions"))
        lacks: set[Lack] = set()

        def values() -> Iterator[Any]:
            for part in parts:
                yield from (reader := results.Reader(part.read_bytes(), classes)).load()
                lacks.update(reader.lacks())

        _write(output, reduce, values(), lacks)


def _write(output: Path, reduce: Callable[[Any, Any], Any], values: Iterable[Any], lacks: Iterable[Lack] = ()) -> None:
    rest = iter(values)
    joined = [functools.reduce(reduce, rest, first) for first in rest]
    output.write_bytes(results.dumps(joined, {*lacks, *view.notes.lacks()}))


class _Reader:
    """Reads ranges of events, and keeps a file open from one step to the next."""

    def __init__(self, reading: parcel.Reading) -> None:
        import uproot  # here, since a job that only reduces can do without

        from tess.source import StreamSource

        self._open = functools.partial(uproot.open, handler=StreamSource, array_cache=None)
        self._reading = reading
        self._chosen: dict[str, list[str]] = {}
        self._url = ""
        self._tree: Any = None
        self._chunk = 0

    def chunks(self, url: str, first: int, last: int) -> Iterator[Any]:
        """Yield exactly the entries from first up to last, or fail."""
        if first == last:
            return
        if url != self._url:
            self._turn_to(url)
        given = 0
        for events in self._read(first, last):
            given += len(events)
            yield events
        if given != last - first:
            raise ValueError(f"uproot read {given} entries of {self._reading.tree}, where the range has {last - first}")

    def _read(self, first: int, last: int) -> Iterator[Any]:
        if self._tree.classname != "ROOT::RNTuple":
            yield from self._tree.iterate(entry_start=first, entry_stop=last, step_size=self._chunk, **self._chosen)
            return
        # An RNTuple's own iterate, in uproot 5.7, reads past entry_stop.
        for start in range(first, last, self._chunk):
            yield self._tree.arrays(entry_start=start, entry_stop=min(start + self._chunk, last), **self._chosen)

    def _turn_to(self, url: str) -> None:
        name, columns, size = self._reading
        if self._tree is not None:
            self._tree.file.close()
        self._url, self._tree = url, self._open({url: name})
        self._chosen = {"filter_name": [self._filter(column) for column in columns]} if columns else {}
        self._chunk = size if isinstance(size, int) else max(self._tree.num_entries_for(size, **self._chosen), 1)

    def _filter(self, column: str) -> str:
        """Return what selects a column, or fail if that would give the function no field."""
        tree = self._tree
        if tree.classname == "ROOT::RNTuple":
            if column in tree or tree.keys(filter_name=column):
                return column
        else:
            chosen = glob.escape(column) if column in tree.keys(full_paths=False) else column  # as in w[3]
            if any(type(b.interpretation).__name__ != "AsGrouped" for b in tree.itervalues(filter_name=chosen)):
                return chosen
            if column in tree:
                members = ", ".join(tree[column].keys(full_paths=False)[:10])
                raise KeyError(
                    f"the column {column} of {self._reading.tree} is split: name its members, such as {members}"
                )
        raise KeyError(f"{self._reading.tree} has no column {column}")
