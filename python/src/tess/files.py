"""Shows a job the caller's folders where Python code uses a path, so that no text has to be changed.

A name is there if the caller had it, and a file's content comes from the copy that was sent. Looking at a file that was
not sent fails the job, also if the user's code catches the error.
"""

import builtins
import functools
import hashlib
import io
import os
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn, Self

MOST_NAMES = 5000
_MACHINES = ("/bin/", "/cvmfs/", "/dev/", "/etc/", "/lib/", "/lib64/", "/proc/", "/run/", "/sys/", "/usr/")
_SHARED = ("/", "/tmp", "/var/tmp")

Names = dict[str, dict[str, bool] | None]
"""By folder, its names and whether each is a folder, or None if they were not recorded."""

_missed: list[str] = []
_stat, _listdir = os.stat, os.listdir


def is_users(folder: str) -> bool:
    return folder not in _SHARED and not (folder + "/").startswith((*_MACHINES, sys.prefix + "/"))


def folder_of(text: str) -> str:
    """Return the deepest folder that a path or a pattern names."""
    path = Path(os.path.normpath(text))
    return next(str(folder) for folder in (path, *path.parents) if os.path.isdir(folder))


def record(folders: Iterable[str]) -> Names:
    """List folders and those inside them, the nearest first, up to a limit."""
    names: Names = dict.fromkeys(waiting := sorted(folders))
    room = MOST_NAMES
    for folder in waiting:  # it grows
        with suppress(OSError), os.scandir(folder) as entries:
            found = {e.name: e.is_dir() for _, e in zip(range(room + 1), entries, strict=False)}
            if (room := room - len(found)) < 0:
                break
            found.pop("__pycache__", None)
            names[folder] = dict(sorted(found.items()))
            inner = (f"{folder}/{name}" for name in sorted(found) if found[name] and not name.startswith("."))
            waiting += [path for path in inner if path not in names]
    return names


