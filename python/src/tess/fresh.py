"""Runs a script for each step in a child that is forked after the slow imports and ends by Python's exit."""

import ast
import builtins
import ctypes
import functools
import hashlib
import importlib
import importlib.util
import mmap
import os
import re
import shutil
import signal
import stat
import sys
import tempfile
import uuid
import warnings
from collections.abc import Iterator
from contextlib import suppress
from importlib.machinery import SourceFileLoader
from pathlib import Path
from typing import TypeAlias

from tess.protocol import STEP, steps_while

# Slow to import, and known to keep nothing from then that should differ between runs, but for what renew draws again.
SHAREABLE = {"ROOT", "awkward", "boost_histogram", "hist", "numba", "numpy", "pandas", "scipy", "uproot", "vector"}
SHAREABLE |= {"iminuit", "pyhf"}
PR_SET_CHILD_SUBREAPER = 36
TEMPORARY = ["/tmp", "/var/tmp", "/dev/shm"]

Files: TypeAlias = dict[Path, tuple[int, ...]]


def run_steps() -> None:
    """Serve steps with the script that sys.argv names. This returns in each child, for it to exit."""
    script = os.path.abspath(sys.argv[0])
    if "TESS_ASK" not in os.environ:
        os.execv(sys.executable, [sys.executable, *sys.argv])
    sys.path[0] = os.path.dirname(os.path.realpath(script))
    source = Path(script).read_bytes()
    for name in _shareable_imports(source, sys.path[0]):
        with suppress(ImportError):  # the script meets it itself, unless the name is no module
            importlib.import_module(name)
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)  # so that what a step leaves running is seen
    work = Path(os.environ["TESS_ASK"]).parents[2] / "work"  # the command may have left it
    folders = list({work, Path.cwd(), Path.home(), Path(os.environ.get("TMPDIR") or work)})
    undated = any(map(_hides_mapped_writes, folders))
    given, elsewhere = _files(folders), _temporary()
    hashes = _hashes(given) if undated else {}
    reads = stat.S_IFMT(os.fstat(0).st_mode)
    start = os.lseek(0, 0, os.SEEK_CUR) if reads == stat.S_IFREG else None
    loop = steps_while(lambda: given.keys() <= _files(folders).keys())  # the pilot may take set-up files as outputs
    for _ in loop:
        if start is not None:
            os.lseek(0, start, os.SEEK_SET)
        for path in sorted(_files(folders).keys() - given.keys(), reverse=True):
            shutil.rmtree(path) if stat.S_ISDIR(path.lstat().st_mode) else path.unlink()
        with warnings.catch_warnings(action="ignore", category=DeprecationWarning):  # of the libraries' idle threads
            child = os.fork()
        if child == 0:
            loop.close()
            return _become(script, source)
        if code := os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]):
            end_with(code)
        left = _files(folders)
        locked = any(stat.S_ISDIR(left[path][1]) and ~left[path][1] & 0o700 for path in left.keys() - given.keys())
        spent = reads == stat.S_IFIFO
        changed = not given.items() <= left.items() or (undated and _hashes(given) != hashes)
        if locked or spent or changed or _temporary() != elsewhere or has_children():
            os._exit(0)  # the pilot starts the program again, in a clean folder


def _shareable_imports(source: bytes, own_folder: str) -> Iterator[str]:
    """Yield those that come before any code of the user's has run, which might set what an import depends on."""
    find_spec = functools.cache(importlib.util.find_spec)  # which raises for ROOT, once that is imported
    for statement in ast.parse(source).body:
        match statement:
            case ast.Import(names=aliases):
                names = [alias.name for alias in aliases]
            case ast.ImportFrom(module=str(module), level=0):
                names = [module]
            case ast.Expr(value=ast.Constant()):
                continue
            case _:
                return
        for name in names:
            top = name.partition(".")[0]
            spec = find_spec(top)
            if spec is None or (spec.origin or own_folder + os.sep).startswith(own_folder + os.sep):
                return
            if top in SHAREABLE:
                yield name
            elif top not in sys.stdlib_module_names:
                return


def _files(folders: list[Path]) -> Files:
    """Describe all that is in the folders, well enough to see any change to it."""
    found: Files = {}
    for folder in folders:
        for parent, inner, files in os.walk(folder):
            for path in (Path(parent, name) for name in inner + files):
                info = path.lstat()
                changed = 0 if stat.S_ISDIR(info.st_mode) else info.st_ctime_ns
                found[path] = (info.st_ino, info.st_mode, changed and info.st_size, changed)
    return found


def _hides_mapped_writes(folder: Path) -> bool:
    """Tell whether a file's date misses a write to a mapped page that was read before, as on tmpfs."""
    try:
        with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
            file.write(b"0")
            os.utime(file.fileno(), (0, 0))
            with mmap.mmap(file.fileno(), 1) as mapped:
                mapped[0] += 1
            return os.fstat(file.fileno()).st_mtime == 0
    except OSError:
        return folder.exists()  # a folder that takes no new file may hold one that can be written


def _hashes(files: Files) -> dict[Path, bytes]:
    found = {}
    for path in (path for path, (_, mode, *_) in files.items() if stat.S_ISREG(mode)):
        with suppress(PermissionError), path.open("rb") as file:
            found[path] = hashlib.file_digest(file, "sha256").digest()
    return found


def _temporary() -> set[str]:
    """Name this user's files in the usual temporary folders. They are not cleaned, as a machine may share them."""
    found = set()
    for folder in TEMPORARY:
        with suppress(OSError), os.scandir(folder) as entries:
            found |= {entry.path for entry in entries if entry.stat(follow_symlinks=False).st_uid == os.getuid()}
    return found


def renew() -> None:
    """Draw again what the shared imports draw once in each process."""
    if "numpy.random" in sys.modules:
        sys.modules["numpy.random"].seed()
    if "ROOT" in sys.modules and (library := re.search(r"/.*/libCore\.so.*", Path("/proc/self/maps").read_text())):
        ctypes.CDLL(None).srandom(ctypes.c_uint(int.from_bytes(os.urandom(4))))
        # This title tells merged TRefs apart. Using PyROOT here would end its set-up before the script's options.
        core = ctypes.CDLL(library[0])
        session, set_title = core["_ZN10TProcessID19GetSessionProcessIDEv"], core["_ZN6TNamed8SetTitleEPKc"]
        session.restype = ctypes.c_void_p
        set_title(ctypes.c_void_p(session()), str(uuid.uuid4()).encode())


def _become(script: str, source: bytes) -> None:
    """Run the script in the interpreter's own __main__, so that the exit treats its objects as it always does."""
    del os.environ["TESS_ASK"], os.environ[STEP]
    renew()
    main = vars(sys.modules["__main__"])
    main.clear()
    main |= dict.fromkeys(["__doc__", "__package__", "__spec__", "__cached__"])
    main |= {"__name__": "__main__", "__file__": script, "__builtins__": builtins, "__annotations__": {}}
    main["__loader__"] = SourceFileLoader("__main__", script)
    exec(compile(source, script, "exec", dont_inherit=True), main)


def end_with(code: int) -> None:
    """End as a child has, with a status or by a signal."""
    if code < 0:
        with suppress(OSError):  # SIGKILL has no handler to reset
            signal.signal(-code, signal.SIG_DFL)
        signal.raise_signal(-code)
    os._exit(code if code >= 0 else 128 - code)


def has_children() -> bool:
    with suppress(ChildProcessError):
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
        return True
    return False
