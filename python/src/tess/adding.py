"""The default reduce of tess.map. It refuses whatever could be meant to be either added or joined."""

import collections
import copy
from collections.abc import Iterable, Iterator, Mapping, MutableMapping
from typing import Any, NoReturn

_PER_EVENT = "to keep a value for each event, return a list, as from .tolist(); to add arrays, give them a fixed shape"


def _refuse(where: str, what: str) -> NoReturn:
    raise TypeError(f"the default reduce cannot join result{where}, {what}; or give a reduce= of your own")


def _is_array(value: object) -> bool:
    packages = {kind.__module__.partition(".")[0] for kind in type(value).__mro__}
    return bool(packages & {"numpy", "awkward", "pandas"}) and hasattr(value, "ndim") and hasattr(value, "__len__")


def _is_by_key(value: object) -> bool:
    """A Counter's own + drops what is not positive."""
    return isinstance(value, Mapping) and getattr(type(value), "__add__", None) in (None, collections.Counter.__add__)


def _are_edges(a: Any, b: Any, beside: Iterable[Any]) -> bool:
    """Tell an array that rises, is the same for other events, and is one longer than an axis of another."""
    if not (type(a).__name__ == type(b).__name__ == "ndarray" and a.shape == b.shape and a.ndim == 1 and len(a) > 2):
        return False
    return (a == b).all() and (a[1:] > a[:-1]).all() and any(len(a) - 1 in getattr(x, "shape", ()) for x in beside)


def _shape(array: Any) -> object:
    if type(array).__module__.startswith("pandas"):  # whose + gives NaN for a label that one side lacks
        return [sorted(map(str, axis)) for axis in array.axes]
    return getattr(array, "shape", None) if not hasattr(array, "layout") else (len(array),)


def shapes(value: Any, where: str = "") -> Iterator[tuple[str, object]]:
    """Yield the shape of each array in one range's result, or refuse what could not be joined with another's."""
    if _is_by_key(value):
        for key, item in value.items():
            yield from shapes(item, f"{where}[{key!r}]")
    elif _is_array(value):
        yield where, _shape(value)
    elif isinstance(value, tuple) and type(value).__add__ is tuple.__add__:
        _refuse(where, "a tuple: return a dictionary of what is to be added, such as only the counts of np.histogram")
    elif isinstance(value, str | bytes) and where:
        _refuse(where, "a text: make it a key, or put it in a set")
    elif not (isinstance(value, set | frozenset | None) or hasattr(value, "__add__") or hasattr(value, "Add")):
        _refuse(where, f"a {type(value).__name__}, which has no +: give its class __add__")


def refuse_per_event(where: str) -> NoReturn:
    _refuse(where, f"an array whose shape follows the range's: {_PER_EVENT}")


def add(a: Any, b: Any, where: str = "") -> Any:
    """Add numbers, histograms and arrays of one shape, add mappings by key, unite sets and join lists."""
    if a is None or b is None:
        return b if a is None else a
    if _is_by_key(a) and _is_by_key(b):
        joined = copy.copy(a) if isinstance(a, MutableMapping) else dict(a)
        for key, item in b.items():
            if key in a and _are_edges(a[key], item, b.values()):
                _refuse(f"{where}[{key!r}]", "the edges of a histogram's bins: return only its counts")
            joined[key] = add(a[key], item, f"{where}[{key!r}]") if key in a else item
        return joined
    if isinstance(a, set | frozenset):
        return a | b
    if _is_array(a) and _is_array(b) and _shape(a) != _shape(b):
        _refuse(where, f"an array whose shape or labels differ from one range to the next: {_PER_EVENT}")
    if (_is_array(a) or _is_array(b)) and (type(a) is list or type(b) is list):
        _refuse(where, "a list in one range and an array in another: return the same kind from each")
    if hasattr(a, "Clone") and hasattr(a, "Add"):  # ROOT has + for only some of its histograms
        if (joined := copy.deepcopy(a)).Add(b) is False:
            _refuse(where, "a histogram whose bins differ from one range to the next: give it fixed ones")
        return joined
    return a + b
