"""The user's own modules: finding them at home, and importing them from their sources in a job."""

import dis
import functools
import importlib.util
import linecache
import os
import re
import site
import sys
import threading
from collections.abc import Callable, Iterator, Sequence
from importlib.abc import Loader, MetaPathFinder
from importlib.machinery import ModuleSpec, SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any, NamedTuple

shared: set[str] = set()  # in a starter's fork, the modules that it came with
_LOCKS = (type(threading.Lock()), type(threading.RLock()))
_IMPORTS_OWN = {"__builtins__", "__cached__", "__file__", "__loader__", "__path__", "__spec__", "__warningregistry__"}


class Source(NamedTuple):
    """An own module. A folder with no __init__.py has no file."""

    file: str | None
    text: str
    is_package: bool
    imported: bool  # whether the caller had imported it, so that its globals are sent too

    def code(self) -> CodeType:
        return compile(self.text, self.file or "", "exec", dont_inherit=True)

    def is_in(self, file: Path) -> bool:
        return file.is_file() and _text(file) == self.text


@functools.cache
def _recorded(folder: Path) -> frozenset[str]:
    """Return the files that `pip install --target` has put in a folder."""
    records = (record.read_text(errors="replace") for record in folder.glob("*.dist-info/RECORD"))
    return frozenset(line.partition(",")[0] for record in records for line in record.splitlines())


@functools.cache
def _installed(path: str) -> bool:
    places = [os.path.dirname(os.__file__), *site.getsitepackages(), site.getusersitepackages(), "/cvmfs/"]
    places += [os.path.join(root, "lib", "") for root in [os.environ.get("ROOTSYS")] if root]
    if path.startswith(tuple(places)) or {"site-packages", "dist-packages"} & set(Path(path).parts):
        return True
    return any(str(Path(path).relative_to(folder)) in _recorded(folder) for folder in Path(path).parents)


def is_own(name: str, file: object, folders: Sequence[str]) -> bool:
    """Tell whether a module is not installed, and so will not be where the job runs."""
    if name.partition(".")[0] in ("tess", "cloudpickle", "__main__", "__mp_main__", "ROOT", "cppyy", "cppyy_backend"):
        return False
    if isinstance(file, str):
        return file.endswith(".py") and not _installed(file)
    return any(os.path.isdir(folder) and not _installed(folder) for folder in folders)


sent: dict[str, set[CodeType]] = {}
"""The own modules that this session has sent to jobs, each with the code of those of its functions that were mapped."""


def own_imported() -> dict[str, ModuleType]:
    """Return the own modules that have been imported, each after those that it imports."""
    return {
        name: module
        for name, module in sys.modules.copy().items()
        if name not in shared
        and type(module) is ModuleType
        and vars(module).get("__name__") == name
        and is_own(name, vars(module).get("__file__"), list(vars(module).get("__path__", [])))
    }


def session_texts(own: dict[str, ModuleType]) -> Iterator[tuple[str, dict[str, Any]]]:
    """Yield the source of the script, of each own module and of a notebook's cells, each with its globals."""
    script = vars(sys.modules["__main__"])
    for names in (script, *map(vars, own.values())):
        yield "".join(linecache.getlines(names.get("__file__") or "")), names
    yield from ((cell, script) for cell in (script["In"] if "get_ipython" in script else []))
    if sys.argv[:1] == ["-c"]:
        yield sys.orig_argv[-len(sys.argv)], script


def file_of(code: CodeType) -> str:
    """A notebook's cell is named by its text and its kernel's process, which must not change a task's key."""
    return re.sub(r"/ipykernel_\d+/", "/ipykernel/", code.co_filename)


def globals_of(module: ModuleType) -> list[tuple[str, object]]:
    """Leave out what an import makes as well as the caller could."""
    return [(k, v) for k, v in vars(module).copy().items() if k not in _IMPORTS_OWN and type(v) not in _LOCKS]


def _locate(name: str) -> tuple[str | None, list[str]]:
    """Return a module's file and, for a package, its folders. It imports nothing."""
    parent, _, last = name.rpartition(".")
    if name in sys.modules:
        known = getattr(sys.modules[name], "__dict__", {})
        return known.get("__file__"), list(known.get("__path__", []))
    if not parent:
        spec = importlib.util.find_spec(name) or ModuleSpec(name, None)
        return spec.origin, list(spec.submodule_search_locations or [])
    places = [os.path.join(folder, last) for folder in _locate(parent)[1]]
    for place in places:
        for file, folders in ((os.path.join(place, "__init__.py"), [place]), (place + ".py", [])):
            if os.path.isfile(file):
                return file, folders
    return None, places


