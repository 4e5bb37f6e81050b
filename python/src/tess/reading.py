"""Reads the ranges of events that the function of tess.map is given, with those of their friends."""

import copy
import functools
import glob
import itertools
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from tess import parcel

_FIRST_CHUNK = "1 MB"


def _sample(events: Any) -> list[bytes]:
    """Return some numbers from all over each column."""
    import awkward

    return [part[:: len(part) // 256 + 1].tobytes() for part in awkward.to_buffers(events)[2].values()]


class Events:
    """A file's events, with a field for each friend. The column x of the friend f is asked for as f.x."""

    def __init__(self, reading: parcel.Reading) -> None:
        def share(friend: str) -> parcel.Reading:
            def of(names: list[str]) -> list[str]:
                if friend:
                    return [name[len(friend) + 1 :] for name in names if name.startswith(friend + ".")]
                return [name for name in names if name.partition(".")[0] not in reading.friends]

            columns, optional = of(reading.columns or []), of([*reading.optional])
            is_all = not (columns or optional) if friend else reading.columns is None
            return reading._replace(columns=None if is_all else columns, optional=tuple(optional))

        self._own = Reader(share(""))
        self._friends = {name: Reader(share(name)) for name in reading.friends}
        self._present: dict[str, Reader] = {}

    def chunks(self, url: str, friends: Mapping[str, tuple[str, str]], first: int, last: int) -> Iterator[Any]:
        """Yield exactly the entries from first up to last, or fail. `friends` has the URL and the tree of each."""
        self._present = {name: self._friends[name] for name in friends if first < last}
        for name, reader in self._present.items():
            reader.turn_to(*friends[name])
        for events in self._own.chunks(url, first, last):
            yield self._joined(events, first)
            first += len(events)

    def read(self, first: int, last: int) -> Any:
        return self._joined(self._own.read(first, last), first)

    def as_read(self, events: Any, first: int) -> Callable[[], Any]:
        """Return what gives these events back, even if a function replaces a column or rescales it in place."""
        kept, before = copy.copy(events), _sample(events)
        return functools.cache(lambda: kept if _sample(kept) == before else self.read(first, first + len(kept)))

    def found(self) -> set[str]:
        """Return the optional columns that some file has had."""
        return self._own.found.union(*({f"{name}.{c}" for c in r.found} for name, r in self._friends.items()))

    def _joined(self, events: Any, first: int) -> Any:
        import awkward

        for name, reader in self._present.items():
            if name in events.fields:
                raise KeyError(f"the friend {name} has the name of a column: choose another")
            friend = reader.read(first, first + len(events))
            if len(friend) != len(events):  # or one entry would be repeated for all
                raise ValueError(f"uproot read {len(friend)} entries of {name}, where the range has {len(events)}")
            layout = awkward.contents.RecordArray(
                [*(events[field].layout for field in events.fields), friend.layout], [*events.fields, name], len(events)
            )
            events = awkward.Array(layout)
        return events


class Reader:
    """Reads ranges of events, and keeps a file open from one step to the next."""

    def __init__(self, reading: parcel.Reading) -> None:
        import uproot  # here, since a job that only reduces can do without

        from tess.source import StreamSource

        self._open = functools.partial(uproot.open, handler=StreamSource, array_cache=None)
        self._reading = reading
        self._chosen: dict[str, list[str]] = {}
        self._url = ""
        self.found: set[str] = set()  # the optional columns that some file has had
        self._tree: Any = None
        self._chunk, self._starts_small = 0, reading.starts_small

    def chunks(self, url: str, first: int, last: int) -> Iterator[Any]:
        """Yield exactly the entries from first up to last, or fail."""
        if first == last:
            return
        self.turn_to(url, self._reading.tree)
        cut = min(first + min(self._entries_for(_FIRST_CHUNK), self._chunk), last) if self._starts_small else first
        self._starts_small, given = self._starts_small and cut == last, 0
        for events in itertools.chain(self._read(first, cut), self._read(cut, last)):
            given += len(events)
            yield events
        if given != last - first:
            raise ValueError(f"uproot read {given} entries of {self._reading.tree}, where the range has {last - first}")

    def read(self, first: int, last: int) -> Any:
        if self._has_no_columns():
            import awkward

            return awkward.Array(awkward.contents.RecordArray([], [], last - first))
        return self._tree.arrays(entry_start=first, entry_stop=last, **self._chosen)

    def _read(self, first: int, last: int) -> Iterator[Any]:
        if self._tree.classname != "ROOT::RNTuple" and first < last and not self._has_no_columns():
            yield from self._tree.iterate(entry_start=first, entry_stop=last, step_size=self._chunk, **self._chosen)
            return
        for start in range(first, last, self._chunk):  # an RNTuple's own iterate, in uproot 5.7, reads past entry_stop
            yield self.read(start, min(start + self._chunk, last))

    def _entries_for(self, size: int | str) -> int:
        chosen = {} if self._has_no_columns() else self._chosen
        return size if isinstance(size, int) else max(int(self._tree.num_entries_for(size, **chosen)), 1)

    def _has_no_columns(self) -> bool:
        return self._chosen.get("filter_name") == []

    def turn_to(self, url: str, name: str) -> None:
        if url == self._url:
            return
        self._reading = reading = self._reading._replace(tree=name)
        if self._tree is not None:
            self._tree.file.close()
        self._url, self._tree = url, self._open({url: name})
        present = [c for c in reading.optional if c in self._tree or self._tree.keys(filter_name=c)]
        self.found.update(present)
        if reading.columns is not None:
            self._chosen = {"filter_name": [self._filter(column) for column in (*reading.columns, *present)]}
        self._chunk = self._entries_for(reading.chunk_size)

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
                raise KeyError(f"{self._reading.tree}'s column {column} is split: name its members, such as {members}")
        raise KeyError(f"{self._reading.tree} has no column {column}")
