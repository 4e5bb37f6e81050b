"""What a job looked for in vain, as the pilot's tracer records it. A result is refused if the caller has any of it.

So the names come back with the result, and nothing about the caller's folders has to be uploaded.
"""

import glob
import os
import re
import sys
import tempfile
import time
import traceback
from collections.abc import Container, Iterable, Iterator, Sequence
from contextlib import suppress
from typing import Any, TypeAlias

from tess.places import Layout, is_within

Lack: TypeAlias = tuple[str, frozenset[str], int]
"""A pattern, the paths that it matched in the job, and for a folder's entries the folder's inode."""

_ANEW = "/tess-ledger-anew"  # a look for this has the tracer record each name once more
_FILE_CLOCK = 5  # CLOCK_REALTIME_COARSE, by which Linux dates files
# An environment's own folders. The rest of its prefix may be a project, as after `python -m venv .`.
_INSTALLED = "bin", "conda-meta", "etc", "include", "lib", "lib64", "libexec", "pyvenv.cfg", "share"
_STATE = ["/dev", "/proc", "/sys", *(f"{top}/{name}" for top in (sys.prefix, sys.base_prefix) for name in _INSTALLED)]
_MACHINES = re.compile(r"/(s?bin|boot|cvmfs|etc|job|lib(64)?|nix|opt|run|snap|usr|var/(cache|lib|run))(/|$)")
# Packages look for these whatever their caller does.
_PROBED = re.compile(r"/(\.[^./][^/]*|__pycache__|matplotlibrc|rootlogon\.(C|py)|pyproject\.toml|setup\.cfg)(?=/|$)")
# What Python and ROOT compile from a source, and make again when they need it.
_COMPILED = re.compile(r"\.(pyc|so|pcm|nb[ci])$|_(C|cc|cpp|cxx|h)\.d$|/AutoDict_")
# These list a folder for a pattern, a module or a mount, and not for all that is in it.
_SEARCHERS = re.compile(r"glob |tess\.(places|lawfiles) |pathlib\S* _scandir|\S*importlib\S* (_fill_cache|children)")
_LOOKERS = "os", "posixpath", "collections.abc", "string"  # which look up variables for their callers


