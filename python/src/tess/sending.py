"""Carries functions to a job with the own modules that they reach, each of which has one set of globals there too.

A job imports such a module from its source, for its effects on other modules, and then gives it the caller's globals.
"""

import functools
import importlib
import io
import pickle
import sys
import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from types import CellType, CodeType, FunctionType, ModuleType
from typing import IO, Any, NoReturn

import cloudpickle

from tess import modules

_registering = threading.Lock()  # cloudpickle's list of the modules that go by value is one for all threads
_CACHED = type(functools.cache(len))
_LOCKS = (type(threading.Lock()), type(threading.RLock()))
_IMPORTS_OWN = {"__builtins__", "__cached__", "__file__", "__loader__", "__path__", "__spec__", "__warningregistry__"}
_FUNCTION_STATE = ("__name__", "__qualname__", "__module__", "__doc__", "__defaults__", "__kwdefaults__", "__dict__")


class Absent:
    """Stands for a value that a job cannot have. Any use of it fails with the reason."""

    def __init__(self, reason: str) -> None:
        self.__dict__["_reason"] = reason

    def _fail(self, *_arguments: object, **_options: object) -> NoReturn:
        raise RuntimeError(self.__dict__["_reason"])

    __getattr__ = __setattr__ = __call__ = __bool__ = __len__ = __iter__ = __contains__ = __getitem__ = _fail
    __eq__ = __ne__ = __hash__ = __str__ = __format__ = __enter__ = __exit__ = __mro_entries__ = _fail


def _installed_module(name: str) -> object:
    try:
        return importlib.import_module(name)
    except ImportError as error:
        return Absent(f"the job cannot import {name}: {error}")


def _function(code: CodeType, module: ModuleType, cells: tuple[CellType, ...]) -> FunctionType:
    return FunctionType(code, vars(module), closure=cells)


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


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Gives the same bytes for the same objects in every session, as a task's key requires."""

    def __init__(self, file: IO[bytes], own: dict[str, ModuleType]) -> None:
        super().__init__(file)
        self._homes = {id(vars(module)): module for module in own.values()}
        self._own = own
        self._cells: dict[int, _Cell] = {}
        self._sets: dict[int, tuple[int, object]] = {}
        self._named: Counter[str] = Counter()
        self.reached: set[str] = set()
        self.classes: dict[str, type] = {}

    def persistent_id(self, value: Any) -> object:
        """Write a set of texts in order, since its own order changes with the session."""
        if type(value) not in (set, frozenset) or not all(type(item) in (str, bytes) for item in value):
            return None
        if id(value) in self._sets:
            return (self._sets[id(value)][0],)
        self._sets[id(value)] = (len(self._sets), value)
        return len(self._sets) - 1, type(value), sorted(value, key=repr)

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if kind is ModuleType:
            return self._module(value)
        if kind is FunctionType and id(value.__globals__) in self._homes:
            cells = tuple(self._cells.setdefault(id(cell), _Cell(cell)) for cell in value.__closure__ or ())
            made = (value.__code__, self._homes[id(value.__globals__)], cells)
            state = {name: getattr(value, name) for name in (*_FUNCTION_STATE, "__annotations__")}
            return _function, made, state, None, None, _set_attributes
        if kind is _CACHED and value.__module__ in (*self._own, "__main__"):
            return _cached, (value.__wrapped__, value.cache_parameters())
        if kind is CodeType:
            self.reached.update(modules.imports(value, ""))
        reduced = super().reducer_override(value)
        if isinstance(value, type) and isinstance(reduced, tuple) and is_class_maker(reduced[0].__name__):
            return self._class(value, *reduced)
        return reduced

    def _module(self, module: ModuleType) -> Any:
        if sys.modules.get(module.__name__) is module:
            self.reached.add(module.__name__)
            return _installed_module, (module.__name__,)
        self._homes[id(vars(module))] = module  # it was loaded from a path, and no import finds it
        return ModuleType, (module.__name__,), dict(_globals(module)), None, None, _set_attributes

    def _class(self, value: type, make: object, arguments: tuple[Any, ...], *rest: object) -> Any:
        """Name a class that goes by value, in place of cloudpickle's random id."""
        name = f"{value.__module__}.{value.__qualname__}"
        self._named[name] += 1
        name += f"#{self._named[name]}"
        self.reached.add(value.__module__)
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


def _reaches(value: object, own: dict[str, ModuleType]) -> set[str]:
    trial = _Pickler(io.BytesIO(), own)
    trial.dump(value)
    return trial.reached


def dumps(value: object) -> tuple[bytes, dict[str, type]]:
    """Return what `loads` takes, and the classes that are in it, by their ids."""
    own = modules.own_imported()
    sources: dict[str, modules.Source] = {}
    values: dict[str, dict[str, object]] = {}
    with _by_value(own):
        waiting, seen = _reaches(value, own), {""}
        while waiting := waiting - seen:
            seen.add(name := waiting.pop())
            if (source := modules.find_source(name)) is None:
                continue
            sources[name], values[name], parent = source, {}, name.rpartition(".")[0]
            waiting.add(parent)
            waiting.update(modules.imports(source.code(), name if source.is_package else parent))
            for key, item in _globals(own[name]) if name in own else []:
                try:
                    waiting |= _reaches(item, own)
                except Exception as error:  # from any class's __reduce__, and perhaps never used
                    item = _Unsendable(f"{name}.{key} cannot be sent to a job: {error}")
                values[name][key] = item
        out = io.BytesIO()
        pickler = _Pickler(out, own)
        imported = [name for name in own if name in sources]
        pickler.dump((dict(sorted(sources.items())), imported, sum(map(len, values.values()))))
        for name in imported:  # one at a time, since making a value may run code that needs those before it
            for key, item in values[name].items():
                pickler.dump((name, key, item))
        pickler.dump(value)
    return out.getvalue(), pickler.classes


class _Unpickler(pickle.Unpickler):
    def __init__(self, data: bytes) -> None:
        super().__init__(io.BytesIO(data))
        self._sets: dict[int, object] = {}
        self.classes: dict[str, type] = {}

    def persistent_load(self, written: Any) -> object:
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


def loads(data: bytes) -> tuple[Any, dict[str, type]]:
    """Set up the own modules in this process, and return the value and the classes that came with it."""
    unpickler = _Unpickler(data)
    sources, imported, count = unpickler.load()
    sys.meta_path.insert(0, modules.Importer(sources))
    arguments = sys.argv[:]
    for name in imported:
        importlib.import_module(name)
    sys.argv[:] = arguments
    for _ in range(count):
        name, key, item = unpickler.load()
        vars(sys.modules[name])[key] = item
    return unpickler.load(), unpickler.classes
