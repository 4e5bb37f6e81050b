"""Runs code in a fork, which may hang on a lock that another thread held, and so has a time limit."""

import ctypes
import fcntl
import gc
import math
import os
import re
import select
import signal
import socket
import stat
import struct
import sys
import tempfile
import threading
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Any, NamedTuple

from tess.places import call, mount, unshare

_MOUNT_SETATTR, _AT_RECURSIVE, _READ_ONLY = 442, 0x8000, (ctypes.c_uint64 * 4)(1)
_NEW_NETWORK, _SOFT_PAUSE = 0x40000000, 1
_SET_INTERFACE, _LOOPBACK_UP = 0x8914, struct.pack("16sh22x", b"lo", 1)
_O_PATH = 0o10000000  # which os lacks in a Python that was built for an old C library, as many of conda's were
_TICK = 0.05  # seconds

_parent: Connection | None = None  # in a fork that `run` has made


class Failed(Exception):
    """A fork gave no answer."""


class _Allowance(NamedTuple):
    seconds: float


def allow(seconds: float) -> None:
    """In a fork that `run` has made, replace what is left of its time."""
    if _parent:
        signal.alarm(10 * int(seconds) + 60)  # in case the parent has gone by then
        _parent.send(_Allowance(seconds))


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


def _start(work: Callable[[Connection], object]) -> tuple[int, Connection]:
    ours, theirs = Pipe()
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):  # of threads
        child = os.fork()
    if child == 0:
        try:
            _detach(theirs.fileno())
            work(theirs)
        finally:
            os._exit(0)
    theirs.close()
    return child, ours


def _spent(process: int) -> Iterator[float]:
    """Yield the seconds that a process has computed or slept, so that a busy machine cuts nothing short."""
    slept = 0.0
    while True:
        state, fields = "Z", ["0"] * 12
        with suppress(OSError):  # a session that ignores its children has no zombies
            state, *fields = Path(f"/proc/{process}/stat").read_text().rpartition(") ")[2].split()
        slept += _TICK * (state not in "RD")  # which wait for a processor, and for the kernel
        yield slept + (int(fields[10]) + int(fields[11])) / os.sysconf("SC_CLK_TCK")


def ask(connection: Connection, arguments: tuple[object, ...] | None, seconds: float = math.inf, child: int = 0) -> Any:
    """Only a `child` has a time limit."""
    answer: object = Failed("ended the fork that it ran in")
    with suppress(EOFError, OSError):
        if arguments:
            connection.send(arguments)
        since = 0.0
        for spent in _spent(child) if child else iter(float, None):
            if connection.poll(_TICK if child else None):
                if not isinstance(message := connection.recv(), _Allowance):
                    answer = message
                    break
                since, seconds = spent, message.seconds
            elif spent - since > seconds:
                answer = Failed(f"had not ended after {seconds:.0f} s")
                break
    if isinstance(answer, Failed):
        raise answer
    return answer


def _first_answer(child: int, connection: Connection, seconds: float, end: Callable[[int, int], None]) -> Any:
    try:
        return ask(connection, None, seconds, child)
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

    def answer(parent: Connection) -> None:
        global _parent
        _parent = parent
        allow(seconds)
        parent.send(_outcome(work))

    child, connection = _start(answer)
    with connection:
        return _first_answer(child, connection, seconds, os.killpg)


@contextmanager
def every(seconds: float, work: Callable[[], object]) -> Iterator[None]:
    """Do something again and again meanwhile. It is in a fork, since this process may fork and so wants no thread."""

    def repeat(parent: Connection) -> None:
        while not parent.poll(seconds):
            _outcome(work)

    child, connection = _start(repeat)
    try:
        yield
    finally:
        connection.close()
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


def _open_mp() -> list[ctypes.CDLL]:
    names = re.findall(r" (/.*/lib[gi]?omp[-.\d][^/\s]*)$", Path("/proc/self/maps").read_text(errors="replace"), re.M)
    return [ctypes.CDLL(name) for name in set(names)]


