"""The arithmetic of tess.Sum, Max and Min. It never stretches an array to fit, and loses no number to a gap."""

import collections
import re
import sys
from collections.abc import Container, Iterator, Mapping
from contextlib import suppress
from typing import Any, NoReturn

from tess import comparing, rootsums
from tess.command import Refusal


def refuse(where: str, what: str) -> NoReturn:
    raise Refusal(f"tess.map cannot join result{where}, {what}; or give a reduce= of your own")


def package(value: object) -> str:
    """Return the library of arrays that a value is from, if any."""
    packages = (kind.__module__.partition(".")[0] for kind in type(value).__mro__)
    return next((name for name in packages if name in ("numpy", "awkward", "pandas")), "")


def is_array(value: object) -> bool:
    return bool(package(value)) and hasattr(value, "ndim") and hasattr(value, "__len__")


def is_histogram(value: Any) -> bool:
    if rootsums.is_ours(value) and hasattr(value, "InheritsFrom"):
        return any(map(value.InheritsFrom, ("TH1", "THnBase", "TEfficiency", "TSeqCollection")))
    return isinstance(value, getattr(sys.modules.get("boost_histogram"), "Histogram", ()))


def is_by_key(value: object) -> bool:
    """A Counter's own + drops what is not positive."""
    return isinstance(value, Mapping) and getattr(type(value), "__add__", None) in (None, collections.Counter.__add__)


def _is_awkward(value: object) -> bool:
    return is_array(value) and hasattr(type(value), "layout")


def _plain(array: Any) -> Any:
    """Return an awkward array as numpy's, if it is regular."""
    with suppress(ValueError):
        return array.to_numpy() if _is_awkward(array) else array
    return array


def _arrays(value: Any) -> Iterator[Any]:
    if is_by_key(value) or (type(value) in (list, tuple) and len(value) < 100):
        for item in value.values() if is_by_key(value) else value:
            yield from _arrays(item)
    elif is_array(value):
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
    """A missing number is left out, as None is, and a narrow one neither wraps round nor stops growing."""
    np = sys.modules.get("numpy")
    if any(_is_awkward(one) and re.search(r"\?|option\[", str(one.type)) for one in (a, b)):
        if any(_is_awkward(_plain(one)) for one in (a, b)):
            refuse(where, "a ragged array with missing values: use ak.fill_none")
        return sys.modules["awkward"].from_numpy(add(_plain(a), _plain(b), where))
    if np and (np.ma.isMaskedArray(a) or np.ma.isMaskedArray(b)):
        if a is np.ma.masked or b is np.ma.masked:
            return b if a is np.ma.masked else a
        in_neither = np.ma.getmaskarray(a) & np.ma.getmaskarray(b)
        return np.ma.array(_add_numbers(np.ma.filled(a, 0), np.ma.filled(b, 0), where), mask=in_neither)
    if np and int in (type(a), type(b)) and isinstance(b if type(a) is int else a, np.integer):
        return int(a) + int(b)
    return _wide(a) + _wide(b)


def _wide(value: Any) -> Any:
    """Return a number, an array or a table with 64 bits for each number."""

    def widened(layout: Any, **_rest: Any) -> Any:
        return layout.copy(data=_wide(layout.data)) if layout.is_numpy else None

    if _is_awkward(value):
        return sys.modules["awkward"].transform(widened, value)
    if package(value) == "pandas" and hasattr(type(value), "columns"):
        table = value.copy(deep=False)
        for place in range(table.shape[1]):
            table.isetitem(place, _wide(table.iloc[:, place]))
        return table
    kind = getattr(value, "dtype", None)
    name = {"i": "int64", "u": "uint64", "f": "float64"}.get(getattr(kind, "kind", ""))
    if not name or not hasattr(value, "astype") or getattr(kind, "itemsize", 8) >= 8:
        return value
    return value.astype(name if package(kind) == "numpy" else name.title().replace("Ui", "UI"))  # pandas's own


def check_attributes(a: Any, b: Any, where: str, own: Container[object]) -> None:
    """A join keeps the first range's attributes, so the others' must be the same. It takes care of those in `own`."""
    x, y = ({name: item for name, item in getattr(one, "__dict__", {}).items() if name not in own} for one in (a, b))
    for name in sorted(x.keys() | y.keys()):
        if comparing.differing(comparing.flatten(x.get(name)), comparing.flatten(y.get(name)), tolerance=0):
            refuse(where, f"whose attribute {name} differs between ranges: return that beside it, in a dictionary")


def _add_histograms(a: Any, b: Any, where: str) -> Any:
    """The + of boost-histogram forgets that counts are their own variances."""
    check_attributes(a, b, where, ["_variance_known"])
    try:
        joined = a + b
    except ValueError as error:
        refuse(where, f"a histogram whose axes differ from one range to the next ({error}): give it fixed ones")
    if all(getattr(one, "_variance_known", False) for one in (a, b)):
        joined._variance_known = True
    return joined