def digest_near(module_file: str | None, text: str) -> str | None:
    """Return the digest of a file that a module names, in the working folder or its own."""
    places = (text, os.path.join(os.path.dirname(module_file or ""), text.lstrip("/")))
    for place in filter(os.path.isfile, places):
        with suppress(OSError), open(place, "rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()
    return None


def check() -> None:
    """Fail if any code has looked for a file that was not sent."""
    if _missed:
        raise RuntimeError(_missed[0])


def _miss(path: str) -> NoReturn:
    _missed.append(
        f"the job cannot see {path}, which is in a folder of the caller's: "
        "put it in send=, and open it by its relative name"
    )
    raise RuntimeError(_missed[-1])


def _exists(path: str) -> bool:
    with suppress(OSError, ValueError):
        return bool(_stat(path))
    return False


@dataclass
class _Entry:
    """As os.DirEntry."""

    name: str
    path: str
    _is_folder: bool

    def is_dir(self, *, follow_symlinks: bool = True) -> bool:
        return self._is_folder

    def is_file(self, *, follow_symlinks: bool = True) -> bool:
        return not self._is_folder

    def is_symlink(self) -> bool:
        return False

    is_junction = is_symlink

    def stat(self, *, follow_symlinks: bool = True) -> os.stat_result:
        return os.stat(self.path)

    def __fspath__(self) -> str:
        return self.path


class _Entries(Iterator[_Entry]):
    def __init__(self, entries: Iterable[_Entry]) -> None:
        self._entries = iter(entries)

    def __next__(self) -> _Entry:
        return next(self._entries)

    def __enter__(self) -> Self:
        return self

    def close(self, *_error: object) -> None:
        self._entries = iter(())

    __exit__ = close


class View:
    """Takes the place of Python's functions that read files and folders. It changes nothing until `show`."""

    def __init__(self) -> None:
        self._names: Names = {}
        self._roots: tuple[str, ...] = ()
        self._copies: dict[str, str] = {}
        self._any_folder = os.getcwd()
        builtins.open = io.open = self._wrap(io.open, "file", self._to_open)
        os.open = self._wrap(os.open, "path", self._to_open)
        os.chdir = self._wrap(os.chdir, "path", self._to_open)
        for name in ("stat", "lstat", "access"):
            setattr(os, name, self._wrap(getattr(os, name), "path", self._to_stat))
        os.listdir = self._lister(os.listdir, lambda entries: [entry.name for entry in entries])
        os.scandir = self._lister(os.scandir, _Entries)
        sys.addaudithook(self._audit)

    def show(self, names: Names, copies: dict[str, str]) -> None:
        """`copies` has the job's files and folders, by the caller's."""
        self._names, self._copies = names, copies
        self._roots = tuple(f + "/" for f in names if os.path.dirname(f) not in names)

    def only_shows(self, text: str) -> bool:
        """Tell a path or a pattern that leads to a sent copy, and so leads compiled code nowhere."""
        if not (path := self._theirs(text)) or _exists(path):
            return False
        return bool(self._copy(path)) or ("*" in path and not _exists(path.partition("*")[0].rpartition("/")[0]))

    def _theirs(self, path: Any) -> str | None:
        """Return a path in its plain form, if it is in a folder of the caller's."""
        if not isinstance(path, str | bytes | os.PathLike):
            return None
        plain = os.path.normpath(os.fsdecode(path))
        return plain if (plain + "/").startswith(self._roots) else None

    def _copy(self, path: str) -> str | None:
        for folder in (path, *map(str, Path(path).parents)):
            if folder in self._copies and _exists(copy := self._copies[folder] + path.removeprefix(folder)):
                return copy
        return None

    def _had(self, path: str) -> bool:
        """Tell whether the caller may have had a path that the job has not."""
        folder, name = os.path.split(path)
        if path in self._names or not self._theirs(folder):
            return path in self._names
        if (names := self._names.get(folder)) is not None:
            return name in names
        return not _exists(folder) and self._had(folder)

    def _is_folder(self, path: str) -> bool:
        return path in self._names or (self._names.get(os.path.dirname(path)) or {}).get(os.path.basename(path), False)

    def _is_lost(self, path: str) -> bool:
        # Warnings and tracebacks look for the sources of the functions, and do without.
        return not path.endswith((".py", ".pyc")) and not _exists(path) and self._had(path)

    def _to_open(self, path: str, *arguments: Any, **options: Any) -> str | None:
        if _writes(arguments[0] if arguments else options.get("mode", options.get("flags", "r"))):
            return None
        return self._copy(path) or (_miss(path) if self._is_lost(path) else None)

    def _to_stat(self, path: str, *_arguments: object, **_options: object) -> str | None:
        return self._copy(path) or (self._any_folder if self._is_folder(path) else self._to_open(path))

    def _wrap(self, function: Any, keyword: str, find: Callable[..., str | None]) -> Any:
        def call(*arguments: Any, **options: Any) -> Any:
            if not arguments and keyword in options:
                arguments = (options.pop(keyword),)
            if arguments and (path := self._theirs(arguments[0])) and not _exists(path):
                arguments = (find(path, *arguments[1:], **options) or arguments[0], *arguments[1:])
            return function(*arguments, **options)

        return _Function(call, function)

    def _lister(self, function: Any, make: Callable[[list[_Entry]], object]) -> Any:
        def call(path: Any = None) -> Any:
            if folder := self._theirs(path):
                if (names := self._names.get(folder)) is None:
                    if not _exists(folder) and self._had(folder):
                        _miss(folder)
                elif not _exists(folder) or names.keys() - _listdir(folder):
                    own = _listdir(folder) if _exists(folder) else []
                    names = {name: os.path.isdir(f"{folder}/{name}") for name in own} | names
                    spell: Any = os.fsencode if isinstance(os.fspath(path), bytes) else str
                    return make([_Entry(spell(n), os.path.join(path, spell(n)), d) for n, d in names.items()])
            return function(path)

        return _Function(call, function)

    def _audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        """Notice what goes around the functions above: a name that was bound before them, or another program."""
        if event in ("open", "os.listdir", "os.scandir", "sqlite3.connect"):
            paths = [] if event == "open" and _writes(arguments[2]) else [arguments[0]]
        elif event in ("subprocess.Popen", "os.system"):
            words = arguments[1] if event == "subprocess.Popen" else arguments
            paths = [part.strip("'\"") for word in words for part in os.fsdecode(word).replace("=", " ").split()]
        else:
            return
        for path in filter(None, map(self._theirs, paths)):
            if self._is_lost(path):
                _miss(path)


class _Function:
    """Stands for a built-in function: a class that holds it does not bind it, and it is pickled by name."""

    def __init__(self, call: Callable[..., Any], original: Any) -> None:
        self._call = call
        functools.update_wrapper(self, original)
        self.__module__ = "builtins" if original.__module__ in ("io", "_io") else "os"
        for abilities in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks, os.supports_effective_ids):
            abilities.update([self] if original in abilities else [])

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        return self._call(*arguments, **options)

    def __reduce__(self) -> str:
        return str(vars(self)["__name__"])


def _writes(mode: object) -> bool:
    """Tell a mode of open, or flags of os.open, that would make a file."""
    return bool(mode & os.O_CREAT) if isinstance(mode, int) else not set("wxa").isdisjoint(str(mode))
