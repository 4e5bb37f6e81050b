"""Shows a job the sent files under the caller's paths where Python code uses one, so that no text has to be changed.

At any other path the job finds what its machine has, and notes what it lacks. So it does at all paths that it cannot
see if the functions use compiled code, which would find nothing where Python had told them of a file.
"""

import builtins
import functools
import glob
import io
import os
import re
import stat
import sys
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path, PurePath
from typing import Any, Self

from tess import files
from tess.lacking import Notes, is_globbing, quiet

notes = Notes()
_stat, _listdir, _scandir = os.stat, os.listdir, os.scandir


class _Entry:
    """An os.DirEntry under another path."""

    def __init__(self, folder: Any, entry: os.DirEntry[Any]) -> None:
        self.path, self._entry = os.path.join(folder, entry.name), entry

    def __getattr__(self, name: str) -> Any:
        return getattr(self._entry, name)

    def __fspath__(self) -> Any:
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
        self._copies: dict[str, str] | None = None
        self._beside: list[str] = []
        self._live: tuple[str, ...] = ()
        self._sent_names: set[str] = set()
        self._used: set[str] = set()  # what Python code has asked for by a sent file's relative name
        self._is_native = False
        self._start = os.getcwd() + "/"
        builtins.open = io.open = self._wrap(io.open, "file", opens=True)
        io.open_code = self._wrap(io.open_code, "path")
        os.open = self._wrap(os.open, "path", opens=True)
        for name in ("chdir", "readlink", "listxattr", "getxattr"):
            setattr(os, name, self._wrap(getattr(os, name), "path"))
        for name in ("stat", "lstat", "access"):
            setattr(os, name, self._wrap(getattr(os, name), "path", looks=True))
        os.listdir = self._lister(os.listdir, lambda entries: [entry.name for entry in entries])
        os.scandir = self._lister(os.scandir, _Entries)
        if globber := vars(glob).get("_StringGlobber"):  # with which Path.glob, since 3.13, keeps the originals
            for name in vars(globber).keys() & {"lstat", "scandir"}:
                if getattr(globber, name) is getattr(os, name).__wrapped__:
                    setattr(globber, name, getattr(os, name))
        sys.unraisablehook, threading.excepthook = quiet(sys.unraisablehook), quiet(threading.excepthook)
        sys.addaudithook(self._audit)

    def show(self, copies: dict[str, str], beside: list[str], is_native: bool) -> None:
        """`copies` has the job's files and folders, by the caller's. The job's folder stands for those in `beside`."""
        sent = (home for home, here in copies.items() if here.startswith(self._start) and here != home)
        self._live = tuple(home + "/" for home in sent if files.exists(home))
        self._copies, self._beside, self._is_native = copies, beside, is_native
        self._sent_names = set(copies.values())
        notes.at_home, notes.relatives.folder = self._at_home, self._start

    def find_spec(self, name: str, path: Sequence[str] | None, _target: object = None, /) -> ModuleSpec | None:
        """Look for a module that no other finder has in the copies of the caller's folders, or note the lack."""
        entries = filter(None, map(self._theirs, sys.path if path is None else []))
        folders = [folder for folder in entries if not files.exists(folder)]
        if not (spec := PathFinder.find_spec(name, list(filter(None, map(self._sent, folders))))):
            for folder in folders:
                notes.missed_module(os.path.join(folder, name))
        return spec

    def only_shows(self, text: str, near: Iterable[str]) -> bool:
        """Tell the path of what was sent or of its folder, or a pattern near those, if it leads nowhere."""
        if not text.startswith("/") or not (path := self._theirs(text)) or files.exists(path):
            return False
        is_near = path.startswith(tuple(os.path.dirname(file) + "/" for file in near if os.path.isabs(file)))
        is_pattern = "*" in path and is_near and not files.exists(path.partition("*")[0].rpartition("/")[0])
        file = Path(re.split("[?#]", path)[0])  # ROOT takes file.root/tree, and file.root?#tree
        is_inside = any(os.path.isfile(self._sent(str(outer)) or "") for outer in (file, *file.parents))
        return is_pattern or is_inside or self._holds(path) or bool(self._sent(path))

    def _theirs(self, path: Any) -> str | None:
        """Return a path in its plain form, if it may be one of the caller's."""
        if self._copies is None or not isinstance(path, str | bytes | os.PathLike):
            return None
        plain = os.path.normpath(os.fsdecode(path))
        return plain if plain.startswith("/") and (self._beside or not self._is_jobs(plain)) else None

    def _relative(self, path: Any) -> str | None:
        """Return the relative name of a path in the job's folder."""
        if self._copies is not None and isinstance(path, str | bytes | os.PathLike):
            with suppress(OSError):  # the working folder has been removed
                if (whole := os.path.abspath(os.fsdecode(path))).startswith(self._start):
                    return whole.removeprefix(self._start)
        return None

    def _wants(self, path: Any, is_pattern: bool = False) -> None:
        """Note a relative name. An absolute path in the job's folder may be one beside a module instead."""
        if not (name := self._relative(path)) or (self._beside and os.path.isabs(path)):
            return
        if is_pattern or not files.exists(self._start + name):
            notes.relatives.wanted(name if is_pattern else glob.escape(name))

    def _is_jobs(self, path: str) -> bool:
        return (path + "/").startswith(self._start) and not path.startswith(tuple(self._copies or {}))

    def _at_home(self, path: str, is_pattern: bool) -> list[str]:
        """Return what a path was at home, if it may have been made from the __file__ of a module that was sent."""
        relative = os.path.relpath(path, self._start)
        top = relative.partition("/")[0]
        theirs = [
            os.path.normpath(os.path.join(glob.escape(folder) if is_pattern else folder, relative))
            for folder in self._beside
            if os.path.join(folder, top) not in (self._copies or {})  # or else the job has all that was there
        ]
        theirs = [home for home in theirs if (self._copies or {}).get(home) not in self._used]  # it was found elsewhere
        if self._is_jobs(path):
            return theirs
        neighbour = os.path.join(self._start, *relative.split("/")[:2])
        is_next_door = top == ".." and not files.exists(neighbour)
        return [path, *theirs] if is_next_door else [path]

    def _is_live(self, path: str) -> bool:
        """Tell a path in what was sent at which the job sees the caller's own, which may have changed since."""
        return (path + "/").startswith(self._live) and not notes.has_changed(path)

    def _copy(self, path: str) -> str | None:
        return None if self._is_native and not self._is_live(path) else self._sent(path)

    def _stand_in(self, path: str) -> str | None:
        """Return a copy, or for the folder of a sent file the job's own."""
        return self._copy(path) or (self._start if not self._is_native and self._holds(path) else None)

    def _holds(self, folder: str) -> bool:
        return folder in map(os.path.dirname, self._copies or {})

    def _sent(self, path: str) -> str | None:
        for home, here in (self._copies or {}).items():
            if (path + "/").startswith(home + "/") and files.exists(copy := here + path.removeprefix(home), False):
                return copy
        return None

    def _wrap(self, function: Any, keyword: str, opens: bool = False, looks: bool = False) -> Any:
        def call(*arguments: Any, **options: Any) -> Any:
            if not arguments and keyword in options:
                arguments = (options.pop(keyword),)
            if arguments and self._beside and isinstance(arguments[0], str | PurePath):
                self._used.update({self._start + os.path.normpath(arguments[0])} & self._sent_names)
            if arguments and options.get("dir_fd") is None:
                self._wants(arguments[0])
            if not arguments or not (path := self._theirs(arguments[0])):
                return function(*arguments, **options)
            mode = arguments[1] if arguments[1:] else options.get("mode", options.get("flags", "r"))
            if files.exists(path):
                follows = function.__name__ != "lstat" and options.get("follow_symlinks", True)
                is_read = _only_reads(mode) if opens else looks and (follows or not _is_link(path))
                if is_read and self._is_live(path) and (copy := self._sent(path)) and os.path.isfile(copy):
                    arguments = (copy, *arguments[1:])
            else:
                copy = self._stand_in(path) if looks else self._copy(path)
                if not (opens and _writes(mode)) or (copy and "a" in str(mode)):
                    if not files.exists(copy or path):
                        notes.missed(path)
                    arguments = (copy or arguments[0], *arguments[1:])
            return function(*arguments, **options)

        return _Function(call, function)

    def _lister(self, function: Any, make: Callable[[list[_Entry]], object]) -> Any:
        def call(path: Any = None) -> Any:
            self._wants(path)
            if not (folder := self._theirs(path)):
                return function(path)
            if not (copy := self._copy(folder)) or not files.exists(copy):
                if not (self._is_jobs(folder) and is_globbing()):  # which _audit has noted more exactly
                    self._note_listing(folder)
                return function(path)
            spell: Any = os.fsencode if isinstance(os.fspath(path), bytes) else str
            places = [copy, *filter(files.exists, [folder])]  # the job may have written there
            entries = {os.fsdecode(e.name): _Entry(path, e) for place in places for e in _scandir(spell(place))}
            later = {name for name in entries.keys() - _listdir(copy) if self._is_live(os.path.join(folder, name))}
            return make([entry for name, entry in entries.items() if name not in later])

        return _Function(call, function)

    def _note_listing(self, folder: str) -> None:
        try:
            notes.listed(folder, _stat(folder).st_ino, len(_listdir(folder)))
        except (OSError, ValueError):
            notes.listed(folder, 0, 0)

    def _audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        """Notice writes, and what goes around the functions above: a name bound before them, or another program."""
        if event in ("os.mkdir", "os.remove", "os.rmdir") or (event == "open" and self._alters(*arguments)):
            self._prepare(arguments[0], event == "os.mkdir")
        elif event == "os.rename":
            for path in arguments[:2]:
                self._prepare(path, False)
        elif event in ("glob.glob/2", "pathlib.Path.glob", "pathlib.Path.rglob"):
            self._wants(_pattern(event, arguments), is_pattern=True)
            if self._beside and (pattern := self._theirs(_pattern(event, arguments))) and self._is_jobs(pattern):
                notes.matched(pattern)
        elif event in ("open", "os.listdir", "os.scandir", "sqlite3.connect", "subprocess.Popen", "os.system"):
            paths = [arguments[0]]
            if event in ("subprocess.Popen", "os.system"):
                words = arguments[1] if event == "subprocess.Popen" else arguments
                paths = [part.strip("'\"") for word in words for part in os.fsdecode(word).replace("=", " ").split()]
            for path in filter(None, map(self._theirs, paths)):
                if not files.exists(path):
                    notes.listed(path, 0, 0) if event in ("os.listdir", "os.scandir") else notes.missed(path)

    def _alters(self, target: object, _mode: object, flags: int) -> bool:
        return _writes(flags) or (not _only_reads(flags) and files.exists(self._theirs(target) or ""))

    def _prepare(self, target: object, is_folder: bool) -> None:
        """Make a folder that the job has only been shown, since it is about to write there."""
        if name := self._relative(target):
            notes.relatives.changed.add(name.partition("/")[0])
        if not (path := self._theirs(target)):
            return
        notes.changes(path, is_folder)
        if not files.exists(folder := os.path.dirname(path)) and self._stand_in(folder):
            with suppress(OSError):  # the write itself then fails
                Path(folder).mkdir(parents=True)