def _shape(array: Any) -> object:
    if type(array).__module__.startswith("pandas"):  # whose + gives NaN for a label that one side lacks
        return [sorted(map(str, axis)) for axis in array.axes]
    return (len(array),) if _is_awkward(array := _plain(array)) else getattr(array, "shape", None)


def _check_shapes(a: Any, b: Any, where: str) -> None:
    if any(is_array(one) and one.ndim for one in (a, b)):
        is_alike = _shape(a) == _shape(b) if is_array(a) and is_array(b) else _is_zero(a) or _is_zero(b)
        if not is_alike:
            refuse(where, "an array whose shape or labels differ between ranges: fix its bins, or use tess.Concat")


def _is_by_group(value: Any) -> bool:
    """Tell a table from groupby or value_counts, which has no row for a group with no events."""
    return package(value) == "pandas" and hasattr(value, "axes") and all(value.index.names) and value.index.is_unique


def _is_zero(value: object) -> bool:
    """A function may return that for a range in which no event passes."""
    return isinstance(value, int | float) and value == 0


def _is_nan_in_one(a: Any, b: Any) -> bool:
    if all(hasattr(type(one), "isna") for one in (a, b)):
        return _loses_numbers(a, b)
    differs = (a != a) != (b != b)
    return bool(sys.modules["numpy"].any(differs) if is_array(differs) else differs)


def extreme(a: Any, b: Any, where: str, largest: bool) -> Any:
    """A missing number is left out. A NaN may stand for no events or for a bad one, so it is joined to no number."""
    _check_shapes(a, b, where)
    if _is_nan_in_one(x := _plain(a), y := _plain(b)):
        refuse(
            where,
            "which is NaN in one range and a number in another: leave NaNs out, and for no events return None, "
            "or use initial=-np.inf for tess.Max and np.inf for tess.Min",
        )
    if not is_array(a) and not is_array(b):
        return (max if largest else min)(a, b)
    np = sys.modules["numpy"]
    choose = np.maximum if largest else np.minimum
    if np.ma.isMaskedArray(x) or np.ma.isMaskedArray(y):
        both = np.ma.stack(np.broadcast_arrays(np.ma.asarray(x), np.ma.asarray(y), subok=False))
        both.mask = np.stack(np.broadcast_arrays(np.ma.getmaskarray(x), np.ma.getmaskarray(y)))
        return both.max(axis=0) if largest else both.min(axis=0)
    return choose(a, b)


def check(value: Any, where: str) -> None:
    """Refuse in the first range what could not be added to another's."""
    if type(value) in (list, tuple):
        for i, item in enumerate(value):
            check(item, f"{where}[{i}]")
    elif "b" in (kinds := _kinds(value)):
        refuse(where, 'a boolean: count the events that pass, or use tess.Max for "any" and tess.Min for "all"')
    elif "U" in kinds or isinstance(value, str | bytes):
        refuse(where, "a text: make it a key, or use tess.Same or a set")
    elif not (
        isinstance(value, Mapping | set | frozenset | None) or hasattr(value, "__add__") or hasattr(value, "Add")
    ):
        refuse(where, f"a {type(value).__name__}, which has no +: give its class __add__")


def add(a: Any, b: Any, where: str = "", result: Any = None) -> Any:
    """Add two values place by place, and unite sets. `b` lies at `where` in a range's `result`."""
    if a is None or b is None:
        return b if a is None else a
    if type(a) in (int, float) and type(b) in (int, float):
        return a + b
    if is_by_key(a) and is_by_key(b):  # in a list, or ROOT's collections
        return {key: add(a.get(key), b.get(key), f"{where}[{key!r}]", result) for key in {**a, **b}}
    if isinstance(a, set | frozenset):
        return a | b
    if any(getattr(type(one), "__add__", None) in (list.__add__, tuple.__add__) for one in (a, b)):
        if type(a) is not type(b) or len(a) != len(b):
            refuse(where, "a list whose length or kind differs between ranges: fix that, or use tess.Concat")
        items = [add(*pair, f"{where}[{i}]", result) for i, pair in enumerate(zip(a, b, strict=True))]
        return getattr(type(a), "_make", type(a))(items)
    if _is_by_group(a) and _is_by_group(b) and list(map(list, a.axes[1:])) == list(map(list, b.axes[1:])):
        a, b = (one.reindex(a.index.union(b.index), fill_value=0) for one in (a, b))
    _check_shapes(a, b, where)
    if is_array(a) and _are_edges(a, b, result):
        refuse(where, "the edges of a histogram's bins: declare them tess.Same")
    if all(is_array(one) and hasattr(type(one), "isna") for one in (a, b)) and _loses_numbers(a, b):
        refuse(where, "a table with a NaN where another range has a number: use fill_value=0, or fillna(0)")
    if rootsums.is_ours(a) or rootsums.is_ours(b):
        try:
            return rootsums.join(a, b, lambda first, second: add(first, second, where))
        except rootsums.Unjoinable as error:
            refuse(where, str(error))
    if all(isinstance(one, getattr(sys.modules.get("boost_histogram"), "Histogram", ())) for one in (a, b)):
        return _add_histograms(a, b, where)
    return _add_numbers(a, b, where)
