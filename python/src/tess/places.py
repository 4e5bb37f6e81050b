"""Shows a job what was sent at the caller's own paths, with mounts, so that compiled code and other programs see it."""

import ctypes
import os
import platform
import sys
import tempfile
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from tess.modules import Source

# A machine may show jobs the caller's own folder, read-only. A job then works in a twin of it under this one.
_TWINS = "/tess"
_BIND, _MOVE, _RECURSIVE, _UNBINDABLE, _PRIVATE = 0x1000, 0x2000, 0x4000, 0x20000, 0x40000
_NEW_USERS, _NEW_MOUNTS, _DETACH = 0x10000000, 0x20000, 2
_PIVOT_ROOT = {"x86_64": 155, "aarch64": 41, "ppc64le": 203}
_libc = ctypes.CDLL(None, use_errno=True)


def call(name: str, *arguments: object) -> None:
    """Call a function of the C library."""
    given = [os.fsencode(a) if type(a) is str else ctypes.c_long(a) if type(a) is int else a for a in arguments]
    if not hasattr(_libc, name) or getattr(_libc, name)(*given) < 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


def mount(source: str, target: str, flags: int = _BIND | _RECURSIVE, kind: str = "", options: str = "") -> None:
    call("mount", source, target, kind, flags, options)


def unshare() -> None:
    """Give this process mounts of its own. That needs no privilege, and only one thread."""
    user, group = os.getuid(), os.getgid()
    call("unshare", _NEW_USERS | _NEW_MOUNTS)
    for name, text in (("setgroups", "deny"), ("uid_map", f"{user} {user} 1"), ("gid_map", f"{group} {group} 1")):
        Path("/proc/self", name).write_text(text)
    mount("", "/", _PRIVATE | _RECURSIVE)


class Layout(NamedTuple):
    """The caller's places."""

    working: str
    home: str
    sent: dict[str, str]  # the names in the job's own folder, by the caller's paths
    links: dict[str, str]  # the targets of the links on the way to those, and to own modules


def _follow(path: str, links: dict[str, str]) -> None:
    for outer in filter(os.path.islink, [*reversed(Path(path).parents), Path(path)]):
        if (link := os.path.join(os.path.realpath(outer.parent), outer.name)) not in links:
            links[link] = os.readlink(link)
            _follow(os.path.join(os.path.dirname(link), links[link]), links)


def layout(send: Iterable[str], sources: Iterable[Source]) -> Layout:
    names: dict[str, str] = {}
    for path in (os.path.join(os.getcwd(), path.rstrip("/")) for path in send):
        is_spread = (name := os.path.basename(path)) in (".", "..")  # of which the contents arrive
        names |= {os.path.join(path, name): name for name in os.listdir(path)} if is_spread else {path: name}
    found = Layout(os.getcwd(), os.path.expanduser("~"), {}, {})
    for path, name in sorted(names.items()):
        found.sent[os.path.realpath(path)] = found.sent[os.path.abspath(path)] = name
    for path in (*sorted(names), *sorted(source.file or "/" for source in sources), found.home):
        _follow(path, found.links)
    return found


def is_within(path: str, folders: Iterable[str]) -> bool:
    return (path + "/").startswith(tuple(folder.rstrip("/") + "/" for folder in folders))


def at_home(path: str) -> str:
    """Return the caller's name for a path that may lie in a twin."""
    return path.removeprefix(_TWINS) if is_within(path, [_TWINS]) else path