class _Function:
    """Stands for a built-in function: a class that holds it does not bind it, and it is pickled by name."""

    def __init__(self, call: Callable[..., Any], original: Any) -> None:
        self._call = call
        functools.update_wrapper(self, original)
        self.__module__ = {"posix": "os"}.get(original.__module__, original.__module__.lstrip("_"))
        for abilities in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks, os.supports_effective_ids):
            abilities.update([self] if original in abilities else [])

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        return self._call(*arguments, **options)

    def __reduce__(self) -> str:
        return str(vars(self)["__name__"])


def _pattern(event: str, arguments: tuple[Any, ...]) -> str:
    """Return the whole pattern of an audit event, as glob.glob takes it with `recursive`."""
    if event == "glob.glob/2":
        pattern, recursive, folder, _ = arguments
        pattern = os.fsdecode(pattern) if recursive else re.sub(r"\*+", "*", os.fsdecode(pattern))
    else:
        folder, pattern = arguments[0], ("**/" if event.endswith("rglob") else "") + str(arguments[1])
    return os.path.join(glob.escape(os.fsdecode(folder or "")), pattern)


def _is_link(path: str) -> bool:
    return stat.S_ISLNK(_stat(path, follow_symlinks=False).st_mode)


def _only_reads(mode: object) -> bool:
    return not (mode & (os.O_ACCMODE | os.O_CREAT) if isinstance(mode, int) else set("wxa+").intersection(str(mode)))


def _writes(mode: object) -> bool:
    """Tell a mode of open, or flags of os.open, that would make a file."""
    return bool(mode & os.O_CREAT) if isinstance(mode, int) else not set("wxa").isdisjoint(str(mode))
