"""Runs code in a fork, which may hang on a lock that another thread held, and so has a time limit."""

import ctypes
import fcntl
import gc
import os
import re
import signal
import stat
import sys
import tempfile
import warnings
from collections.abc import Callable
from contextlib import suppress
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Any

from tess.places import call, mount, unshare

_MOUNT_SETATTR, _AT_RECURSIVE, _READ_ONLY = 442, 0x8000, (ctypes.c_uint64 * 4)(1)
_NEW_NETWORK = 0x40000000


class Failed(Exception):
    """A fork gave no answer."""


class Lost(Failed):
    """A fork ended, or ran out of time."""


class Ended(Lost):
    """A fork ended."""


def _detach(keep: int) -> None:
    """Share nothing with the parent: no place in a file, no end of a pipe, no terminal and no handler."""
    gc.freeze()
    os.setsid()
    signal.set_wakeup_fd(-1)
    for kind in (signal.SIGALRM, signal.SIGCHLD, signal.SIGINT, signal.SIGTERM):
        signal.signal(kind, signal.SIG_DFL)
    sys.settrace(None)
    nowhere = os.open(os.devnull, os.O_RDWR)
    for number in {0, 1, 2, *map(int, os.listdir("/dev/fd"))} - {keep, nowhere}:
        with suppress(OSError):  # the listing's own
            is_read = number > 2 and fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE != os.O_WRONLY
            place = os.lseek(number, 0, os.SEEK_CUR) if is_read and stat.S_ISREG(os.fstat(number).st_mode) else None
            again = os.dup(nowhere) if place is None else os.open(f"/dev/fd/{number}", os.O_RDONLY)
            os.lseek(again, place or 0, os.SEEK_SET)
            os.dup2(again, number, inheritable=number <= 2)
            os.close(again)
    sys.stdout = sys.stderr = open(nowhere, "w", closefd=False)  # noqa: SIM115


def _start(work: Callable[[Connection], object], alarm: int = 0) -> tuple[int, Connection]:
    ours, theirs = Pipe()
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):  # of threads
        child = os.fork()
    if child == 0:
        try:
            _detach(theirs.fileno())
            signal.alarm(alarm)  # in case the parent has gone by then
            work(theirs)
        finally:
            os._exit(0)
    theirs.close()
    return child, ours


def ask(connection: Connection, arguments: tuple[object, ...] | None, seconds: float) -> Any:
    answer: object = Ended("ended the fork that it ran in")
    with suppress(EOFError, OSError):
        if arguments:
            connection.send(arguments)
        late = Lost(f"had not ended after {seconds:.0f} s in a fork, which lacks the threads of its parent")
        answer = connection.recv() if connection.poll(seconds) else late
    if isinstance(answer, Failed):
        raise answer
    return answer


def _first_answer(child: int, connection: Connection, seconds: float, end: Callable[[int, int], None]) -> Any:
    try:
        return ask(connection, None, seconds)
    finally:
        for kill in (end, os.kill):
            with suppress(OSError):
                kill(child, signal.SIGKILL)
        with suppress(ChildProcessError):
            os.waitpid(child, 0)


def _outcome(work: Callable[..., Any], *arguments: object) -> Any:
    try:
        return work(*arguments)
    except BaseException as error:
        return error if isinstance(error, Failed) else Failed(f"raised {error!r}")


def run(work: Callable[[], Any], seconds: float) -> Any:
    """Return what `work` returns in a fork, and end whatever it has started."""
    child, connection = _start(lambda parent: parent.send(_outcome(work)), int(seconds) + 2)
    with connection:
        return _first_answer(child, connection, seconds, os.killpg)


def leave(work: Callable[..., Any]) -> Connection:
    """Leave a fork that answers each tuple of arguments, until the connection is closed or this process has gone."""

    def serve(connection: Connection) -> None:
        if not os.fork():  # so that this process has no child to wait for
            connection.send(None)
            while True:
                connection.send(_outcome(work, *connection.recv()))

    child, connection = _start(serve)
    _first_answer(child, connection, 10, os.kill)
    return connection


def shield(offline: bool = False) -> None:
    """Keep this process's writes from the machine's files. Those to the usual places go to memory, and others fail."""
    working = os.getcwd()
    folders = {os.path.realpath(f) for f in (working, os.path.expanduser("~"), tempfile.gettempdir(), "/tmp")}
    try:
        unshare()
        if offline:
            call("unshare", _NEW_NETWORK)
        call("syscall", _MOUNT_SETATTR, -1, "/", _AT_RECURSIVE, _READ_ONLY, ctypes.sizeof(_READ_ONLY))
        mount("tess", "/dev/shm", 0, "tmpfs")
    except OSError as error:
        raise Failed(f"cannot be run, since this machine could not keep its writes from your files ({error})") from None
    for folder, real in [(name, os.open(name, os.O_PATH)) for name in sorted(filter(os.path.isdir, folders))]:
        with suppress(OSError):  # it has mounts in it
            upper, work = (tempfile.mkdtemp(dir="/dev/shm") for _ in range(2))
            mount("tess", folder, 0, "overlay", f"userxattr,lowerdir=/dev/fd/{real},upperdir={upper},workdir={work}")
    os.chdir(working)
    if not os.access(tempfile.gettempdir(), os.W_OK):
        tempfile.tempdir = os.environ["TMPDIR"] = "/dev/shm"
    for line in Path("/proc/self/maps").read_text(errors="replace").splitlines():
        span, modes, *_, name = line.split(maxsplit=5)
        if modes == "rw-s" and name.startswith("/") and not name.startswith("/dev/"):  # as of np.memmap
            first, last = (int(address, 16) for address in span.split("-"))
            call("mprotect", first, last - first, 1)
        elif "x" in modes and re.search(r"/lib[gi]?omp", name):  # GNU's would wait for the parent's threads
            ctypes.CDLL(name).omp_set_num_threads(1)
    if getattr(sys.modules.get("numba.np.ufunc.parallel"), "_is_initialized", False):
        sys.modules["numba"].set_num_threads(1)
