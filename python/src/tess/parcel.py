"""The one file that tess.map sends: a zip application with the user's functions, this package and cloudpickle."""

import linecache
import marshal
import pickle
import site
import sys
import sysconfig
import zipfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from importlib.machinery import SourceFileLoader
from importlib.util import MAGIC_NUMBER
from pathlib import Path
from types import ModuleType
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


def write(folder: Path, fn: Callable[..., Any], reduce: Callable[..., Any], reading: Reading) -> Path:
    """Write the application. The same functions give the same bytes, as a task's key requires."""
    import cloudpickle  # here, so that a program that only calls steps() does not need it

    own = list(_own_modules())
    with ExitStack() as restore:
        for module in own:
            if module.__name__ not in cloudpickle.list_registry_pickle_by_value():
                cloudpickle.register_pickle_by_value(module)
                restore.callback(cloudpickle.unregister_pickle_by_value, module)
        try:
            members = {"fn": cloudpickle.dumps((fn, reading)), "reduce": cloudpickle.dumps(reduce)}
        except (pickle.PicklingError, TypeError) as error:
            raise UsageError(f"the function refers to something that cannot be sent: {error}") from error
    # Tracebacks quote the files that the functions came from.
    files = {module.__file__ for module in own} | {
        f.__code__.co_filename for f in (fn, reduce) if hasattr(f, "__code__")
    }
    used = [name for name in files if name and any(name.encode() in data for data in members.values())]
    members["sources"] = pickle.dumps({name: linecache.getlines(name) for name in sorted(used)})
    members["__main__.py"] = MAIN.format(version=sys.version_info[:2]).encode()
    for package in (Path(__file__).parent, Path(cloudpickle.__file__).parent):
        members |= {f"{package.name}/{path.name}c": _compiled(path) for path in sorted(package.glob("*.py"))}
    with zipfile.ZipFile(folder / NAME, "w") as archive:
        for name, data in members.items():
            archive.writestr(zipfile.ZipInfo(name), data)
    return folder / NAME


def _compiled(source: Path) -> bytes:
    """Return a .pyc file that needs no source. Nothing in a zip is cached, so each start would compile it again."""
    code = SourceFileLoader(source.stem, str(source)).get_code(source.stem)
    unchecked_hash = (1).to_bytes(4, "little") + bytes(8)
    return MAGIC_NUMBER + unchecked_hash + marshal.dumps(code)


def read(name: str) -> Any:
    """Unpickle a member of the application that is running."""
    with zipfile.ZipFile(Path(__file__).parents[1]) as archive:
        return pickle.loads(archive.read(name))


def _own_modules() -> Iterator[ModuleType]:
    """Yield the imported modules that are not installed, and so will not be where the job runs."""
    installed = (sysconfig.get_path("stdlib"), *site.getsitepackages(), site.getusersitepackages())
    for name, module in list(sys.modules.items()):
        path = vars(module).get("__file__") if type(module) is ModuleType else None
        if (
            not isinstance(path, str)
            or not path.endswith(".py")
            or name != module.__name__
            or name.partition(".")[0] == "tess"
        ):
            continue
        if not path.startswith(installed) and not {"site-packages", "dist-packages"} & set(Path(path).parts):
            yield module
