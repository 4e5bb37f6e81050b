"""Pickles functions, classes and values so that a job can put them back into their own modules."""

import functools
import inspect
import pickle
import sys
from collections import Counter
from collections.abc import Callable
from pathlib import PosixPath, PurePosixPath
from types import BuiltinFunctionType, CellType, CodeType, FunctionType, ModuleType
from typing import IO, Any

import cloudpickle

from tess import classes, reducers, sets
from tess.absent import Absent, Label, installed_module
from tess.generators import Generators
from tess.modules import globals_of
from tess.reach import Reach, is_constant
from tess.reducers import set_attributes

_CACHED = type(functools.cache(len))
_PICKLE_STARTS = tuple(pickle.PROTO + bytes([protocol]) for protocol in range(2, pickle.HIGHEST_PROTOCOL + 1))
# These packages open files, and keep objects, outside Python.
NATIVE = {"ROOT", "cppyy", "ctypes", "_ctypes", "cffi"}
_FUNCTION_STATE = ("__name__", "__qualname__", "__module__", "__doc__", "__defaults__", "__kwdefaults__", "__dict__")


def _function(code: CodeType, home: ModuleType | str, cells: tuple[CellType, ...]) -> FunctionType:
    return FunctionType(code, vars(sys.modules[home] if isinstance(home, str) else home), closure=cells)


def _cell() -> CellType:
    return CellType()


