"""The one file that tess.map sends: a zip application with the user's functions, this package and cloudpickle."""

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

from tess.command import UsageError

NAME = "tess-map.pyz"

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


def write(
    folder: Path,
    fn: Callable[..., Any],
    reduce: Callable[..., Any],
    reading: Reading,
    send: list[str],
    repeatable: bool,
) -> dict[str, type]:
    """Write the application, and return the classes that are in it. See sending.dumps."""
    import cloudpickle  # here, so that a program that only calls steps() does not need it

    from tess import sending

    try:
        functions, classes = sending.dumps((fn, reduce, reading), send, repeatable)
    except (pickle.PicklingError, TypeError) as error:
        raise UsageError(f"the function refers to something that cannot be sent: {error}") from error
    # Tracebacks quote the files that the functions came from.
    files = sorted({f.__code__.co_filename for f in (fn, reduce) if hasattr(f, "__code__")})
    members = {"functions": functions, "sources": pickle.dumps({name: linecache.getlines(name) for name in files})}
    members["__main__.py"] = MAIN.format(version=sys.version_info[:2]).encode()
    for package in (Path(__file__).parent, Path(cloudpickle.__file__).parent):
        members |= {f"{package.name}/{path.name}c": _compiled(path) for path in sorted(package.glob("*.py"))}
    with zipfile.ZipFile(folder / NAME, "w") as archive:
        for name, data in members.items():
            archive.writestr(zipfile.ZipInfo(name), data)
    return classes


def _compiled(source: Path) -> bytes:
    """Return a .pyc file that needs no source. Nothing in a zip is cached, so each start would compile it again."""
    code = SourceFileLoader(source.stem, str(source)).get_code(source.stem)
    unchecked_hash = (1).to_bytes(4, "little") + bytes(8)
    return MAGIC_NUMBER + unchecked_hash + marshal.dumps(code)


def read(name: str) -> bytes:
    """Return a member of the application that is running."""
    with zipfile.ZipFile(Path(__file__).parents[1]) as archive:
        return archive.read(name)
