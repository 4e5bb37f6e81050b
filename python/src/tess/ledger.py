"""What a job looked for in vain, as the pilot's tracer records it. A result is refused if the caller has any of it.

So the names come back with the result, and nothing about the caller's folders has to be uploaded.
"""

import functools
import glob
import os
import re
import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, TypeAlias

from tess import shell
from tess.places import Layout, is_within

Lack: TypeAlias = tuple[str, frozenset[str], int]
"""A pattern, the paths that it matched in the job, and for a folder's entries the folder's inode."""

_ANEW = "/tess-ledger-anew"  # a look for this has the tracer record each name once more
_STATE = ["/dev", "/proc", "/sys", sys.prefix, sys.base_prefix]
_MACHINES = re.compile(r"/(s?bin|boot|cvmfs|etc|job|lib(64)?|nix|opt|run|snap|usr|var/(cache|lib|run))(/|$)")
# Packages look for these whatever their caller does.
_PROBED = re.compile(r"/(\.[^./][^/]*|__pycache__|matplotlibrc|rootlogon\.(C|py)|pyproject\.toml|setup\.cfg)(?=/|$)")
# These list a folder for a pattern, a module or a mount, and not for all that is in it.
_SEARCHERS = re.compile(r"glob |tess\.places |pathlib\S* _scandir|\S*importlib\S* (_fill_cache|children)")