def _cached(function: Any, parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


def _path(kind: type, text: Any) -> object:
    if type(text) is Label:
        return Label(kind(text.value))
    return text if issubclass(type(text), Absent) else kind(text)


class _Verbatim:
    """A text that a job must not take for a path of the user's."""

    def __init__(self, text: str) -> None:
        self.text = text

    def __reduce__(self) -> tuple[Any, ...]:
        return bytes.decode, (self.text.encode(errors="surrogatepass"), "utf-8", "surrogatepass")


class _Cell:
    """A cell of an own function's closure. It is filled after it is made, since it may lead back to the function."""

    def __init__(self, cell: CellType) -> None:
        self.cell = cell

    def __reduce__(self) -> tuple[Any, ...]:
        try:
            return _cell, (), {"cell_contents": self.cell.cell_contents}, None, None, set_attributes
        except ValueError:  # it is empty
            return _cell, ()


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """If `repeatable`, gives the same bytes for the same objects in every session, as a task's key requires."""

    def __init__(self, file: IO[bytes], own: dict[str, ModuleType], reach: Reach, repeatable: bool = True) -> None:
        super().__init__(file)
        self._repeatable = repeatable
        self._generators = Generators(own)
        self._homes = {id(vars(module)): module for module in own.values()}
        self._own = own
        self._own_names = {*own, "__main__"}
        self._cells: dict[int, _Cell] = {}
        self._sets: dict[int, tuple[int, object]] = {}
        self._named: Counter[str] = Counter()
        self._constants: dict[object, object] = {}
        self._code_bytes: set[bytes] = set()
        self._reach = reach
        self.classes: dict[str, type] = {}

    def persistent_id(self, value: Any) -> object:
        """Write what changes with the session in one way: which equal constants are one object, and a set's order."""
        if type(value) is bytes and value.startswith(_PICKLE_STARTS) and value.endswith(pickle.STOP):
            self._reach.pickles.add(value)
        # Other bytes stay apart, since numpy may use them as an array's memory.
        if (type(value) in (str, tuple) and is_constant(value)) or (type(value) is bytes and value in self._code_bytes):
            return self._constants.setdefault((type(value), repr(value) if type(value) is tuple else value), value)
        if type(value) not in (set, frozenset) or not all(is_constant(item) or type(item) is bytes for item in value):
            return None
        if type(value) is set and id(value) in self._sets:
            return [self._sets[id(value)][0]]
        serial = self._sets.setdefault(id(value), (len(self._sets), value))[0] if type(value) is set else -1
        if self._repeatable:
            return [serial, type(value), sorted(value, key=repr)]
        return [serial, sets.in_order, type(value), list(value)]

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        named = value if issubclass(kind, type | FunctionType | BuiltinFunctionType) else kind
        self._reach.packages.add(str(named.__module__).partition(".")[0])
        if kind is ModuleType:
            return self._module(value)
        if kind is FunctionType and id(value.__globals__) in self._homes:
            cells = tuple(self._cells.setdefault(id(cell), _Cell(cell)) for cell in value.__closure__ or ())
            home = self._homes[id(value.__globals__)]
            self._reach.read(value.__code__, home.__name__, home.__package__ or "")
            self._reach.note_texts((value.__defaults__, value.__kwdefaults__))
            made = (value.__code__, home.__name__ if self._own.get(home.__name__) is home else home, cells)
            state = {name: getattr(value, name) for name in (*_FUNCTION_STATE, "__annotations__")}
            return _function, made, state, None, None, set_attributes
        if kind is FunctionType and value.__globals__ is vars(sys.modules["__main__"]):
            self._reach.read(value.__code__, "__main__", "")
        if kind is _CACHED and value.__module__ in self._own_names:  # what it holds may be private, or one process's
            return _cached, (value.__wrapped__, value.cache_parameters())
        if kind in (PosixPath, PurePosixPath):  # as one text, which a job can tell for a path
            return _path, (kind, str(value))
        if special := self._generators.reduce(value) or reducers.native(value) or self._instance(value):
            return special
        if kind is CodeType:
            self._reach.read(value, "", "")
            self._code_bytes |= {value.co_code, value.co_linetable, value.co_exceptiontable}
            make, parts = self.dispatch_table[CodeType](value)
            return make, tuple(_Verbatim(p) if type(p) is str and p == value.co_filename else p for p in parts)
        reduced = super().reducer_override(value)
        if isinstance(value, type) and isinstance(reduced, tuple) and classes.is_maker(reduced[0].__name__):
            return self._class(value, *reduced)
        return reduced

    def _instance(self, value: object) -> Any:
        kind = type(value)
        if type(new := inspect.getattr_static(kind, "__new__")) is staticmethod:
            new = new.__func__
        if type(new) is not _CACHED or new.__module__ not in self._own_names:
            return reducers.instance(value, self._own_names)
        # The job's cache starts empty, and learns of the object from pickle's call of __new__.
        gives_arguments = hasattr(kind, "__getnewargs__") or hasattr(kind, "__getnewargs_ex__")
        if not gives_arguments and len(inspect.signature(new).parameters) > 1:
            raise pickle.PicklingError(f"{kind.__qualname__} caches its __new__: give it __getnewargs__")
        return None

    def _module(self, module: ModuleType) -> Any:
        if sys.modules.get(module.__name__) is module:
            self._reach.held.add(module.__name__)
            self._reach.modules.add(module.__name__)
            self._reach.packages.add(module.__name__.partition(".")[0])
            return installed_module, (module.__name__,)
        self._homes[id(vars(module))] = module  # it was loaded from a path, and no import finds it
        return ModuleType, (module.__name__,), dict(globals_of(module)), None, None, set_attributes

    def _class(self, value: type, make: object, arguments: tuple[Any, ...], state: Any, *rest: object) -> Any:
        """Name a class that goes by value, in place of cloudpickle's random id."""
        name = f"{value.__module__}.{value.__qualname__}"
        self._named[name] += 1
        name += f"#{self._named[name]}"
        self._reach.modules.add(value.__module__)
        self.classes[name] = value
        self._reach.classes[id(value)] = value
        begun = (classes.place(value), make, (*arguments[:-2], name, arguments[-1]))
        return begin_class, begun, (state[0] | classes.repeated(value), classes.members(value)), *rest


def begin_class(_place: object, make: Callable[..., type], arguments: tuple[Any, ...]) -> type:
    """A job's unpickler has classes.Adopter do this."""
    return make(*arguments)