class _Builder:
    """Changes nothing of the machine's: a folder that needs a new entry is first covered with a likeness of it."""

    def __init__(self) -> None:
        self.scratch = os.path.realpath(tempfile.mkdtemp(prefix="tess-"))
        self.hidden: set[str] = set()  # the paths that a likeness lacks
        self._ours: set[str] = set()
        self._shown: list[str] = []

    def own(self, folder: str) -> None:
        """Make a folder, or make it writable."""
        if (folder := os.path.realpath(folder)) in self._ours or is_within(folder, self._shown):
            return
        if not os.path.isdir(folder):
            self.own(os.path.dirname(folder))
            os.mkdir(folder)
        else:
            entries = [entry for entry in os.scandir(folder) if entry.path not in self.hidden]
            likeness = tempfile.mkdtemp(dir=self.scratch)
            mount(likeness, likeness)
            mount("", likeness, _UNBINDABLE)  # or a folder above it would bring it into itself
            for entry in entries:
                here = os.path.join(likeness, entry.name)
                with suppress(FileNotFoundError):  # it has just gone
                    if entry.is_symlink():
                        os.symlink(os.readlink(entry), here)
                    else:
                        os.mkdir(here) if entry.is_dir() else Path(here).touch()
                        mount(entry.path, here)
            mount("", likeness, _PRIVATE)
            os.chdir(likeness)
            if folder == "/":
                call("syscall", _PIVOT_ROOT.get(platform.machine(), -1), ".", ".")
            call("umount2", ".", _DETACH) if folder == "/" else mount(likeness, folder, _MOVE)
        self._ours.add(folder)

    def link(self, path: str, target: str) -> None:
        if not os.path.lexists(path):
            self.own(os.path.dirname(path))
            os.symlink(target, path)

    def show(self, path: str, copy: str) -> None:
        if is_within(path := os.path.realpath(path), self._shown):
            return
        if not os.path.exists(path):
            self.own(os.path.dirname(path))
            os.mkdir(path) if os.path.isdir(copy) else Path(path).touch()
        mount(copy, path)
        self._shown.append(path)


def _has_files(folder: str) -> bool:
    with suppress(OSError):
        return any(not entry.is_dir() for entry in os.scandir(folder))
    return False


def enter(places: Layout, sources: Iterable[Source], installed: dict[str, str]) -> dict[str, str]:
    """Go to the caller's folder. Return the folders that stand for others of the caller's, each with that one.

    `installed` has the job's folders of own packages that are in its software, by the caller's.
    """
    start, home = os.getcwd(), os.path.expanduser("~")
    has_own_home = os.path.dirname(home) == os.path.dirname(start)  # and none from env=
    try:
        builder = _Builder()
        unshare()
    except OSError as error:
        print(f"tess: this machine cannot show sent files at the caller's paths: {error}", file=sys.stderr)
        return {start: places.working, home: places.home}
    copies = installed | {path: os.path.join(start, name) for path, name in places.sent.items()}
    for i, source in enumerate(source for source in sources if source.file):
        Path(copy := f"{builder.scratch}/{i}.py").write_text(source.text, "utf-8")
        copies.setdefault(os.path.abspath(source.file or ""), copy)
    working, their_home = (_TWINS * _has_files(folder) + folder for folder in (places.working, places.home))
    for top in ("", *[_TWINS] * (working != places.working or their_home != places.home)):
        for path, target in places.links.items():
            with suppress(OSError):  # the folder is closed, and the ledger tells if that matters
                builder.link(top + path, target)
        for path in sorted(copies, key=lambda path: (copies[path].startswith(builder.scratch), len(path))):
            with suppress(OSError):
                builder.show(top + path, copies[path])
    try:
        builder.own(working)
    except OSError:
        builder.own(working := _TWINS + places.working)
    whole = {name for path, name in places.sent.items() if is_within(places.working, [path])}
    for name in set(os.listdir(start)) - whole - {os.path.basename(sys.argv[0])}:
        if not os.path.lexists(path := os.path.join(working, name)):
            builder.link(path, os.path.join(start, name)) if whole else builder.show(path, os.path.join(start, name))
    with suppress(OSError):
        if has_own_home:
            builder.own(their_home)
            os.environ["HOME"] = their_home
    os.chdir(working)
    return {_TWINS: ""}


def make_room(paths: Iterable[str]) -> None:
    """Let a process that has entered make these paths, and hide what its machine shows there."""
    start, builder = os.getcwd(), _Builder()
    builder.hidden = {os.path.join(os.path.realpath(os.path.dirname(path)), os.path.basename(path)) for path in paths}
    for folder in sorted({os.path.dirname(path) for path in builder.hidden}):
        builder.own(folder)
    os.chdir(start)
