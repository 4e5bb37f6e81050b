"""The default reduce of tess.map. It refuses whatever could be meant to be either added or joined."""

import collections
import copy
import math
import numbers
import re
import sys
from collections.abc import Iterator, Mapping, MutableMapping
from contextlib import suppress
from typing import Any, NoReturn

from tess import comparing, rootsums

PER_EVENT = "to keep a value for each event, return a list, as from .tolist(); to add arrays, give them a fixed shape"


def _refuse(where: str, what: str) -> NoReturn:
    raise TypeError(f"the default reduce cannot join result{where}, {what}; or give a reduce= of your own")


def _inner(where: str, key: object) -> str:
    return f"{where}[{comparing.key_name(key) if 'numpy' in sys.modules else repr(key)}]"


def _is_array(value: object) -> bool:
    packages = {kind.__module__.partition(".")[0] for kind in type(value).__mro__}
    return bool(packages & {"numpy", "awkward", "pandas"}) and hasattr(value, "ndim") and hasattr(value, "__len__")


def is_by_key(value: object) -> bool:
    """A Counter's own + drops what is not positive."""
    return isinstance(value, Mapping) and getattr(type(value), "__add__", None) in (None, collections.Counter.__add__)


def _is_nan(key: Any) -> bool:
    return isinstance(key, numbers.Real) and not isinstance(key, numbers.Rational) and math.isnan(key)


def _is_awkward(value: object) -> bool:
    return _is_array(value) and hasattr(type(value), "layout")


def _plain(array: Any) -> Any:
    """Return an awkward array as numpy's, if it is regular."""
    with suppress(ValueError):
        return array.to_numpy() if _is_awkward(array) else array
    return array


def _arrays(value: Any) -> Iterator[Any]:
    if is_by_key(value):
        for item in value.values():
            yield from _arrays(item)
    elif _is_array(value):
        yield _plain(value)


def _are_edges(a: Any, b: Any, result: Any) -> bool:
    """Tell an array that rises, is the same for other events, and is one longer than an axis of another."""
    a, b = _plain(a), _plain(b)
    if not (type(a).__name__ == type(b).__name__ == "ndarray" and a.shape == b.shape and a.ndim == 1 and len(a) > 2):
        return False
    if {a.dtype.kind, b.dtype.kind} - set("iuf") or not (a[1:] > a[:-1]).all():
        return False
    return (a == b).all() and any(len(a) - 1 in getattr(other, "shape", ()) for other in _arrays(result))


def _loses_numbers(a: Any, b: Any) -> bool:
    """Tell tables of pandas, in which NaN may mean that a group had no events, or that its sum is not a number."""
    return bool(sys.modules["numpy"].asarray(a.isna() ^ b.isna()).any())


def _kinds(value: Any) -> set[str]:
    """Return numpy's letters for what a value holds: b for booleans, and U for any text."""
    if isinstance(value, bool):
        return {"b"}
    if _is_awkward(value):
        return {"b"} if re.search(r"\bbool\b", str(value.type)) else set()  # its + refuses texts
    if comparing.is_sparse(value):
        return {value.dtype.kind}
    if not type(value).__module__.startswith(("numpy", "pandas")) or not hasattr(value, "ndim"):
        return set()
    kinds = {kind.kind for kind in (value.dtypes if hasattr(type(value), "columns") else [value.dtype])}
    objects = sys.modules["numpy"].asarray(value).flat if "O" in kinds else ()
    kinds.update(*({"U"} if isinstance(item, str | bytes) else _kinds(item) for item in objects))
    return {"U" if kind in "ST" else kind for kind in kinds}


def _add_numbers(a: Any, b: Any, where: str) -> Any:
    """A missing number is left out, as None is, and a narrow integer does not wrap round."""
    np = sys.modules.get("numpy")
    if any(_is_awkward(one) and re.search(r"\?|option\[", str(one.type)) for one in (a, b)):
        if any(_is_awkward(_plain(one)) for one in (a, b)):
            _refuse(where, "a ragged array with missing values: use ak.fill_none")
        return sys.modules["awkward"].from_numpy(add(_plain(a), _plain(b), where))
    if np and (np.ma.isMaskedArray(a) or np.ma.isMaskedArray(b)):
        if a is np.ma.masked or b is np.ma.masked:
            return b if a is np.ma.masked else a
        in_neither = np.ma.getmaskarray(a) & np.ma.getmaskarray(b)
        return np.ma.array(_add_numbers(np.ma.filled(a, 0), np.ma.filled(b, 0), where), mask=in_neither)
    if np and int in (type(a), type(b)) and isinstance(b if type(a) is int else a, np.integer):
        return int(a) + int(b)
    if comparing.is_sparse(a) and a.dtype.kind in "iu" and a.dtype.itemsize < 8:
        return a.astype("int64") + b
    x, y = _plain(a), _plain(b)
    if np and all(isinstance(one, np.ndarray | np.generic) and one.dtype.kind in "iu" for one in (x, y)):
        narrow = np.result_type(x, y)
        if narrow.itemsize < 8 and ((wide := np.add(x, y, dtype="int64")) != wide.astype(narrow)).any():
            return sys.modules["awkward"].from_numpy(wide) if _is_awkward(a) else wide
    return a + b


