"""How to pickle the objects that pickle's own way would get wrong in a job."""

import copyreg
import ctypes
import importlib
import operator
import pickle
import sys
from collections.abc import Container
from typing import Any


def set_attributes(target: object, attributes: dict[str, object]) -> None:
    for name, value in attributes.items():
        setattr(target, name, value)


def _instance(base: Any, kind: type, *arguments: object) -> object:
    return base.__new__(kind, *arguments)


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
        return (_instance, (base, *reduced[1]), *reduced[2:]) if reduced[0].__name__ == "__newobj__" else None
    if hasattr(kind.__new__, "cache_info"):  # the job's cache starts empty, and must learn of the object
        return None
    if base in (object, dict, list, set) and "__getstate__" not in written:  # the state is all that it has
        return _instance, (base, kind), *reduced[2:]
    return None


def _shared_generator(module: str) -> object:
    """Return the generator that a module's own functions draw from."""
    return importlib.import_module(module).shuffle.__self__


def _fresh_generator(kind: type, bits: type) -> object:
    return kind(bits())


def _is_from_its_seed(bits: Any) -> bool:
    """Tell whether a bit generator's state comes from the seed that it records. One that was set does not."""
    state, first = bits.state["state"], type(bits)(bits._seed_seq).state["state"]
    same = {key: sys.modules["numpy"].array_equal(state[key], first[key]) for key in state}
    if stream := {"PCG64": "inc", "PCG64DXSM": "inc", "Philox": "key"}.get(type(bits).__name__):  # no draw changes it
        return bool(same[stream])
    if not all(same.values()):
        raise pickle.PicklingError(
            f"numpy's {type(bits).__name__} generator has no seed, and was either drawn from or given a state: "
            "give it a seed, or make it inside the function"
        )
    return True


def generator(value: Any) -> Any:
    """Give each job numbers of its own from a library's generator, and from one that numpy seeded by itself."""
    kind = type(value)
    for name in ("random", "numpy.random") if kind.__name__ in ("Random", "RandomState") else ():
        if name in sys.modules and value is _shared_generator(name):
            return _shared_generator, (name,)
    if kind.__name__ in ("Generator", "RandomState") and kind.__module__.startswith("numpy.random"):
        entropy = getattr(value._bit_generator._seed_seq, "entropy", None)
        is_systems = type(entropy) is int and 96 < entropy.bit_length() <= 128  # numpy takes 128 bits from it
        if is_systems and _is_from_its_seed(value._bit_generator):
            return _fresh_generator, (kind, type(value._bit_generator))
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
    return _c_type(value) if issubclass(kind, type) and kind.__module__ == "_ctypes" else None