class Ledger:
    """The names of one process of a job, and of its children."""

    start = 0  # where its records begin in the file, if it is a starter's fork

    def __init__(self, stand_ins: dict[str, str], layout: Layout, code: Iterable[str]) -> None:
        """`code` has the user's source files, which warnings look for."""
        self._file, self._offset = os.environ.pop("TESS_LEDGER", ""), self.start
        self._stand_ins, self._working = stand_ins, layout.working
        self.names, self._starts = set[str](), set[str]()
        self.whole = [*_STATE, *(os.path.join(layout.working, file) for file in code if file)]
        self.whole += [path for path in layout.sent if os.path.exists(path)]
        self.brought: list[str] = []  # the paths that the function itself takes there and back,
        self.shared: list[str] = []  # and those that it only takes back, so that the job lacks what is there at home
        self.imported, self.kept = set[Lack](), set[Lack]()  # what the imports lacked, and those of it that count
        self._records: set[tuple[str, str]] = set()
        self._searched: set[str] = set()  # the folders that have been listed for a module or a pattern
        # ROOT and other Pythons list these as they start.
        self._listed_at_starts = {layout.working, *(os.path.dirname(p) for p in layout.sent if p.endswith(".py"))}
        self._has_begun, self._made_ns = False, time.clock_gettime_ns(_FILE_CLOCK) + 1  # all that was sent is older
        self._set_up: dict[str, object] = {}  # the stamps of the files that were written before the first call
        self.variables = set[str]()  # those of the environment that were looked for in vain,
        self.own_variables = set[str]()  # and those of them that own code looked for
        self.is_traced, self.gap = self._file.startswith("/"), ""
        self.lacks(forget=True)
        sys.addaudithook(self._audit)
        sys.meta_path.append(self)

    def begin(self, own: Container[str]) -> None:
        """From now on the function runs, and a listing counts whoever makes it. ROOT makes some as it starts."""
        self._anew()
        self._has_begun = True
        while time.clock_gettime_ns(_FILE_CLOCK) == self._made_ns - 1:
            time.sleep(0.001)
        self._set_up = {path: _stamp(path) for kind, path in self._records if kind == "W"}
        missed, by_own, look_up = self.variables, self.own_variables, type(os.environ).__getitem__

        class Environment(type(os.environ)):  # type: ignore[misc]
            def __getitem__(self, name: str) -> str:
                try:
                    return look_up(self, name)
                except KeyError:
                    missed.add(name)
                    callers = (
                        frame.f_globals.get("__name__", "") for frame, _ in traceback.walk_stack(sys._getframe(1))
                    )
                    if next((module for module in callers if module not in _LOOKERS), "") in own:
                        by_own.add(name)
                    raise

        os.environ.__class__ = Environment

    def _anew(self) -> None:
        self._read()
        self._searched.clear()
        os.path.exists(_ANEW)

    def left(self) -> Iterator[str]:
        """Yield the caller's names for the files that calls have written and left, but for scratch and caches."""
        self._read()
        temporary = [tempfile.gettempdir(), *self.brought, *self.shared]
        for path in sorted(path for kind, path in self._records if kind == "W" and not is_within(path, temporary)):
            is_new = (stamp := _stamp(path)) and stamp != self._set_up.get(path) and stamp[0] >= self._made_ns
            if is_new and not _COMPILED.search(path) and not self._is_probed(theirs := self._at_home(path)):
                yield theirs

    def note(self, text: object) -> None:
        """Take note of a user's text. Packages try many names, and those count only if the user has them too."""
        if type(text) is str and len(text) < 4096 and ("/" in text or "." in text):
            self.names.update(text.split("/"))
            self._starts.update(filter(_MACHINES.match, re.split(r"[*?[{%]", text)[:1]))

    def _read(self) -> None:
        if self._file.startswith("/"):
            with open(self._file, "rb") as file:
                file.seek(self._offset)
                *records, rest = file.read().split(b"\0")
                self._offset = file.tell() - len(rest)
            for record in map(os.fsdecode, records):
                if record[0] == "!":
                    self.gap = f"a job's names were not all traced: {record[1:]}"
                elif "/$ORIGIN/" in record:  # ROOT takes libraries' search paths, such as $ORIGIN/../src, as they stand
                    continue
                elif record[0] == "W":
                    self._records.add(("W", os.path.normpath(record[1:])))
                elif record[0] != "F" and self._counts(record[0], self._theirs(record[1:])):
                    self._records.add((record[0], os.path.normpath(record[1:])))

    def _counts(self, kind: str, listed: str | None) -> bool:
        """A listing counts unless it was for a module or a pattern. A spawned Python makes some for its imports."""
        if kind != "L" or not listed:
            return bool(listed)
        has_spawned = {"multiprocessing.popen_spawn_posix", "multiprocessing.forkserver"} & sys.modules.keys()
        is_for_start = listed in self._listed_at_starts and (has_spawned or not self._has_begun)
        return not is_for_start and listed not in self._searched

    def _audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        """The tracer sees that a folder is listed, but not for which of its names."""
        if event in ("glob.glob/2", "pathlib.Path.glob", "pathlib.Path.rglob"):
            self._records.add(("G", _pattern(event, arguments)))
        elif event in ("os.system", "subprocess.Popen") and self._searched:
            self._anew()
        elif event == "open" and arguments[2] & (os.O_CREAT | os.O_ACCMODE) == os.O_CREAT | os.O_WRONLY:
            with suppress(TypeError, OSError):  # it counts even if it fails, as for a log whose folder is only at home
                self._records.add(("W", os.path.abspath(os.fsdecode(arguments[0]))))
        elif event in ("os.listdir", "os.scandir") and not isinstance(arguments[0], int):
            folder, caller = os.path.abspath(os.fsdecode(arguments[0] or ".")), sys._getframe(1)
            if not _SEARCHERS.match(f"{caller.f_globals.get('__name__')} {caller.f_code.co_name}"):
                self._records.add(("L", folder))
            elif self._theirs(folder):
                self._read()  # since an earlier listing was not for this
                self._searched.add(self._at_home(folder))

    def find_spec(self, name: str, path: Sequence[str] | None, _target: object = None, /) -> None:
        """Note a module that no other finder has."""
        for folder in sys.path if path is None else path:
            stem = os.path.join(os.path.abspath(folder), name.rpartition(".")[2])
            self._records |= {("M", stem + ".py"), ("M", stem + "/__init__.py")}

    def _at_home(self, path: str) -> str:
        for here, there in self._stand_ins.items():
            path = there + path.removeprefix(here) if is_within(path, [here]) else path
        return path

    def _theirs(self, path: str) -> str | None:
        """Return the caller's path for one of the job's, unless a difference there says nothing about the result."""
        path = self._at_home(os.path.normpath(path))
        if is_within(path, self.whole + self.brought) or path in ("", "/", "/tmp", "/var/tmp"):
            return None
        if _MACHINES.match(path) and not (self._working != "/" and is_within(path, [self._working])):
            return path if path.startswith(tuple(self._starts)) else None
        return None if self._is_probed(path) else path

    def _is_probed(self, path: str) -> bool:
        probed = _PROBED.search(path, len(os.path.commonpath([path, self._working]).rstrip("/")))
        return bool(probed and probed[1] not in self.names)

    def lacks(self, forget: bool = False) -> set[Lack]:
        self._read()
        records = self._records.copy()
        try:
            return self.kept.union(self._judge(records))
        finally:
            os.path.exists(_ANEW) if forget else None
            self._read()  # what this itself has looked at
            self._records = set() if forget else records

    def _judge(self, records: set[tuple[str, str]]) -> Iterator[Lack]:
        made = {path for kind, path in records if kind == "W"}  # a run at home may have left the like there
        for kind, path in records:
            if kind == "W" or not (theirs := self._theirs(path)):
                continue
            if kind == "M" and path not in made and theirs.count("/") > 1 and not os.path.exists(path):
                yield glob.escape(theirs), frozenset(), 0
            elif kind == "G":
                yield theirs, frozenset(self._at_home(os.path.normpath(p)) for p in glob.glob(path, recursive=True)), 0
            elif kind == "L" and (path not in made or is_within(theirs, self.shared)):
                with suppress(OSError):
                    found = frozenset(os.path.join(theirs, name) for name in os.listdir(path))
                    yield os.path.join(glob.escape(theirs), "*"), found, os.stat(path).st_ino