def _add_histograms(a: Any, b: Any, where: str) -> Any:
    """The + of boost-histogram forgets that counts are their own variances."""
    try:
        joined = a + b
    except ValueError as error:
        _refuse(where, f"a histogram whose axes differ from one range to the next ({error}): give it fixed ones")
    if all(getattr(one, "_variance_known", False) for one in (a, b)):
        joined._variance_known = True
    return joined


def _shape(array: Any) -> object:
    if type(array).__module__.startswith("pandas"):  # whose + gives NaN for a label that one side lacks
        return [sorted(map(str, axis)) for axis in array.axes]
    return (len(array),) if _is_awkward(array := _plain(array)) else getattr(array, "shape", None)


def shapes(value: Any, where: str = "") -> Iterator[tuple[str, object]]:
    """Yield the shape of each array in one range's result, or refuse what could not be joined with another's."""
    if is_by_key(value):
        for key, item in value.items():
            yield from shapes(item, _inner(where, key))
    elif _is_array(value):
        yield where, _shape(value)
    elif isinstance(value, tuple) and type(value).__add__ is tuple.__add__:
        _refuse(where, "a tuple: return a dictionary of what is to be added, such as only the counts of np.histogram")
    elif isinstance(value, str | bytes) and where:
        _refuse(where, "a text: make it a key, or put it in a set")
    elif not (isinstance(value, set | frozenset | None) or hasattr(value, "__add__") or hasattr(value, "Add")):
        _refuse(where, f"a {type(value).__name__}, which has no +: give its class __add__")


def has_sums(value: Any) -> bool:
    """Say whether any of a result would be added, and not just collected."""
    if is_by_key(value):
        return any(map(has_sums, value.values()))
    return type(value) not in (list, set, frozenset, str, bytes, type(None))


def refuse_per_event(where: str) -> NoReturn:
    _refuse(where, f"an array whose shape follows the range's: {PER_EVENT}")


def add(a: Any, b: Any, where: str = "", result: Any = None, added: set[str] | None = None) -> Any:
    """Add numbers, histograms and arrays of one shape, add mappings by key, unite sets and join lists.

    `b` lies at `where` in a range's `result`. `added` gains the ways to what both had.
    """
    if a is None or b is None:
        return b if a is None else a
    if added is not None and not is_by_key(a):
        added.add("result" + where)
    if type(a) in (int, float) and type(b) in (int, float):
        return a + b
    if is_by_key(a) and is_by_key(b):
        joined = copy.copy(a) if isinstance(a, MutableMapping) else dict(a)
        for key, item in b.items():
            key = next(filter(_is_nan, joined), key) if _is_nan(key) else key
            joined[key] = add(joined[key], item, _inner(where, key), result or b, added) if key in joined else item
        return joined
    if isinstance(a, set | frozenset):
        return a | b
    if _is_array(a) and _is_array(b) and _shape(a) != _shape(b):
        _refuse(where, f"an array whose shape or labels differ from one range to the next: {PER_EVENT}")
    if (_is_array(a) or _is_array(b)) and (type(a) is list or type(b) is list):
        _refuse(where, "a list in one range and an array in another: return the same kind from each")
    if _is_array(a) and _are_edges(a, b, result):
        _refuse(where, "the edges of a histogram's bins: return only its counts")
    if all(_is_array(one) and hasattr(type(one), "isna") for one in (a, b)) and _loses_numbers(a, b):
        _refuse(where, "a table with a NaN where another range has a number: use fill_value=0, or fillna(0)")
    if "b" in (kinds := _kinds(a) | _kinds(b)):
        _refuse(where, 'a boolean, which may mean "all" or "any": count the events that pass, or those that fail')
    if "U" in kinds:
        _refuse(where, "an array with texts: make them keys, or put them in a set")
    if rootsums.is_ours(a) or rootsums.is_ours(b):
        try:
            return rootsums.join(a, b, lambda first, second: add(first, second, where))
        except rootsums.Unjoinable as error:
            _refuse(where, str(error))
    if all(isinstance(one, getattr(sys.modules.get("boost_histogram"), "Histogram", ())) for one in (a, b)):
        return _add_histograms(a, b, where)
    return _add_numbers(a, b, where)
