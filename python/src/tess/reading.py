"""Reads the ranges of events that the function of tess.map is given, with those of their friends."""

import functools
import glob
import itertools
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import Any, NamedTuple

from tess import parcel
from tess.shelf import Shelf

_FIRST_CHUNK = "1 MB"
_CANNOT_PACK = TypeError  # from awkward 2.6, at some missing values. Such events are read from their file each time.
_BY_FIELD = "ROOT::RNTuple", "Parquet"  # as opposed to a TTree, which has branches


def _is_flat(branch: Any) -> bool:
    """Return whether a branch has one number for each event."""
    kind = branch.interpretation
    return type(kind).__name__ == "AsDtype" and kind.to_dtype.kind in "biuf" and not branch.branches


def _counters(tree: Any) -> dict[str, str]:
    leaves = ((branch.name, branch.count_leaf) for branch in (() if tree.classname in _BY_FIELD else tree.branches))
    return {name: counter.member("fName") for name, counter in leaves if counter is not None}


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

        shelf = Shelf.open()
        self._own = Reader(share(""), shelf)
        self._friends = {name: Reader(share(name), shelf) for name in reading.friends}
        self._present: dict[str, Reader] = {}
        self._tree = reading.tree

    def chunks(self, url: str, friends: Mapping[str, tuple[str, str]], first: int, last: int) -> Iterator[Any]:
        """Yield exactly the entries from first up to last, or fail. `friends` has the URL and the tree of each."""
        self._present = {name: self._friends[name] for name in friends if first < last}
        for name, reader in self._present.items():
            reader.turn_to(*friends[name])
        for events in self._own.chunks(url, first, last):
            yield self._joined(events, first)
            first += len(events)

    def none(self, url: str, friends: Mapping[str, tuple[str, str]]) -> Any:
        """Return the columns of a file that has no entries."""
        self._present = {name: self._friends[name] for name in friends}
        for name, reader in self._present.items():
            reader.turn_to(*friends[name])
        self._own.turn_to(url, self._tree)
        return self.read(0, 0)

    def read(self, first: int, last: int) -> Any:
        return self._joined(self._own.read(first, last), first)

    def counters(self) -> dict[str, str]:
        """Return the counter that the present file declares for each of its lists."""
        return self._own.counters()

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


class _Facts(NamedTuple):
    """What is to be read of one file."""

    chosen: dict[str, list[str]]  # the arguments that select the columns
    present: list[str]  # of the optional ones
    chunk: int  # entries at once
    first_chunk: int
    counters: dict[str, str]


