"""Which of the caller's files a function reads when it is repeated at home, from compiled code and other programs too.

A job cannot tell why such code has listed a folder, nor without a tracer what it has missed. What it reads here can.
"""

import ctypes
import os
import re
import struct
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path

from tess import ledger
from tess.places import is_within

_READ, _CHANGED, _IS_FOLDER, _OVERFLOW = 0x11, 0x38A, 0x40000000, 0x4000  # inotify's events
_MOST_WATCHES = 2000
_LOADED = re.compile(r"\.(pyc?|so[.\d]*|pcm|rootmap)$|/(matplotlibrc|rootlogon\.C|pyproject\.toml|setup\.cfg)$|-info/")


def _watched(lacks: Iterable[ledger.Lack]) -> Iterator[str]:
    """Yield the files and folders that a job lacked, but for software and what only this session's variables name."""
    named = [*sys.path, *(part for text in os.environ.values() for part in text.split(os.pathsep))]
    for path in ledger.unseen(lacks):
        if not any(is_within(name, [path]) for name in named):
            yield from (folder for folder, _, _ in os.walk(path)) if os.path.isdir(path) else [path]


def _events(watcher: int, paths: dict[int, str]) -> Iterator[tuple[str, int]]:
    with suppress(BlockingIOError):
        while data := os.read(watcher, 1 << 16):
            while data:
                number, mask, _, length = struct.unpack_from("iIII", data)
                name, data = os.fsdecode(data[16 : 16 + length].rstrip(b"\0")), data[16 + length :]
                yield os.path.join(paths.get(number, ""), name).rstrip("/"), mask


def lacked(work: Callable[[], object], lacks: Iterable[ledger.Lack]) -> str:
    """In a shielded fork, return one of the lacked files that `work` reads and does not write, or nothing."""
    libc, bait = ctypes.CDLL(None), os.path.abspath("tess-bait")
    try:
        Path(bait).write_bytes(bytes(64))  # only an overlay takes this, and other processes' reads do not show in one
    except OSError:
        return ""
    if (watcher := libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)) < 0:
        return ""
    watched = (bait, *islice(_watched(lacks), _MOST_WATCHES))
    paths = {libc.inotify_add_watch(watcher, os.fsencode(path), _READ | _CHANGED): path for path in watched}
    if len(paths) > 1:
        work()
    events = [(path, mask) for path, mask in _events(watcher, paths) if not mask & _IS_FOLDER]
    read = {path for path, mask in events if mask & _READ} - {path for path, mask in events if mask & _CHANGED}
    if bait in read or any(mask & _OVERFLOW for _, mask in events):  # ROOT looks into every file for a library
        return ""
    return min((path for path in read if not _LOADED.search(path)), default="")
