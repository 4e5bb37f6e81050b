"""What a job looked for and did not find. Only the caller knows whether that differs from home.

So the paths come back with the result, and nothing about the caller's folders has to be uploaded.
"""

import fnmatch
import glob
import os
import re
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from types import FrameType
from typing import Any

from tess import files

Lack = tuple[str, int, int]
"""A path, and for a folder that was listed its inode and how many names it had.

Or a pattern with _PATTERN and how many paths it matched, or with _REFUSED the reason why a path could not be used,
or with _RELATIVE a pattern that matched nothing in the job's own folder.
"""

_NO_FILE = -1
_PATTERN, _REFUSED, _RELATIVE = -1, -2, -3
_ADVICE = "put it in send=, and use its relative name"
# These look at paths for ends of their own, such as a warning's line of source, and do without what is not there.
_CURIOUS_PACKAGES = {"importlib", "inspect", "linecache", "numba", "pkgutil", "tempfile", "traceback", "zipimport"}
_CURIOUS_FUNCTIONS = {"realpath", "resolve", "makedirs", "mkdir", "which", "report_quietly"}


def quiet(hook: Callable[[Any], object]) -> Callable[[Any], None]:
    """Wrap a hook that prints a traceback. Python's own open the sources from C, where no frame shows the purpose."""

    def report_quietly(error: Any) -> None:
        hook(error)

    return report_quietly


def is_globbing() -> bool:
    frame: FrameType | None = sys._getframe()
    while frame and str(frame.f_globals.get("__name__")).partition(".")[0] in ("tess", "glob", "pathlib"):
        if frame.f_globals["__name__"] == "glob" or frame.f_code.co_name in ("glob", "rglob"):
            return True
        frame = frame.f_back
    return False


def _is_incidental() -> bool:
    frame: FrameType | None = sys._getframe()
    while frame:
        package = (module := str(frame.f_globals.get("__name__"))).partition(".")[0]
        if package in _CURIOUS_PACKAGES or module == "tess.modules":
            return True
        if package != "tess" and package not in sys.stdlib_module_names:
            return False
        if frame.f_code.co_name in _CURIOUS_FUNCTIONS:
            return True
        frame = frame.f_back
    return False


def _asker() -> str:
    """Return the module that looks at a path, itself or through the standard library."""
    frame: FrameType | None = sys._getframe()
    while frame:
        module = str(frame.f_globals.get("__name__"))
        if module not in ("tess.lacking", "tess.view") and module.partition(".")[0] not in sys.stdlib_module_names:
            return module
        frame = frame.f_back
    return ""


@dataclass
class Relatives:
    """What one process has lacked in its own folder, by relative names."""

    folder: str = ""
    own: set[str] = field(default_factory=set)
    """The user's modules. Packages try many names, so theirs count only if they are among `texts`."""
    texts: set[str] = field(default_factory=set)
    changed: set[str] = field(default_factory=set)
    """The first elements of what the job makes or removes. A run at home may have left the like there."""
    _patterns: set[str] = field(default_factory=set)

    def wanted(self, pattern: str) -> None:
        if pattern not in self._patterns and (pattern in self.texts or _asker() in self.own) and not _is_incidental():
            self._patterns.add(pattern)

    def lacks(self) -> Iterator[Lack]:
        for pattern in list(self._patterns):
            is_own = fnmatch.filter(list(self.changed), pattern.partition("/")[0])
            if not is_own and not any(glob.iglob(pattern, root_dir=self.folder, recursive=True)):
                yield pattern, _RELATIVE, 0


class Working:
    """The caller's working folder, as it was when tess.map was called."""

    def __init__(self, folder: str, send: Sequence[str]) -> None:
        self._folder, self._names = os.path.abspath(folder), set()
        self._sent = [os.path.abspath(os.path.join(folder, path)) + "/" for path in send]
        with suppress(OSError):
            self._names = set(os.listdir(folder))

    def unsent(self, pattern: str) -> str | None:
        """Return a match. What was sent is none, since code may try its path here before its name in the job."""
        for name in glob.iglob(pattern, root_dir=self._folder, recursive=True):
            path = os.path.normpath(os.path.join(self._folder, name)) + "/"
            is_sent = any(path.startswith(sent) or sent.startswith(path) for sent in self._sent)
            if name.partition("/")[0] in self._names and not is_sent:
                return name
        return None


