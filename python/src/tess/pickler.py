"""Pickles functions, classes and values so that a job can put them back into their own modules."""

import functools
import inspect
import pickle
import sys
from collections import Counter
from collections.abc import Callable
from types import BuiltinFunctionType, CellType, CodeType, FunctionType, ModuleType
from typing import IO, Any

import cloudpickle

from tess import classes, generators, kept, reducers
from tess.modules import file_of, globals_of
from tess.reach import Reach, is_constant
from tess.reducers import set_attributes

_CACHED = type(functools.cache(len))
_PICKLE_STARTS = tuple(pickle.PROTO + bytes([protocol]) for protocol in range(2, pickle.HIGHEST_PROTOCOL + 1))
_FUNCTION_STATE = ("__name__", "__qualname__", "__module__", "__doc__", "__defaults__", "__kwdefaults__", "__dict__")


def _function(code: CodeType, home: ModuleType | str, cells: tuple[CellType, ...]) -> FunctionType:
    return FunctionType(code, vars(sys.modules[home] if isinstance(home, str) else home), closure=cells)


def _definition(code: CodeType, home: str, name: str) -> FunctionType:
    """Return the import's own function if it is the caller's, since packages may know it by its identity."""
    made = kept.made.get((home, name))
    is_same = type(made) is FunctionType and made.__code__ == code and made.__globals__ is vars(sys.modules[home])
    return made if is_same else _function(code, home, ())  # type: ignore[return-value]


def _cell() -> CellType:
    return CellType()


def _cached(function: Any, parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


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

    def __init__(self, file: IO[bytes], own: dict[str, ModuleType], repeatable: bool, left: dict[int, kept.Kept]):
        """`left` has, by their ids, the objects that stay at home."""
        super().__init__(file)
        self._repeatable, self._left = repeatable, left
        self._homes = {id(vars(module)): module for module in own.values()}
        self._own = own
        self._own_names = {*own, "__main__"}
        self._cells: dict[int, _Cell] = {}
        self._sets: dict[int, tuple[int, object]] = {}
        self._named: Counter[str] = Counter()
        self._constants: dict[object, object] = {}
        self._code_bytes: set[bytes] = set()
        self.reach = Reach()
        self.classes: dict[str, type] = {}
        self.script: dict[str, object] = {}
        """The script's functions and classes, by the names under which a process pool looks for them."""

    def persistent_id(self, value: Any) -> object:
        """Write what changes with the session in one way: which equal constants are one object, and a set's order."""
        if id(value) in self._left:
            return [-1, kept.imported, self._left[id(value)]]
        if type(value) is bytes and value.startswith(_PICKLE_STARTS) and value.endswith(pickle.STOP):
            self.reach.pickles.add(value)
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
        return [serial, reducers.in_order, type(value), list(value)]

    def reducer_override(self, value: Any) -> Any:
        kind: Any = type(value)
        named = value if issubclass(kind, type | FunctionType | BuiltinFunctionType) else kind
        self.reach.packages.add(str(named.__module__).partition(".")[0])
        if kept.is_lost_by_root(value):
            raise pickle.PicklingError(f"ROOT would not bring all of a {kind.__cpp_name__} along")
        name = value.__qualname__ if named is value or kind is _CACHED else ""
        if name and id(vars(sys.modules["__main__"]).get(name)) == id(value) and value.__module__ == "__main__":
            self.script[name] = value
        if kind is ModuleType:
            return self._module(value)
        if kind is FunctionType and id(value.__globals__) in self._homes:
            cells = tuple(self._cells.setdefault(id(cell), _Cell(cell)) for cell in value.__closure__ or ())
            home = self._homes[id(value.__globals__)]
            self.reach.read(value.__code__, home.__name__, home.__package__ or "")
            self.reach.note_texts((value.__defaults__, value.__kwdefaults__))
            made = (value.__code__, home.__name__ if self._own.get(home.__name__) is home else home, cells)
            state = {key: getattr(value, key) for key in (*_FUNCTION_STATE, "__annotations__")}
            if type(made[1]) is str and not cells and id(vars(home).get(name)) == id(value):
                return _definition, (*made[:2], name), state, None, None, set_attributes
            return _function, made, state, None, None, set_attributes
        if kind is FunctionType and value.__globals__ is vars(sys.modules["__main__"]):
            self.reach.read(value.__code__, "__main__", "")
        if kind is _CACHED and value.__module__ in self._own_names:  # what it holds may be private, or one process's
            return _cached, (value.__wrapped__, value.cache_parameters())
        if special := generators.reduce(value) or reducers.native(value) or self._instance(value):
            return special
        if kind is CodeType:
            self.reach.read(value, "", "")
            self._code_bytes |= {value.co_code, value.co_linetable, value.co_exceptiontable}
            return self.dispatch_table[CodeType](value.replace(co_filename=file_of(value)))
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
            self.reach.held.add(module.__name__)
            self.reach.modules.add(module.__name__)
            self.reach.packages.add(module.__name__.partition(".")[0])
            return kept.installed_module, (module.__name__,)
        self._homes[id(vars(module))] = module  # it was loaded from a path, and no import finds it
        return ModuleType, (module.__name__,), dict(globals_of(module)), None, None, set_attributes

    def _class(self, value: type, make: object, arguments: tuple[Any, ...], state: Any, *rest: object) -> Any:
        """Name a class that goes by value, in place of cloudpickle's random id."""
        name = f"{value.__module__}.{value.__qualname__}"
        self._named[name] += 1
        name += f"#{self._named[name]}"
        self.reach.modules.add(value.__module__)
        self.classes[name] = value
        self.reach.classes[id(value)] = value
        begun = (classes.place(value), make, (*arguments[:-2], name, arguments[-1]))
        return begin_class, begun, (state[0] | classes.repeated(value), classes.members(value)), *rest


def begin_class(_place: object, make: Callable[..., type], arguments: tuple[Any, ...]) -> type:
    """A job's unpickler has classes.Adopter do this."""
    return make(*arguments)
