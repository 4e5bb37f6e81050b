"""The one way to a job: a zip application with the user's functions, this package and cloudpickle."""

import functools
import hashlib
import io
import json
import linecache
import marshal
import os
import pickle
import sys
import zipfile
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from importlib.machinery import SourceFileLoader
from importlib.util import MAGIC_NUMBER
from pathlib import Path
from types import FunctionType
from typing import Any, NamedTuple

import cloudpickle

from tess import chunk, fresh, joins, modules, rootsums, sending, skims
from tess.command import Refusal, UsageError

NAME, FUNCTIONS, RESULT = "tess-map.pyz", "functions", "result.pickle"
IMPORTS = "imports"  # the member with the modules that a starter is to import, and those that it must not have
FOR_MAPS = "numpy.random", "numpy.ma", "awkward", "uproot", "tess.source"
RUNNING = Path(__file__).absolute().parents[1]  # in a job, the application
# An attribute of a function that reads `chunk.url` itself, and is called for empty files too.
READS = "tess_reads"
BRINGS = "tess_brings"  # an attribute of a call, with the paths that it takes to its job, and those only from it
EXIT_FINAL = 86  # given as --final-exit, so the grid does not try such a job again
_TRACES = "tess=trace"  # the tag of the pilots that do
# glibc then keeps the memory of one chunk's arrays for the next, and a set of texts has one order in all jobs.
_VARIABLES = {"MALLOC_MMAP_THRESHOLD_": str(32 << 20), "MALLOC_TRIM_THRESHOLD_": str(256 << 20), "PYTHONHASHSEED": "0"}

# A pickled function is byte code, which another version of Python would misread.
MAIN = """\
import sys

if sys.version_info[:2] != {version}:
    sys.exit("tess.map was called in Python %d.%d, and the job has %d.%d" % ({version} + sys.version_info[:2]))
from tess.worker import main

main()
"""


class Reading(NamedTuple):
    """What the function is given of each file."""

    tree: str
    columns: list[str] | None
    chunk_size: int | str
    starts_small: bool = False  # whether a process cuts an early range short, to send it home
    optional: tuple[str, ...] = ()  # columns that a file may lack
    friends: tuple[str, ...] = ()
    used: tuple[str, ...] | None = None  # with no columns: all the names that the function can ask for
    cuts: bool = False  # whether it then needs a flat column too, as columns.py explains


class Given(NamedTuple):
    """What one call gets."""

    events: Any = None
    about: chunk.Chunk = chunk.Chunk()
    files: Sequence[Path] = ()


class Work(NamedTuple):
    fn: Callable[..., Any]
    setup: Callable[[], object] | None
    check: bool
    reading: Reading | None = None  # of a map
    reduce: Callable[[Any, Any], Any] | None = None
    takes_chunk: bool = False
    given: tuple[object, ...] = ()  # the random generators among a call's arguments that no other call has had
    writes: str = ""  # the name of a map's skim

    def call(self, given: Given) -> Any:
        """Jobs and the session both call the function through this, or through `part`."""
        return joins.plain(self.fn(*given.files))

    def part(self, given: Given, own: Container[str], keep: Callable[[Any], object] = id) -> joins.Part:
        """`keep` gets the events of a skim."""
        read = len(given.events) if self.writes else 0
        answer = rootsums.settled(self.fn(given.events, **{"chunk": given.about} if self.takes_chunk else {}))
        if self.writes:
            events, rest = skims.split(answer, read, self.writes)
            keep(events)
            return joins.split(rest | {skims.SUMS: joins.Sum(skims.sums(events) if self.check else {})}, own)
        if self.reduce and joins.plain(answer) is not answer:
            raise Refusal("the function declares how its values are joined, and so must be mapped with no reduce=")
        return joins.Part(answer, "") if self.reduce else joins.split(answer, own)


def paths(send: Any) -> list[str]:
    return [os.fsdecode(path) for path in ([send] if isinstance(send, str | os.PathLike) else send or [])]


def interpreter(python: str | None, software: str | None, options: Mapping[str, Any]) -> str:
    if python or software or "image" in options:
        return python or "python3"
    if sys.platform != "linux":
        raise UsageError("jobs run on Linux, and cannot use this session's Python: give software= or image=")
    return os.path.abspath(sys.executable)