class Reader:
    """Reads ranges of events, and keeps a file open from one step to the next."""

    def __init__(self, reading: parcel.Reading, shelf: Shelf | None = None) -> None:
        import uproot  # here, since a job that only reduces can do without

        from tess.source import StreamSource

        self._source = StreamSource
        self._open = functools.partial(uproot.open, handler=StreamSource, array_cache=None)
        self._reading, self._shelf = reading, shelf
        self._url, self._key = "", ""  # the latter on the shelf
        self.found: set[str] = set()  # the optional columns that some file has had
        self._opened: Any = None
        self._facts, self._starts_small = _Facts({}, [], 0, 0, {}), reading.starts_small

    @property
    def _tree(self) -> Any:
        if self._opened is None:
            import uproot

            from tess import parquet

            source = self._source(self._url, **uproot.open.defaults)
            if source.chunk(0, len(parquet.MAGIC)).raw_data.tobytes() == parquet.MAGIC:
                self._opened = parquet.Table(source)
            else:
                with source:
                    self._opened = self._open({self._url: self._reading.tree})
        return self._opened

    def chunks(self, url: str, first: int, last: int) -> Iterator[Any]:
        """Yield exactly the entries from first up to last, or fail."""
        if first == last:
            return
        self.turn_to(url, self._reading.tree)
        cut = min(first + min(self._facts.first_chunk, self._facts.chunk), last) if self._starts_small else first
        self._starts_small, given = self._starts_small and cut == last, 0
        for events in itertools.chain(self._read(first, cut), self._read(cut, last)):
            given += len(events)
            yield events
        if given != last - first:
            raise ValueError(f"uproot read {given} entries of {self._reading.tree}, where the range has {last - first}")

    def counters(self) -> dict[str, str]:
        return self._facts.counters

    def read(self, first: int, last: int) -> Any:
        if self._facts.chosen.get("filter_name") == []:
            import awkward

            return awkward.Array(awkward.contents.RecordArray([], [], last - first))
        if (kept := self._kept(first, last)) is not None:
            return kept
        return self._keep(first, self._tree.arrays(entry_start=first, entry_stop=last, **self._facts.chosen))

    def _read(self, first: int, last: int) -> Iterator[Any]:
        size, chosen = self._facts.chunk, self._facts.chosen
        while first < last and (kept := self._kept(first, min(first + size, last))) is not None:
            first += size
            yield kept
        if first < last and self._tree.classname not in _BY_FIELD and chosen.get("filter_name") != []:
            for events in self._tree.iterate(entry_start=first, entry_stop=last, step_size=size, **chosen):
                first += len(self._keep(first, events))
                yield events
            return
        for start in range(first, last, size):  # an RNTuple's own iterate, in uproot 5.7, reads past entry_stop
            yield self.read(start, min(start + size, last))

    def _keep(self, first: int, events: Any) -> Any:
        if self._shelf and len(events) and not events.behavior:
            with suppress(_CANNOT_PACK):
                self._shelf.put(self._key, first, first + len(events), events)
        return events

    def _kept(self, first: int, last: int) -> Any:
        if not (found := self._shelf and self._shelf.get(self._key, first, last)):
            return None
        import awkward

        try:
            parts = [one if b - a == len(one) else awkward.to_packed(one[a:b]) for one, a, b in found]
        except _CANNOT_PACK:
            return None
        if len(parts) == 1:
            return parts[0]
        joined = awkward.concatenate(parts)
        return joined if joined.layout.form == parts[0].layout.form else None

    def turn_to(self, url: str, name: str) -> None:
        if url == self._url:
            return
        if self._opened is not None:
            self._opened.file.close()
        self._url, self._opened, self._reading = url, None, self._reading._replace(tree=name)
        if not self._shelf:
            self._facts = self._look()
        else:
            with self._source(url) as source:
                reading = self._reading
                self._key = repr((source.tag, name, reading.columns, reading.optional, reading.used, reading.cuts))
            if not (found := self._shelf.get(key := (self._key, self._reading.chunk_size), 0, 1)):
                self._shelf.put(key, 0, 1, (found := [(self._look(), 0, 1)])[0][0])
            self._facts = found[0][0]
        self.found.update(self._facts.present)

    def _look(self) -> _Facts:
        reading, tree, chosen = self._reading, self._tree, {}
        present = [c for c in reading.optional if c in tree or tree.keys(filter_name=c)]
        if reading.columns is not None:
            chosen = {"filter_name": [self._filter(column) for column in (*reading.columns, *present)]}
        elif reading.used is not None and (names := self._used(reading.used)) is not None:
            chosen = {"filter_name": names}

        def entries(size: int | str) -> int:
            measured = chosen if chosen.get("filter_name") else {}
            return size if isinstance(size, int) else max(int(tree.num_entries_for(size, **measured)), 1)

        first_chunk = entries(_FIRST_CHUNK) if self._starts_small or self._shelf else 0
        return _Facts(chosen, present, entries(reading.chunk_size), first_chunk, _counters(tree))

    def _used(self, used: tuple[str, ...]) -> list[str] | None:
        """Return what selects the columns that the function's source names, or None if it must have them all."""
        tree = self._tree
        if tree.classname == "ROOT::RNTuple":
            return None
        if is_parquet := tree.classname == "Parquet":
            names, is_flat = [name for name in used if name in tree], tree.is_flat
        else:
            branches = [branch for branch in tree.itervalues() if branch.name in used]
            if not all(branch.top_level and not branch.branches for branch in branches):
                return None  # a field may be made of several
            names, is_flat = [branch.name for branch in branches], lambda name: _is_flat(tree[name])
        if self._reading.cuts and not any(map(is_flat, names)):
            others = tree.keys() if is_parquet else (branch.name for branch in tree.branches)
            if (flat := next(filter(is_flat, others), None)) is None:
                return None
            names.append(flat)
        return names if is_parquet else list(map(glob.escape, names))

    def _filter(self, column: str) -> str:
        """Return what selects a column, or fail if that would give the function no field."""
        tree = self._tree
        if tree.classname in _BY_FIELD:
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