class Ledger:
    """The names of one process of a job, and of its children."""

    def __init__(self, stand_ins: dict[str, str], layout: Layout, code: Iterable[str]) -> None:
        """`code` has the user's source files, which warnings look for."""
        self._file, self._offset = os.environ.pop("TESS_LEDGER", ""), 0
        self._stand_ins, self._working = stand_ins, layout.working
        self.names, self._starts = set[str](), set[str]()
        self.whole = [*_STATE, *(os.path.join(layout.working, file) for file in code if file)]
        self.whole += [path for path in layout.sent if os.path.exists(path)]
        self.imported, self.kept = set[Lack](), set[Lack]()  # what the imports lacked, and those of it that count
        self._records: set[tuple[str, str]] = set()
        self._expected = set[str]()  # the patterns of the latest command, which count once their folder is listed
        # These are listed for a module or a pattern. ROOT and other Pythons do that with the first ones as they start.
        self._searched = {layout.working, *(os.path.dirname(path) for path in layout.sent if path.endswith(".py"))}
        self._listed_at_starts, self._start = self._searched.copy(), os.getcwd()
        self.gap = "" if self._file.startswith("/") else "a job ran on a machine that does not trace names"
        self._is_traced = not self.gap
        self.lacks(forget=True)
        for name in () if self._is_traced else ("stat", "lstat", "access"):
            self._watch(name)
        sys.addaudithook(self._audit)
        sys.meta_path.append(self)

    def _watch(self, name: str) -> None:
        """Without a tracer, see at least what Python looks for. These functions of os have no audit event."""

        @functools.wraps(original := getattr(os, name))
        def watched(path: Any, *arguments: Any, **options: Any) -> Any:
            if options.get("dir_fd") is None:
                self._looked("M", path)
            return original(path, *arguments, **options)

        for able in (os.supports_dir_fd, os.supports_fd, os.supports_follow_symlinks, os.supports_effective_ids):
            able.update([watched] * (original in able))
        setattr(os, name, watched)

    def _looked(self, kind: str, path: Any) -> None:
        with suppress(TypeError, OSError):  # it is a descriptor, or the working folder has gone
            self._records.add((kind, os.path.abspath(os.fsdecode(path))))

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
                elif record[0] != "F" and self._theirs(record[1:]):
                    self._records.add((record[0], path := os.path.normpath(record[1:])))
                    if record[0] == "L":
                        self._records |= {("G", p) for p in self._expected if os.path.dirname(p) == glob.escape(path)}

    @contextmanager
    def deaf(self) -> Iterator[None]:
        """Leave out what is looked for meanwhile."""
        self._read()
        records = self._records.copy()
        try:
            yield
        finally:
            os.path.exists(_ANEW)
            self._read()
            self._records = records

    def _audit(self, event: str, arguments: tuple[Any, ...]) -> None:
        """The tracer sees that a folder is listed, but not for which of its names."""
        if event in ("glob.glob/2", "pathlib.Path.glob", "pathlib.Path.rglob"):
            self._records.add(("G", _pattern(event, arguments)))
        elif event in ("os.system", "subprocess.Popen"):
            if (patterns := shell.patterns(event, arguments)) or self._expected:
                self._read()
                self._expected = patterns
                os.path.exists(_ANEW)
        elif event == "open" and arguments[2] & (os.O_CREAT | os.O_ACCMODE) == os.O_CREAT | os.O_WRONLY:
            self._looked("W", arguments[0])  # even if that fails, as for a log whose folder is only at home
        elif event in ("open", "os.mkdir") and not self._is_traced:
            self._looked("W" if event != "open" or arguments[2] & os.O_CREAT else "M", arguments[0])
        elif event in ("os.listdir", "os.scandir") and not isinstance(arguments[0], int):
            folder, caller = os.path.abspath(os.fsdecode(arguments[0] or ".")), sys._getframe(1)
            asker = f"{caller.f_globals.get('__name__')} {caller.f_code.co_name}"
            is_search = _SEARCHERS.match(asker)
            self._searched.add(self._at_home(folder)) if is_search else self._records.add(("l", folder))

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
        if is_within(path, self.whole) or path in ("", "/", "/tmp", "/var/tmp"):
            return None
        if _MACHINES.match(path) and not (self._working != "/" and is_within(path, [self._working])):
            return path if path.startswith(tuple(self._starts)) else None
        probed = _PROBED.search(path, len(os.path.commonpath([path, self._working]).rstrip("/")))
        return path if not probed or probed[1] in self.names else None

    def lacks(self, forget: bool = False) -> set[Lack]:
        self._read()
        records, searched = self._records.copy(), self._searched.copy()
        try:
            return self.kept.union(self._judge(records, searched))
        finally:
            os.path.exists(_ANEW) if forget else None
            self._read()  # what this itself has looked at
            self._records, self._searched = set() if forget else records, searched

    def left(self, names: Iterable[str]) -> dict[str, str]:
        """Return those of some files that the job has written, by the caller's paths."""
        written = {self._at_home(path): path for kind, path in self._records if kind == "W"}
        with suppress(OSError):  # the working folder has gone
            named = {self._at_home(os.path.abspath(name)) for name in names} if written else set()
            return {path: written[path] for path in sorted(named & written.keys()) if os.path.isfile(written[path])}
        return {}

    def possible_lacks(self) -> set[Lack]:
        """Return what the job had of the folders that were listed for an unknown purpose, or may have been."""
        self._read()
        listed = {path for kind, path in self._records if kind == "L"} if self._is_traced else {self._start}
        with self.deaf():
            folders = {("l", path) for path in listed if self._at_home(path) in self._listed_at_starts}
            return set(self._judge(folders, set()))

    def _judge(self, records: set[tuple[str, str]], searched: set[str]) -> Iterator[Lack]:
        made = {path for kind, path in records if kind == "W"}  # a run at home may have left the like there
        for kind, path in records:
            if kind == "W" or not (theirs := self._theirs(path)):
                continue
            if kind == "M" and path not in made and theirs.count("/") > 1 and not os.path.exists(path):
                yield glob.escape(theirs), frozenset(), 0
            elif kind == "G":
                yield theirs, frozenset(self._at_home(os.path.normpath(p)) for p in glob.glob(path, recursive=True)), 0
            elif (kind == "l" or (kind == "L" and theirs not in searched)) and path not in made:
                with suppress(OSError):
                    found = frozenset(os.path.join(theirs, name) for name in os.listdir(path))
                    yield os.path.join(glob.escape(theirs), "*"), found, os.stat(path).st_ino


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
