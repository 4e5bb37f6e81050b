"""Shows the hidden copy of a session the files as they were sent, since a script may go on to edit them."""

import filecmp
import os
import tempfile
from collections.abc import Iterable, Mapping
from contextlib import suppress
from pathlib import Path

from tess import parcel, places

_MOST_KEPT = 32 << 20  # bytes in all, of the smallest files


def _stamps(sent: Iterable[str]) -> dict[str, tuple[int, int]]:
    inner = (f"{folder}/{name}" for top in sent for folder, _, names in os.walk(top) for name in names)
    files = (path for path in (*sent, *inner) if os.path.isfile(path) and "__pycache__" not in path)
    return {path: ((info := os.stat(path)).st_size, info.st_mtime_ns) for path in files}


class SentFiles:
    def __init__(self, sent: Iterable[str], sources: Iterable[str]) -> None:
        """`sources` has the files of own modules, which the function may import only when it is called."""
        self._sources = set(sources)
        self._sent, self._kept, room = [*sent, *self._sources], dict[str, bytes](), _MOST_KEPT
        self._stamps = _stamps(self._sent)
        for path in sorted(self._stamps, key=self._stamps.__getitem__):
            if (room := room - self._stamps[path][0]) >= 0:
                self._kept[path] = Path(path).read_bytes()

    def changed(self, is_resent: bool = False) -> list[str]:
        """Return those that have come, gone or changed. A retry may have sent any again, but for the modules."""
        now, changed = _stamps(self._sent), set[str]()
        for path, data in self._kept.items():  # two writes may leave a file with one date
            with suppress(OSError):
                changed.update([path] * (now.get(path) == self._stamps[path] and Path(path).read_bytes() != data))
        changed |= {path for path, _ in now.items() ^ self._stamps.items()}
        return sorted(changed & self._sources if is_resent else changed)

    def lost(self, changed: Iterable[str]) -> list[str]:
        return [path for path in changed if path in self._stamps and path not in self._kept]

    def put_back(self, changed: Iterable[str]) -> None:
        """It is for a process behind forks.shield, whose writes reach no real file."""
        for path in changed:
            with suppress(OSError):  # a difference is then refused
                if path not in self._stamps:
                    os.remove(path)
                elif path in self._kept:
                    (copy := Path(tempfile.mkdtemp(), "copy")).write_bytes(self._kept[path])
                    _make_room(path)
                    copy.chmod(os.stat(path).st_mode)
                    places.mount(str(copy), path)


def _make_room(path: str) -> None:
    if not os.path.exists(path):
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        Path(path).touch()


def lay_over(folder: Path, sent: Mapping[str, str]) -> None:
    """Show the files that a retry's jobs had, wherever those saw them. It too is for a process behind forks.shield."""
    for file in (Path(inner, name) for inner, _, names in os.walk(folder) for name in names):
        top, *rest = file.relative_to(folder).parts
        for path in (os.path.join(at, *rest) for at in (top, *(path for path, name in sent.items() if name == top))):
            with suppress(OSError):  # a difference is then refused
                is_same = os.path.exists(path) and filecmp.cmp(file, path, shallow=False)
                if not (is_same or file.is_symlink() or top == parcel.NAME):
                    _make_room(path)
                    places.mount(str(file), path)
