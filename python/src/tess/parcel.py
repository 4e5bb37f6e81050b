"""The one file that tess.map sends: a zip application with the user's functions, this package and cloudpickle."""

import io
import linecache
import marshal
import pickle
import sys
import zipfile
from collections.abc import Callable
from importlib.machinery import SourceFileLoader
from importlib.util import MAGIC_NUMBER
from pathlib import Path
from typing import Any, NamedTuple

from tess import rootsums
from tess.chunk import Chunk
from tess.command import UsageError

NAME = "tess-map.pyz"
RUNNING = Path(__file__).absolute().parents[1]  # in a job, the application
TAKES_EMPTY_FILES = "tess_takes_empty_files"  # an attribute of a function that reads `chunk.url` itself
BRINGS = "tess_brings"  # an attribute of a call, with the paths that it makes as they are at home

# A pickled function is byte code, which another version of Python would misread.
MAIN = """\
import sys

if sys.version_info[:2] != {version}:
    sys.exit("tess.map was called in Python %d.%d, and the job has %d.%d" % ({version} + sys.version_info[:2]))
from tess.{module} import main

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


class Work(NamedTuple):
    fn: Callable[..., Any]
    reduce: Callable[[Any, Any], Any] | None
    setup: Callable[[], object] | None
    reading: Reading
    check: bool
    takes_chunk: bool = False
    is_delivered: bool = False  # so that nobody may call result(), which would refuse a wrong sum

    def call(self, events: Any, chunk: Chunk) -> Any:
        """Jobs and witnesses both call the function through this."""
        return rootsums.settled(self.fn(events, chunk=chunk) if self.takes_chunk else self.fn(events))


def pickled(value: object, send: list[str], has_setup: bool, repeatable: bool = False) -> Any:
    """Return the sending.Sent of a value."""
    from tess import sending  # here, so that a program that only calls steps() does not need cloudpickle

    try:
        return sending.dumps(value, send, repeatable, has_setup)
    except (pickle.PicklingError, TypeError) as error:
        raise UsageError(f"the function refers to something that cannot be sent: {error}") from error


def write(work: Work, send: list[str], repeatable: bool) -> tuple[bytes, Any]:
    """Return the application, and the sending.Sent that is in it."""
    sent = pickled(work, send, work.setup is not None, repeatable)
    # Tracebacks quote the files that the functions came from.
    files = sorted({f.__code__.co_filename for f in list[Any](work) if hasattr(f, "__code__")})
    members = {"functions": sent.data, "sources": pickle.dumps({name: linecache.getlines(name) for name in files})}
    return application("worker", members), sent


def application(module: str, members: dict[str, bytes]) -> bytes:
    """Return a zip application that has those members, and runs the main function of one of this package's modules."""
    import cloudpickle

    members = members | {"__main__.py": MAIN.format(version=sys.version_info[:2], module=module).encode()}
    for package in (Path(__file__).parent, Path(cloudpickle.__file__).parent):
        members |= {f"{package.name}/{path.name}c": _compiled(path) for path in sorted(package.glob("*.py"))}
    with zipfile.ZipFile(out := io.BytesIO(), "w") as archive:
        for name, data in members.items():
            archive.writestr(zipfile.ZipInfo(name), data)
    return out.getvalue()


def _compiled(source: Path) -> bytes:
    """Return a .pyc file that needs no source. Nothing in a zip is cached, so each start would compile it again."""
    code = SourceFileLoader(source.stem, str(source)).get_code(source.stem)
    unchecked_hash = (1).to_bytes(4, "little") + bytes(8)
    return MAGIC_NUMBER + unchecked_hash + marshal.dumps(code)


def read(name: str) -> bytes:
    """Return a member of the application that is running."""
    with zipfile.ZipFile(RUNNING) as archive:
        return archive.read(name)