def starter(python: str, imports: str | Sequence[str]) -> list[str]:
    """Return the command of a process that forks jobs. It serves other tasks too, if they have the same package.

    They must also name the same `imports`, since those may change other packages.
    """
    return [python, NAME, "start", _package()[1], *sorted(set(paths(imports)))]


def imports(wanted: Iterable[str], barred: Iterable[str]) -> dict[str, bytes]:
    return {IMPORTS: json.dumps([sorted(set(wanted)), sorted(set(barred))]).encode()}


def early(sent: sending.Sent, repeatable: bool = False) -> tuple[set[str], set[str]]:
    """Return the modules that a job may import before any code of the user's has run, and the packages that it may not.

    That code may set a variable that an import reads. It has not if the session has the package, and sends no variable.
    What is `repeatable` must not depend on the session's other imports.
    """
    packages = fresh.SHAREABLE - {"ROOT"}  # which reads the working folder, and starts threads
    barred = {name.partition(".")[0] for name in sent.plan.sources}
    known = {"numpy", *FOR_MAPS} if repeatable else sys.modules.keys()
    barred |= packages if sent.plan.environment else packages.intersection(sent.modules) - known
    return {name for name in sent.modules if name.partition(".")[0] in packages - barred and name in known}, barred


def traced(options: Mapping[str, Any]) -> dict[str, Any]:
    """Return the options that send jobs to pilots that trace, and have those record the names that they look up."""
    env, require = options.get("env") or {}, options.get("require") or []
    if str(env.get("TESS_TRACE")) == "0" or "TESS_LEDGER" in env:
        raise UsageError("a Python function must be traced, so leave TESS_TRACE and TESS_LEDGER out of env=")
    env = {**_VARIABLES, "TESS_LEDGER": "1", **env}
    return {"env": env, "require": [*paths(require), _TRACES], "final_exit": EXIT_FINAL}


def pickled(work: Work, send: list[str], repeatable: bool = False) -> tuple[sending.Sent, dict[str, bytes]]:
    """Also return the members of an application that runs it."""
    try:
        sent = sending.dumps(work, send, repeatable, work.setup is not None)
    except (pickle.PicklingError, TypeError) as error:
        raise UsageError(f"the function refers to something that cannot be sent: {error}") from error
    for name in sent.plan.sources:
        modules.sent.setdefault(name, set())
    for fn in (work.fn, getattr(work.fn, "func", None), work.reduce):  # a lambda may be gone when its result comes
        if isinstance(fn, FunctionType):
            modules.sent.setdefault(fn.__module__, set()).add(fn.__code__)
    # Tracebacks quote the files that the functions came from.
    codes = (f.__code__ for f in list[Any](work) if hasattr(f, "__code__"))
    sources = {modules.file_of(code): linecache.getlines(code.co_filename) for code in codes}
    return sent, {FUNCTIONS: sent.data, "sources": pickle.dumps(sources)}


def application(members: dict[str, bytes]) -> bytes:
    members = {**_package()[0], "prelude": b"", "sources": pickle.dumps({}), **imports((), ()), **members}
    with zipfile.ZipFile(out := io.BytesIO(), "w") as archive:
        for name, data in members.items():
            archive.writestr(zipfile.ZipInfo(name), data)
    return out.getvalue()


@functools.cache
def _package() -> tuple[dict[str, bytes], str]:
    """Return the members that all applications have, and a digest of their sources."""
    members = {"__main__.py": MAIN.format(version=sys.version_info[:2]).encode()}
    digest = hashlib.sha256(members["__main__.py"])
    for package in (Path(__file__).parent, Path(cloudpickle.__file__).parent):
        for path in sorted(package.glob("*.py")):
            members[f"{package.name}/{path.name}c"] = _compiled(path)
            digest.update(path.read_bytes())
    return members, digest.hexdigest()[:16]


def _compiled(source: Path) -> bytes:
    """Return a .pyc file that needs no source. Nothing in a zip is cached, so each start would compile it again."""
    code = SourceFileLoader(source.stem, str(source)).get_code(source.stem)
    unchecked_hash = (1).to_bytes(4, "little") + bytes(8)
    return MAGIC_NUMBER + unchecked_hash + marshal.dumps(code)


def has(name: str) -> bool:
    with zipfile.ZipFile(RUNNING) as archive:
        return name in archive.namelist()


def read(name: str) -> bytes:
    """Return a member of the application that is running."""
    with zipfile.ZipFile(RUNNING) as archive:
        return archive.read(name)
