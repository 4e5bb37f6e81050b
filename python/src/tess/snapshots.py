"""Copies of the files that an Executor sends, since it uploads them only some time after a call is submitted."""

import filecmp
import os
import shutil
import stat
import tempfile
import time
import weakref
from collections.abc import Iterator, Sequence
from typing import NamedTuple

_TICK_NS = 3 * 10**9  # two writes within so long may leave a file with one date


class _Entry(NamedTuple):
    source: str
    mode: int
    target: str = ""  # of a link that is sent as one
    stamp: tuple[int, ...] = ()  # of a file; the time of its last change comes first


def _walk(path: str, name: str, root: str) -> Iterator[tuple[str, _Entry]]:
    """As --send does, keep the links that stay within a folder, and follow the rest."""
    if "/" in name and os.path.islink(path) and ((real := os.path.realpath(path)) + "/").startswith(root + "/"):
        inner = os.path.dirname(os.path.join(root, name.partition("/")[2]))
        yield name, _Entry(path, stat.S_IFLNK, os.path.relpath(real, inner))
    elif stat.S_ISDIR((info := os.stat(path)).st_mode):
        yield name, _Entry(path, info.st_mode)
        for child in os.listdir(path):
            yield from _walk(f"{path}/{child}", f"{name}/{child}", root)
    else:
        yield name, _Entry(path, info.st_mode, "", (info.st_ctime_ns, info.st_mtime_ns, info.st_size, info.st_ino))


def _entries(paths: Sequence[str]) -> dict[str, _Entry]:
    """By where its copy lies. Each path has a folder of its own, so that the command judges two of one name."""
    walks = (_walk(path, os.path.basename(path), os.path.realpath(path)) for path in paths)
    return {f"{i}/{name}": entry for i, walk in enumerate(walks) for name, entry in walk}


class Snapshot:
    """Some files and folders as they were. `paths` has their copies, for as long as this is kept."""

    def __init__(self, paths: Sequence[str], earlier: "Snapshot | None" = None) -> None:
        self._sources, self._checked_ns, self._folder = paths, time.time_ns(), tempfile.mkdtemp(prefix="tess-send-")
        weakref.finalize(self, shutil.rmtree, self._folder, ignore_errors=True)
        self._entries = _entries(paths)
        self.paths = [f"{self._folder}/{i}/{os.path.basename(path)}" for i, path in enumerate(paths)]
        for name, entry in self._entries.items():
            os.makedirs(os.path.dirname(copy := f"{self._folder}/{name}"), exist_ok=True)
            if entry.target:
                os.symlink(entry.target, copy)
            elif not entry.stamp:
                os.mkdir(copy)
            elif earlier and earlier._has(name, entry):
                os.link(f"{earlier._folder}/{name}", copy)
            else:
                shutil.copy2(entry.source, copy)

    def _has(self, name: str, entry: _Entry) -> bool:
        if self._entries.get(name) != entry:
            return False
        if not entry.stamp or entry.stamp[0] < self._checked_ns - _TICK_NS:
            return True
        filecmp.clear_cache()
        return filecmp.cmp(entry.source, f"{self._folder}/{name}", shallow=False)

    def renewed(self) -> "Snapshot":
        """Return this one if the files are still as it has them, or else a new one."""
        began, entries = time.time_ns(), _entries(self._sources)
        if len(entries) != len(self._entries) or not all(self._has(*pair) for pair in entries.items()):
            return Snapshot(self._sources, self)
        self._checked_ns = began
        return self