def is_cache(path: str) -> bool:
    """Tell what a package makes by itself, and makes again, by its path within one of the user's folders."""
    return bool(_COMPILED.search(path) or _PROBED.search(path))


def _stamp(path: str) -> tuple[int, int] | None:
    with suppress(OSError):
        if os.path.isfile(path) and not os.path.islink(path):
            return os.stat(path).st_ctime_ns, os.stat(path).st_size
    return None


def _pattern(event: str, arguments: tuple[Any, ...]) -> str:
    """Return the whole pattern of an audit event, as glob.glob takes it with `recursive`."""
    if event == "glob.glob/2":
        pattern, recursive, folder, _ = arguments
        pattern = os.fsdecode(pattern) if recursive else re.sub(r"\*+", "*", os.fsdecode(pattern))
    else:
        folder, pattern = arguments[0], ("**/" if event.endswith("rglob") else "") + str(arguments[1])
    return os.path.normpath(os.path.join(glob.escape(os.path.abspath(os.fsdecode(folder or "."))), pattern))


def unseen(lacks: Iterable[Lack]) -> Iterator[str]:
    """At home, yield the paths that a job lacked and that are here."""
    for pattern, found, inode in sorted(lacks, key=lambda lack: lack[0]):
        with suppress(OSError, ValueError):
            if inode and os.stat(os.path.dirname(pattern)).st_ino == inode:
                continue  # the job saw this very folder, which may have grown since
        for path in sorted(map(os.path.normpath, glob.glob(pattern, recursive=True))):
            if path not in found and os.path.exists(path) and not is_within(path, _STATE) and "__pycache__" not in path:
                yield path
