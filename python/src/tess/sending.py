"""Carries functions to a job with the own modules that they reach, each of which has one set of globals there too.

A job imports such a module from its source, for its effects on other modules, and then gives it the caller's globals.
Only those that some code names, or that its source spells out, travel. The rest become Absent, so nothing can use a
value that the caller did not have.
"""

import functools
import importlib
import io
import pickle
import random
import sys
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from types import CellType, CodeType, FunctionType, ModuleType
from typing import IO, Any, NoReturn

import cloudpickle

from tess import modules, written

_registering = threading.Lock()  # cloudpickle's list of the modules that go by value is one for all threads
_CACHED = type(functools.cache(len))
_LOCKS = (type(threading.Lock()), type(threading.RLock()))
_IMPORTS_OWN = {"__builtins__", "__cached__", "__file__", "__loader__", "__path__", "__spec__", "__warningregistry__"}
# Code that has one of these names may reach any global of its own module, or of one that it holds.
_OWN_REFLECTION, _REFLECTION = (
    {"globals", "eval", "exec"},
    {"getattr", "hasattr", "vars", "dir", "getmembers", "__dict__"},
)
_FUNCTION_STATE = ("__name__", "__qualname__", "__module__", "__doc__", "__defaults__", "__kwdefaults__", "__dict__")


class Absent:
    """Stands for a value that a job cannot have. Any use of it fails with the reason."""

    def __init__(self, reason: str) -> None:
        self.__dict__["_reason"] = reason

    def _fail(self, *_arguments: object, **_options: object) -> NoReturn:
        raise RuntimeError(self.__dict__["_reason"])

    __getattr__ = __setattr__ = __call__ = __bool__ = __len__ = __iter__ = __contains__ = __getitem__ = _fail
    __eq__ = __ne__ = __hash__ = __str__ = __format__ = __enter__ = __exit__ = __mro_entries__ = __reduce_ex__ = _fail


def _installed_module(name: str) -> object:
    try:
        return importlib.import_module(name)
    except ImportError as error:
        return Absent(f"the job cannot import {name}: {error}")


def _function(code: CodeType, home: ModuleType | str, cells: tuple[CellType, ...]) -> FunctionType:
    return FunctionType(code, vars(sys.modules[home] if isinstance(home, str) else home), closure=cells)


def _cell() -> CellType:
    return CellType()


