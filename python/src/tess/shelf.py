"""Keeps the events that a pool's slot has decoded, since most of an edit's time would go on decoding them again.

The shelf is a file with no name, which the slot's starter holds open for its forks. One fork at a time adds to it, and
only what it has read before any function got that. Each reader gets a copy, which is checked against a checksum.
"""

import os
import pickle
import struct
import sys
import tempfile
from collections import defaultdict
from typing import IO, Any, NamedTuple

_HEAD = struct.Struct("QQ")  # the length and the checksum of a record's label


def _sum(buffers: list[Any]) -> int:
    import xxhash  # which uproot needs too, and is ten times as fast as zlib's checksum

    state = xxhash.xxh3_64()
    for buffer in buffers:
        state.update(buffer)
    return state.intdigest()


class _Label(NamedTuple):
    key: object
    first: int
    last: int
    value: bytes  # a pickle, whose buffers follow the label
    sizes: list[int]
    checksum: int


class Shelf:
    """Holds ranges of events, or any other value, by key. A full one is emptied by a fork that finds nothing in it."""

    file: IO[bytes] | None = None
    room = 0  # bytes

    @classmethod
    def provide(cls, room: int) -> None:
        """Is called in a starter, before each fork."""
        cls.file, cls.room = cls.file or tempfile.TemporaryFile(buffering=0), room  # noqa: SIM115
        if os.fstat(cls.file.fileno()).st_size > room:
            cls.file.truncate(0)

    @classmethod
    def open(cls) -> "Shelf | None":
        """Return the slot's, unless it has none, or the user's code decides how columns are decoded."""
        custom = getattr(sys.modules.get("uproot.interpretation.identify"), "_registered_interpretations", None)
        models = getattr(sys.modules.get("uproot"), "classes", {}).values()
        custom = custom or any(model.__module__.partition(".")[0] != "uproot" for model in models)
        return cls(cls.file.fileno()) if cls.file and cls.room and not custom else None

    def __init__(self, descriptor: int) -> None:
        self._fd, self._end, self._has_served = descriptor, 0, False
        self._places: dict[object, list[tuple[_Label, int]]] = defaultdict(list)
        while head := os.pread(self._fd, _HEAD.size, self._end):
            size, checksum = _HEAD.unpack(head.ljust(_HEAD.size))
            if size > self.room or _sum([data := os.pread(self._fd, size, self._end + _HEAD.size)]) != checksum:
                self._empty()
                break
            self._note(_Label(*pickle.loads(data)), size)

    def _note(self, label: _Label, size: int) -> None:
        self._places[label.key].append((label, start := self._end + _HEAD.size + size))
        self._end = start + sum(label.sizes)

    def _empty(self) -> None:
        os.ftruncate(self._fd, 0)
        self._end = 0
        self._places.clear()

    def put(self, key: object, first: int, last: int, value: object) -> None:
        """Keep a value that stands for the entries from first up to last, if there is room."""
        views: list[pickle.PickleBuffer] = []
        data = pickle.dumps(value, 5, buffer_callback=views.append)
        buffers = [view.raw() for view in views]
        label = _Label(key, first, last, data, [len(buffer) for buffer in buffers], _sum(buffers))
        head = pickle.dumps(tuple(label))
        size = _HEAD.size + len(head) + sum(label.sizes)
        if self._end + size > self.room and not self._has_served:
            self._empty()
        self._has_served |= self._end == 0  # so that it is emptied only once
        if self._end + size <= self.room:
            at = self._end
            for part in (memoryview(_HEAD.pack(len(head), _sum([head])) + head), *buffers):
                at += os.pwrite(self._fd, part, at)
            self._note(label, len(head))

    def get(self, key: object, first: int, last: int) -> list[tuple[Any, int, int]] | None:
        """Return values that cover those entries, each with the range of its own that is wanted; or None."""
        chosen = []
        while first < last:
            places = (place for place in self._places[key] if place[0].first <= first < place[0].last)
            if not (place := min(places, key=lambda place: abs(place[0].last - last), default=None)):
                return None
            chosen.append((*place, first, first := min(place[0].last, last)))
        found = []
        for label, at, start, stop in chosen:
            buffers = [sys.modules["numpy"].empty(size, "u1") for size in label.sizes]
            for buffer in buffers:
                at += os.preadv(self._fd, [buffer], at)
            if _sum(buffers) != label.checksum:
                self._empty()
                return None
            found.append((pickle.loads(label.value, buffers=buffers), start - label.first, stop - label.first))
        self._has_served |= last > 1  # the facts of a file take no room
        return found
