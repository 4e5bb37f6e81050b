"""How to pickle the objects that pickle's own way would get wrong in a job."""

import copyreg
import ctypes
import importlib
import operator
import pickle
import re
import sys
import weakref
from collections.abc import Container, Iterator
from contextlib import suppress
from typing import Any


def set_attributes(target: object, attributes: dict[str, object]) -> None:
    for name, value in attributes.items():
        setattr(target, name, value)


def _instance(base: Any, kind: type, *arguments: object) -> object:
    return base.__new__(kind, *arguments)


def unshared(kind: Any, *arguments: object) -> object | None:
    """Return what a class's own __new__ makes, unless it fails or anything keeps the object."""
    with suppress(Exception):
        made: object = kind.__new__(kind, *arguments)
        alone = object()
        if type(made) is kind and sys.getrefcount(made) == sys.getrefcount(alone) and not weakref.getweakrefs(made):
            return made
    return None


def _set_up_instance(base: Any, kind: type, *arguments: object) -> object:
    made = unshared(kind, *arguments)
    return _instance(base, kind, *arguments) if made is None else made


def instance(value: object, own: Container[str]) -> Any:
    """Make an object without an own class's __new__, which has run at home and may return another object."""
    kind = type(value)
    makers = [c for c in kind.__mro__ if "__new__" in vars(c)]
    if makers[0].__module__ not in own or issubclass(kind, type) or kind in copyreg.dispatch_table:
        return None
    reduced = value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
    if type(reduced) is not tuple or reduced[0] not in (vars(copyreg)["__newobj__"], vars(copyreg)["__newobj_ex__"]):
        return None
    base = next(c for c in makers if c.__module__ not in own)
    written = {name for c in kind.__mro__ if c.__module__ in own for name in vars(c)}
    if written.isdisjoint({"__getnewargs__", "__getnewargs_ex__"}):
        make = _set_up_instance if "__getstate__" in written else _instance  # which may omit what __new__ sets up
        return (make, (base, *reduced[1]), *reduced[2:]) if reduced[0].__name__ == "__newobj__" else None
    if base in (object, dict, list, set) and "__getstate__" not in written:  # the state is all that it has
        return _instance, (base, kind), *reduced[2:]
    return None


def _c_function(library: ctypes.CDLL, name: str) -> object:
    return library[name]


def _c_type(value: Any) -> Any:
    if value.__module__.startswith("numpy.") and value.__name__.startswith("ndpointer_"):
        return sys.modules["numpy"].ctypeslib.ndpointer, (value._dtype_, value._ndim_, value._shape_, value._flags_)
    if value.__bases__ == (ctypes._Pointer,) and value.__name__.startswith("LP_"):
        return ctypes.POINTER, (value._type_,)
    if value.__bases__ == (ctypes.Array,) and "_Array_" in value.__name__:
        return operator.mul, (value._type_, value._length_)
    return None


def _container(name: str, items: list[Any]) -> object:
    kind = getattr(importlib.import_module("ROOT"), name)
    if name.startswith("std::pair<"):
        return kind(*items)
    made = kind()
    for item in items:
        if re.match(r"std::\w*map<", name):
            made[item[0]] = item[1]
        else:
            made.push_back(item) if hasattr(made, "push_back") else made.insert(item)
    return made


def container(value: Any) -> Any:
    """Take apart a container of C++ that ROOT would stream as an empty one, since it has no dictionary for it."""
    if not isinstance(name := getattr(type(value), "__cpp_name__", None), str) or "ROOT" not in sys.modules:
        return None
    outer = re.match(r"(?:std::(?:unordered_)?|ROOT::VecOps::)(map|set|vector|pair|RVec)<", name)
    if not outer or "*" in name or not re.search(r"(map|set|RVec)<", name):
        return None
    if (kind := sys.modules["ROOT"].TClass.GetClass(name)) and kind.HasDictionary():
        return None
    if outer[1] == "pair":
        return _container, (name, [value.first, value.second])
    return _container, (name, [(item.first, item.second) if outer[1] == "map" else item for item in value])


def _awkward_type(storage: object, serialized: bytes) -> object:
    kind = importlib.import_module("awkward._connect.pyarrow").AwkwardArrowType
    return kind.__arrow_ext_deserialize__(storage, serialized)


def arrow_type(value: Any) -> Any:
    """Name the maker of awkward's types for Arrow, which would be pickled as code."""
    is_one = type(value).__name__ == "AwkwardArrowType" and type(value).__module__.startswith("awkward.")
    return (_awkward_type, (value.storage_type, value.__arrow_ext_serialize__())) if is_one else None


def native(value: Any) -> Any:
    """Name a C library, its functions, and the types that ctypes derives for their prototypes."""
    kind = type(value)
    if kind is ctypes.CDLL:
        functions = {name: item for name, item in vars(value).items() if type(item) is value._FuncPtr}
        return kind, (value._name,), functions, None, None, set_attributes
    if kind.__qualname__ == "CDLL.__init__.<locals>._FuncPtr" and hasattr(value, "__name__"):
        prototype = {name: getattr(value, name) for name in ("argtypes", "restype", "errcheck")}
        prototype = {name: item for name, item in prototype.items() if item is not None or name == "restype"}
        return _c_function, (value._objects["0"], value.__name__), prototype, None, None, set_attributes
    return _c_type(value) if issubclass(kind, type) and kind.__module__ == "_ctypes" else container(value)


class _Alike(type):
    """Makes a class equal to its base, for the libraries that look a value's exact type up, as PyYAML does."""

    def __eq__(cls, other: object) -> bool:
        return other is cls or other is cls.__base__

    def __hash__(cls) -> int:
        return hash(cls.__base__)


def _ordered(kind: type) -> type:
    def iterate(self: Any) -> Iterator[object]:
        members = {item: item for item in kind.__iter__(self)}  # type: ignore[attr-defined]
        return iter([*(members.pop(item) for item in getattr(self, "_order", ()) if item in members), *members])

    def copy(self: Any) -> object:
        return in_order(kind, list(self))

    methods = {
        "__slots__": ("_order",),
        "__iter__": iterate,
        "__repr__": lambda self: repr(kind()) if not self else _FORMS[kind] % ", ".join(map(repr, self)),
        "__reduce_ex__": lambda self, _protocol: (kind, (list(self),)),
        "__copy__": copy,
        "__deepcopy__": lambda self, _memo: copy(self),
        "copy": copy,
    }
    return _Alike(kind.__name__, (kind,), methods)


_FORMS: dict[type, str] = {set: "{%s}", frozenset: "frozenset({%s})"}
_ORDERED = {kind: _ordered(kind) for kind in _FORMS}


def in_order(kind: type, items: list[object]) -> object:
    """Return a set that a job goes through in the caller's order. A plain one's depends on the seed for hashes."""
    if list(made := kind(items)) != items:
        made = _ORDERED[kind](items)
        made._order = items
    return made