def _text(file: Path) -> str:
    return importlib.util.decode_source(file.read_bytes())


def find_source(name: str) -> Source | None:
    """Return the source of an own module, or None for any other name."""
    file, folders = _locate(name)
    if not is_own(name, file, folders):
        return None
    text = _text(Path(file)) if file and os.path.isfile(file) else ""
    return Source(file, text, bool(folders), name in sys.modules)


def imports(code: CodeType, package: str) -> Iterator[str]:
    """Yield the names of the modules that code may import, in its functions too."""
    instructions = [i for i in dis.get_instructions(code) if i.opname != "EXTENDED_ARG"]
    for level, names, instruction in zip(instructions, instructions[1:], instructions[2:], strict=False):
        if instruction.opname == "IMPORT_NAME" and level.argval <= len(package.split(".") if package else []):
            module = importlib.util.resolve_name("." * level.argval + instruction.argval, package)
            yield module
            yield from (f"{module}.{name}" for name in names.argval or [])
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from imports(constant, package)


def mentions(code: CodeType) -> Iterator[tuple[str, bool]]:
    """Yield each name that code may look up, and whether it does so among its own globals."""
    for instruction in dis.get_instructions(code):
        if instruction.opcode in dis.hasname:
            yield instruction.argval, instruction.opname.endswith(("_GLOBAL", "_GLOBALS", "_NAME"))
        if instruction.opname == "IMPORT_STAR" or instruction.argrepr == "INTRINSIC_IMPORT_STAR":
            yield "__dict__", False
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from mentions(constant)


class Importer(MetaPathFinder, Loader):
    """Imports the own modules in a job, before any installed one of the same name."""

    def __init__(self, sources: dict[str, Source]) -> None:
        self._sources = sources
        self.on_import: Callable[[ModuleType, CodeType], None] = lambda _module, _code: None
        self.stopped: dict[str, tuple[int, BaseException]] = {}
        """By module, the line at which its import raised, and what."""

    def _places(self, name: str) -> list[str]:
        return [os.path.join(entry, *name.split(".")) for entry in sys.path]

    def copy(self, name: str) -> Path | None:
        """Find a module that was sent, or is in the software, and so has its data files beside it."""
        source = self._sources[name]
        files = (Path(place + ("/__init__.py" if source.is_package else ".py")) for place in self._places(name))
        return next(filter(source.is_in, files), None)

    def origin(self, name: str) -> str | None:
        file = self._sources[name].file
        return file if not file or os.path.exists(file) else str(self.copy(name) or file)

    def find_spec(self, name: str, path: Sequence[str] | None, target: ModuleType | None = None) -> ModuleSpec | None:
        if name not in self._sources:
            return None
        source, origin = self._sources[name], self.origin(name)
        spec = ModuleSpec(name, self, origin=origin, is_package=source.is_package)
        spec.has_location = source.file is not None
        if source.is_package:  # its compiled parts may be in the software, or have been sent
            places = [*map(os.path.dirname, filter(None, [origin])), *self._places(name)]
            spec.submodule_search_locations = [place for place in places if os.path.isdir(place)]
        return spec

    def get_resource_reader(self, name: str) -> object:
        return SourceFileLoader(name, sys.modules[name].__file__ or "").get_resource_reader(name)

    def get_data(self, path: str) -> bytes:
        return Path(path).read_bytes()

    def exec_module(self, module: ModuleType) -> None:
        source = self._sources[module.__name__]
        if source.file:
            linecache.cache[source.file] = (0, None, source.text.splitlines(keepends=True), source.file)
        try:
            exec(code := source.code(), vars(module))
            self.on_import(module, code)
        except (Exception, SystemExit) as error:
            if not source.imported:
                raise
            trace = error.__traceback__ and error.__traceback__.tb_next
            self.stopped[module.__name__] = trace.tb_lineno if trace else 0, error
            # As when it reads a file at home. Every value that it made there is sent all the same.
            print(f"tess: {module.__name__} has the caller's globals; its import stopped at {error!r}", file=sys.stderr)