def leave(work: Callable[..., Any]) -> Connection:
    """Leave a fork that answers each tuple of arguments, until the connection is closed or this process has gone.

    It finishes the work that it has been given all the same.
    """

    def serve(connection: Connection) -> None:
        if not os.fork():  # so that this process has no child to wait for
            connection.send(None)
            while True:
                connection.send(_outcome(work, *connection.recv()))

    for library in _open_mp():  # whose threads a fork would wait for; they start again when they are needed
        with suppress(AttributeError):
            library.omp_pause_resource_all(_SOFT_PAUSE)
    child, connection = _start(serve)
    _first_answer(child, connection, 10, os.kill)
    return connection


def _pass_on(port: int, parent: socket.socket) -> None:
    """Pass the connections to a socket that the parent sends on to a port of this process's loopback."""

    def pump(near: socket.socket) -> None:
        with suppress(OSError), near, socket.create_connection(("127.0.0.1", port)) as far:
            waiting, ends = select.poll(), {near.fileno(): (near, far), far.fileno(): (far, near)}
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                waiting.register(end, select.POLLIN)
            while data := (way := ends[waiting.poll()[0][0]])[0].recv(1 << 20):
                way[1].sendall(data)

    def accept(listener: socket.socket) -> None:
        while True:
            threading.Thread(target=pump, args=[listener.accept()[0]], daemon=True).start()

    listener = socket.socket(fileno=socket.recv_fds(parent, 1, 1)[1][0])
    threading.Thread(target=accept, args=[listener], daemon=True).start()
    parent.recv(1)  # which returns when the parent has ended


def _cut_off(port: int, relay: Connection | None) -> None:
    call("unshare", _NEW_NETWORK)
    with socket.socket() as listener:
        fcntl.ioctl(listener, _SET_INTERFACE, _LOOPBACK_UP)
        if relay:
            listener.bind(("127.0.0.1", port))
            listener.listen()
            socket.send_fds(way := socket.socket(fileno=os.dup(relay.fileno())), [b"+"], [listener.fileno()])
            way.detach()  # so that it stays open


def shield(port: int = 0, working: str = "") -> Callable[[], None]:
    """Keep this process's writes from the machine's files. The usual ones go to memory.

    Return what keeps it from the network too, but for one port on loopback. A `working` folder that has been
    removed is made anew, for this process alone.
    """
    working = working or os.getcwd()
    nearest = next(filter(os.path.isdir, [working, *map(str, Path(working).parents)]))
    relay = _start(lambda parent: _pass_on(port, socket.socket(fileno=parent.fileno())))[1] if port else None
    folders = {os.path.realpath(f) for f in (nearest, os.path.expanduser("~"), tempfile.gettempdir(), "/tmp")}
    try:
        unshare()
        call("syscall", _MOUNT_SETATTR, -1, "/", _AT_RECURSIVE, _READ_ONLY, ctypes.sizeof(_READ_ONLY))
        mount("tess", "/dev/shm", 0, "tmpfs")
    except OSError as error:
        raise Failed(f"cannot be run, since this machine could not keep its writes from your files ({error})") from None
    for folder, real in [(name, os.open(name, _O_PATH)) for name in sorted(filter(os.path.isdir, folders))]:
        with suppress(OSError):  # it has mounts in it
            upper, work = (tempfile.mkdtemp(dir="/dev/shm") for _ in range(2))
            mount("tess", folder, 0, "overlay", f"userxattr,lowerdir=/dev/fd/{real},upperdir={upper},workdir={work}")
    os.makedirs(working, exist_ok=True)
    os.chdir(working)
    if not os.access(tempfile.gettempdir(), os.W_OK):
        tempfile.tempdir = os.environ["TMPDIR"] = "/dev/shm"
    for line in Path("/proc/self/maps").read_text(errors="replace").splitlines():
        span, modes, *_, name = line.split(maxsplit=5)
        if modes == "rw-s" and name.startswith("/") and not name.startswith("/dev/"):  # as of np.memmap
            first, last = (int(address, 16) for address in span.split("-"))
            call("mprotect", first, last - first, 1)
    for library in _open_mp():  # as in a job
        library.omp_set_num_threads(1)
    if getattr(sys.modules.get("numba.np.ufunc.parallel"), "_is_initialized", False):
        sys.modules["numba"].set_num_threads(1)
    return lambda: _cut_off(port, relay)