def _cached(function: Any, parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


def _set_attributes(target: object, attributes: dict[str, object]) -> None:
    for name, value in attributes.items():
        setattr(target, name, value)


class _Cell:
    """A cell of an own function's closure. It is filled after it is made, since it may lead back to the function."""

    def __init__(self, cell: CellType) -> None:
        self.cell = cell

    def __reduce__(self) -> tuple[Any, ...]:
        try:
            return _cell, (), {"cell_contents": self.cell.cell_contents}, None, None, _set_attributes
        except ValueError:  # it is empty
            return _cell, ()


@dataclass
class _Reach:
    """What pickled code may use."""

    modules: set[str] = field(default_factory=set)
    held: set[str] = field(default_factory=set)  # those of them that it has as objects
    attributes: set[str] = field(default_factory=set)
    globals: set[tuple[str, str]] = field(default_factory=set)

    def read(self, code: CodeType, home: str, package: str) -> None:
        for name in modules.imports(code, package):
            while name:
                self.held.add(name)
                name = name.rpartition(".")[0]
        self.modules |= self.held | {home}
        for name, is_global in modules.mentions(code):
            if is_global:
                self.globals.add((home, name))
            if not is_global or name in _REFLECTION | _OWN_REFLECTION:
                self.attributes.add(name)

    def has(self, module: str, name: str, value: object) -> bool:
        # Hooks that an import installs, and format strings, read settings that no sent code names.
        if module in self.held and (_plain(value) or name == "__getattr__"):
            return True
        if any((module, word) in self.globals for word in (name, *_OWN_REFLECTION)):
            return True
        return module in self.held and not self.attributes.isdisjoint({name, *_REFLECTION, *_OWN_REFLECTION})


def _constant(value: object) -> bool:
    if type(value) is tuple:
        return all(map(_constant, value))
    return type(value) in (str, int, float, bool, type(None))


def _plain(value: Any, depth: int = 5) -> bool:
    """Tell numbers and texts, and the usual collections of them."""
    if type(value) in (dict, list, set, frozenset, tuple):
        items = [*value, *value.values()] if type(value) is dict else value
        return depth > 0 and all(_plain(item, depth - 1) for item in items)
    return _constant(value)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Gives the same bytes for the same objects in every session, as a task's key requires."""

    def __init__(self, file: IO[bytes], own: dict[str, ModuleType], reach: _Reach) -> None:
        super().__init__(file)
        self._homes = {id(vars(module)): module for module in own.values()}
        self._own = own
        self._cells: dict[int, _Cell] = {}
        self._sets: dict[int, tuple[int, object]] = {}
        self._named: Counter[str] = Counter()
        self._constants: dict[object, object] = {}
        self._code_bytes: set[bytes] = set()
        self._reach = reach
        self.classes: dict[str, type] = {}

    def persistent_id(self, value: Any) -> object:
        """Write what changes with the session in one way: which equal constants are one object, and a set's order."""
        # Other bytes stay apart, since numpy may use them as an array's memory.
        if (type(value) in (str, tuple) and _constant(value)) or (type(value) is bytes and value in self._code_bytes):
            return self._constants.setdefault((type(value), repr(value) if type(value) is tuple else value), value)
        if type(value) not in (set, frozenset) or not all(_constant(item) or type(item) is bytes for item in value):
            return None
        if type(value) is set and id(value) in self._sets:
            return [self._sets[id(value)][0]]
        serial = self._sets.setdefault(id(value), (len(self._sets), value))[0] if type(value) is set else -1
        return [serial, type(value), sorted(value, key=repr)]

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if kind is ModuleType:
            return self._module(value)
        if kind is FunctionType and id(value.__globals__) in self._homes:
            cells = tuple(self._cells.setdefault(id(cell), _Cell(cell)) for cell in value.__closure__ or ())
            home = self._homes[id(value.__globals__)]
            self._reach.read(value.__code__, home.__name__, home.__package__ or "")
            made = (value.__code__, home.__name__ if self._own.get(home.__name__) is home else home, cells)
            state = {name: getattr(value, name) for name in (*_FUNCTION_STATE, "__annotations__")}
            return _function, made, state, None, None, _set_attributes
        if kind is _CACHED and value.__module__ in (*self._own, "__main__"):
            return _cached, (value.__wrapped__, value.cache_parameters())
        if kind is CodeType:
            self._reach.read(value, "", "")
            self._code_bytes |= {value.co_code, value.co_linetable, value.co_exceptiontable}
        reduced = super().reducer_override(value)
        if isinstance(value, type) and isinstance(reduced, tuple) and is_class_maker(reduced[0].__name__):
            return self._class(value, *reduced)
        return reduced

    def _module(self, module: ModuleType) -> Any:
        if sys.modules.get(module.__name__) is module:
            self._reach.held.add(module.__name__)
            self._reach.modules.add(module.__name__)
            return _installed_module, (module.__name__,)
        self._homes[id(vars(module))] = module  # it was loaded from a path, and no import finds it
        return ModuleType, (module.__name__,), dict(_globals(module)), None, None, _set_attributes

    def _class(self, value: type, make: object, arguments: tuple[Any, ...], *rest: object) -> Any:
        """Name a class that goes by value, in place of cloudpickle's random id."""
        name = f"{value.__module__}.{value.__qualname__}"
        self._named[name] += 1
        name += f"#{self._named[name]}"
        self._reach.modules.add(value.__module__)
        self.classes[name] = value
        return make, (*arguments[:-2], name, arguments[-1]), *rest


def is_class_maker(name: str) -> bool:
    """Tell cloudpickle's functions that begin a class. The last argument but one of each is the class's id."""
    return name in ("_make_skeleton_class", "_make_skeleton_enum")


def _globals(module: ModuleType) -> list[tuple[str, object]]:
    """Leave out what an import makes as well as the caller could."""
    return [(k, v) for k, v in vars(module).copy().items() if k not in _IMPORTS_OWN and type(v) not in _LOCKS]


class _Unsendable:
    def __init__(self, reason: str) -> None:
        self.reason = reason

    def __reduce__(self) -> tuple[Any, ...]:
        return Absent, (self.reason,)


@contextmanager
def _by_value(own: dict[str, ModuleType]) -> Iterator[None]:
    with _registering, ExitStack() as restore:
        for name, module in own.items():
            if vars(module).get("__file__") and name not in cloudpickle.list_registry_pickle_by_value():
                cloudpickle.register_pickle_by_value(module)
                restore.callback(cloudpickle.unregister_pickle_by_value, module)
        yield


def _behaviors(own: dict[str, ModuleType]) -> dict[object, object]:
    """Return the user's entries in awkward's registry, through which arrays call code that nothing names."""
    registry = getattr(sys.modules.get("awkward"), "behavior", {})
    return {key: item for key, item in registry.items() if getattr(item, "__module__", "") in (*own, "__main__")}


def _gather(
    value: object, own: dict[str, ModuleType]
) -> tuple[dict[str, modules.Source], dict[tuple[str, str], object]]:
    """Return the own modules that a value reaches, and those of their globals that it may use."""
    reach, seen = _Reach(), {""}
    sources: dict[str, modules.Source] = {}
    values: dict[tuple[str, str], object] = {}
    _Pickler(io.BytesIO(), own, reach).dump(value)
    while True:
        while waiting := reach.modules - seen:
            seen.add(name := waiting.pop())
            if source := modules.find_source(name):
                sources[name], parent = source, name.rpartition(".")[0]
                package = name if source.is_package else parent
                reach.modules |= {parent, *modules.imports(source.code(), package)}
                if not source.imported:
                    reach.read(source.code(), name, package)
        found = [(name, key, item) for name in sources if name in own for key, item in _globals(own[name])]
        if not (
            new := [
                (name, key, item)
                for name, key, item in found
                if (name, key) not in values and reach.has(name, key, item)
            ]
        ):
            return sources, values
        for name, key, item in new:
            values[name, key] = item
            try:
                _Pickler(io.BytesIO(), own, reach).dump(item)
            except Exception as error:  # from any class's __reduce__, and perhaps never used
                values[name, key] = _Unsendable(f"{name}.{key} cannot be sent to a job: {error}")


def dumps(value: object) -> tuple[bytes, dict[str, type]]:
    """Return what `loads` takes, and the classes that are in it, by their ids."""
    own, out = modules.own_imported(), io.BytesIO()
    last = (value, _behaviors(own))
    with _by_value(own):
        sources, values = _gather(last, own)
        imported = [name for name in own if name in sources]
        for name in imported:
            unnamed = [(key, item) for key, item in _globals(own[name]) if (name, key) not in values]
            values |= {(name, key): item for key, item in written.as_written(own[name], sources[name], unnamed, own)}
        pickler = _Pickler(out, own, _Reach())
        pickler.dump((dict(sorted(sources.items())), imported, len(values)))
        for name in imported:  # one at a time, since making a value may run code that needs those before it
            for key, _ in _globals(own[name]):
                if (name, key) in values:
                    pickler.dump((name, key, values[name, key]))
        pickler.dump(last)
    return out.getvalue(), pickler.classes


class _Unpickler(pickle.Unpickler):
    def __init__(self, data: bytes) -> None:
        super().__init__(io.BytesIO(data))
        self._sets: dict[int, object] = {}
        self.classes: dict[str, type] = {}

    def persistent_load(self, written: Any) -> object:
        if type(written) is not list:
            return written
        serial, *made = written
        if made:
            self._sets[serial] = made[0](made[1])
        return self._sets[serial]

    def find_class(self, module: str, name: str) -> Any:
        if isinstance(absent := _installed_module(module), Absent):
            return absent
        found = super().find_class(module, name)
        if module.startswith("cloudpickle.") and is_class_maker(name):
            return lambda *arguments: self.classes.setdefault(arguments[-2], found(*arguments))
        return found


def _import(names: list[str]) -> dict[tuple[str, str], object]:
    """Import own modules for their effects, and take out of them the globals that this made."""
    arguments = sys.argv[:]
    for name in names:
        importlib.import_module(name)
    sys.argv[:] = arguments
    random.seed()  # or a seed at a module's top would give every job the same numbers
    if "numpy.random" in sys.modules:
        sys.modules["numpy.random"].seed()
    made = {
        (name, key): item
        for name in names
        for key, item in _globals(sys.modules[name])
        if not key.startswith("__") and not isinstance(item, ModuleType)
    }
    for name, key in made:
        reason = f"{name}.{key} was not sent to the job, since no code that was sent names it"
        vars(sys.modules[name])[key] = type(f"<{reason}>", (Absent,), {})(reason)  # a TypeError tells only the class
    return made


def _supersede(module: str, made: object, sent: object) -> None:
    """Give the caller's values, or none, to an object that an import here may have handed to an installed package."""
    if isinstance(made, type) and made.__module__ == module:
        for key, item in vars(made).copy().items():
            if not key.startswith("_") and not callable(item) and not hasattr(type(item), "__get__"):
                with suppress(AttributeError, TypeError):  # as an Enum's members are fixed
                    setattr(made, key, sent if isinstance(sent, Absent) else getattr(sent, key))
    elif type(made) is type(sent) is FunctionType and made.__module__ == module:
        _set_attributes(made, {name: getattr(sent, name) for name in ("__defaults__", "__kwdefaults__")})


def loads(data: bytes) -> tuple[Any, dict[str, type]]:
    """Set up the own modules in this process, and return the value and the classes that came with it."""
    unpickler = _Unpickler(data)
    sources, imported, count = unpickler.load()
    sys.meta_path.insert(0, modules.Importer(sources))
    made = _import(imported)
    for _ in range(count):
        name, key, item = unpickler.load()
        vars(sys.modules[name])[key] = item
    for (name, key), item in made.items():
        _supersede(name, item, vars(sys.modules[name])[key])
    value, behaviors = unpickler.load()
    if behaviors:
        importlib.import_module("awkward").behavior.update(behaviors)
    return value, unpickler.classes