@dataclass
class Notes:
    """What one process has lacked."""

    _found: set[Lack] = field(default_factory=set)
    _changed: set[str] = field(default_factory=set)
    _folders: set[str] = field(default_factory=set)
    _named: set[str] = field(default_factory=set)
    _patterns: set[str] = field(default_factory=set)
    relatives: Relatives = field(default_factory=Relatives)
    refusals: set[str] = field(default_factory=set)
    """Why it could not use a path of the caller's. The code may have caught the error."""
    at_home: Callable[[str, bool], list[str]] = field(default=lambda path, _is_pattern: [path])
    """Gives the caller's paths that one of the job's stands for."""

    def named(self, text: str) -> None:
        """Note a text that was sent. Packages probe a machine's own folders, but a user who names one has a need."""
        self.relatives.texts.add(text.removeprefix("./"))
        if text.startswith("/") and (start := re.split(r"[*?[{%]", text)[0]) != "/" and not files.is_users(start):
            self._named.add(start)

    def matched(self, pattern: str) -> None:
        if pattern not in self._patterns and not _is_incidental():
            self._patterns.add(pattern)  # first, since the next line leads here again
            self._found.add((pattern, _PATTERN, len(glob.glob(pattern, recursive=True))))

    def missed_module(self, path: str) -> None:
        self._found |= {(path, 0, _NO_FILE), (path + ".py", 0, _NO_FILE)}

    def has_changed(self, path: str) -> bool:
        return path in self._changed or path in self._folders

    def missed(self, path: str) -> None:
        self.listed(path, 0, _NO_FILE)

    def listed(self, folder: str, inode: int, names: int) -> None:
        if not _is_incidental():
            self._found.add((folder, inode, names))

    def changes(self, path: str, is_folder: bool = False) -> None:
        """Note a path that the job makes or removes. A run at home may have left the like there."""
        (self._folders if is_folder else self._changed).add(path)

    def lacks(self) -> Iterator[Lack]:
        scratch = self._folders - set(map(os.path.dirname, self._folders))
        for path, inode, names in list(self._found):
            if names != _NO_FILE:
                is_own = (os.path.dirname(path) if inode == _PATTERN else path) in scratch
            else:  # compiled code may have made it
                is_own = self.has_changed(path) or files.exists(path)
            for theirs in [] if is_own else self.at_home(path, inode == _PATTERN):
                if theirs != path or files.is_users(theirs) or theirs.startswith(tuple(self._named)):
                    yield theirs, inode, names
        yield from ((reason, _REFUSED, 0) for reason in list(self.refusals))
        yield from self.relatives.lacks()


def _differs(path: str, inode: int, names: int) -> bool:
    if inode == _PATTERN:
        return len(glob.glob(path, recursive=True)) > names
    with suppress(OSError, ValueError):
        if os.stat(path).st_ino == inode:  # the job saw this very folder, which may have grown since
            return False
        return names == _NO_FILE or len(set(os.listdir(path)) - {"__pycache__"}) > names
    return False


def complaint(lacks: set[Lack], working: Working | None = None) -> str | None:
    """At home, say what a job lacked that is here."""
    for path, inode, names in sorted(lacks):
        if inode == _REFUSED:
            return f"the job caught this error: {path}"
        if inode == _RELATIVE:
            if working and (name := working.unsent(path)):
                return f"the job cannot see {name}, which it looked for and your working folder has: put it in send="
        elif not files.is_state(path) and _differs(path, inode, names):
            what = path if names == _NO_FILE else f"all that {'matches' if inode == _PATTERN else 'is in'} {path}"
            return f"the job cannot see {what}, which it looked for and this machine has: {_ADVICE}"
    return None
