"""What a job looked for and did not find. Only the caller knows whether that differs from home.

So the paths come back with the result, and nothing about the caller's folders has to be uploaded.
"""

import os
import sys
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from types import FrameType

from tess import files

Lack = tuple[str, int, int]
"""A path, and for a folder that was listed its inode and how many names it had."""

_NO_FILE = -1
_ADVICE = "put it in send=, and use its relative name"
# These look at paths for ends of their own, such as a warning's line of source, and do without what is not there.
_CURIOUS_PACKAGES = {"importlib", "inspect", "linecache", "numba", "pkgutil", "tempfile", "traceback", "zipimport"}
_CURIOUS_FUNCTIONS = {"realpath", "resolve", "makedirs", "mkdir", "which"}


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


@dataclass
class Notes:
    """What one process has lacked."""

    _found: set[Lack] = field(default_factory=set)
    _changed: set[str] = field(default_factory=set)
    _folders: set[str] = field(default_factory=set)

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
                is_own = path in scratch
            else:  # compiled code may have made it
                is_own = path in self._changed or path in self._folders or files.exists(path)
            if not is_own:
                yield path, inode, names


def _differs(path: str, inode: int, names: int) -> bool:
    with suppress(OSError, ValueError):
        if os.stat(path).st_ino == inode:  # the job saw this very folder, which may have grown since
            return False
        return names == _NO_FILE or len(set(os.listdir(path)) - {"__pycache__"}) > names
    return False


def complaint(lacks: set[Lack]) -> str | None:
    """At home, say what a job lacked that is here."""
    for path, inode, names in sorted(lacks):
        if files.is_users(path) and _differs(path, inode, names):
            what = path if names == _NO_FILE else f"all that is in {path}"
            return f"the job cannot see {what}, which it looked for and this machine has: {_ADVICE}"
    return None
