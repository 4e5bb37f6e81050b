"""Compares what a job has computed with what the caller has, leaving room for rounding."""

import copyreg
import enum
import functools
import json
import math
import operator
import re
import sys
from collections.abc import Iterator, Mapping, Set
from typing import TYPE_CHECKING, Any, TypeAlias

if TYPE_CHECKING:
    import numpy as np
else:

    class _Numpy:
        """Imports it at first use. A caller may lack it, and a job must make its mounts before it starts threads."""

        def __getattr__(self, name):
            setattr(self, name, value := getattr(__import__("numpy"), name))
            return value

    np = _Numpy()

Flat: TypeAlias = dict[str, Any]
"""A value's arrays of numbers and its texts, by the way to each."""

Probes: TypeAlias = dict[str, tuple[dict[str, float], dict[str, float]]]
"""By own function and the texts given to it, the sizes of its arguments and other values as it first returned."""

TOLERANCE = 1e-5  # a sum of 32-bit numbers changes by less with its order
_LOOKS = re.compile("[nN]ame|Title|Bits|UniqueID|Color|Style|Font|Size|Width|Offset|Length|Ndivisions|Buffer|Ref")
_MOST_DENSE = 1 << 20  # a sparse array with more places is known by its total


def is_sparse(value: object) -> bool:
    return "scipy.sparse" in sys.modules and bool(sys.modules["scipy.sparse"].issparse(value))


def _leaves(value: Any, way: str, outer: tuple[int, ...]) -> Iterator[tuple[str, Any]]:
    parts: Any = None
    if id(value) in outer or isinstance(value, str | bytes | enum.Enum | None):
        yield way, "..." if id(value) in outer else repr(value)
    elif isinstance(value, type) or (callable(value) and hasattr(value, "__name__")):
        yield way, value.__name__
    elif isinstance(value, int | float | complex | np.generic | np.ndarray) and not np.ma.isMaskedArray(value):
        array = np.asarray(value)
        if array.dtype.names:
            parts = {name: array[name] for name in array.dtype.names}
        elif array.dtype.kind in "biufc":
            yield way, array
        elif isinstance(value, int) or array.dtype.kind != "O":
            yield way, repr(array.tolist())
        else:
            parts = dict(enumerate(array.flat))
    elif is_sparse(value):  # whose indices and flags are no sums
        yield way, value.toarray() if math.prod(value.shape) <= _MOST_DENSE else np.asarray(value.sum())
    elif isinstance(value, Mapping):
        parts = value
    elif isinstance(value, Set):
        parts = dict(enumerate(sorted(value, key=lambda item: repr(_rounded(item)))))
    elif isinstance(value, list | tuple):
        if all(type(item) in (int, float) for item in value) and (array := np.array(value)).dtype.kind != "O":
            yield way, array
        else:
            parts = dict(enumerate(value))
    elif np.ma.isMaskedArray(value) or (type(value).__module__.startswith("awkward") and hasattr(value, "tolist")):
        yield from _leaves(value.tolist(), way, outer)
    elif issubclass(type(value), getattr(sys.modules.get("boost_histogram"), "Histogram", ())):
        names = [list(map(str, axis)) if not axis.traits.ordered else None for axis in value.axes]
        bins = np.asarray(value.view(flow=True))  # whose categories come in the order in which they were filled
        for i, labels in ((i, labels) for i, labels in enumerate(names) if labels):
            bins = bins.take([*np.argsort(labels), *range(len(labels), bins.shape[i])], axis=i)
        parts = {"axes": [sorted(n) if n else a.edges for n, a in zip(names, value.axes, strict=True)], "bins": bins}
    elif type(value).__module__.startswith("pandas") and hasattr(value, "axes") and value.index.is_unique:
        parts = value.to_dict()
    elif hasattr(type(value), "__cpp_name__"):
        kind = (root := sys.modules["ROOT"]).TClass.GetClass(type(value).__cpp_name__)
        text = root.TBufferJSON.ConvertToJSON(value, kind)
        parts = json.loads(f'{{"": {text}}}', object_hook=lambda o: {k: o[k] for k in o if not _LOOKS.search(k)})
    else:
        reduced = copyreg.dispatch_table.get(type(value), operator.methodcaller("__reduce_ex__", 4))(value)
        for i, part in enumerate([reduced] if isinstance(reduced, str) else reduced[1:5]):
            yield from _leaves(list(part) if isinstance(part, Iterator) else part, f"{way}.{i}", (*outer, id(value)))
    for key, item in parts.items() if parts else ():
        yield from _leaves(item, f"{way}[{key_name(key)}]", (*outer, id(value)))


def key_name(key: Any) -> str:
    """Return how a way spells a key."""
    if type(key) in (str, int):
        return repr(key)
    if isinstance(key, float | np.floating):
        return f"{key:.4g}"
    name = repr(key.item() if isinstance(key, np.generic) else key)
    return repr(_rounded(key)) if " at 0x" in name else name


def _rounded(value: object) -> list[object]:
    return [leaf if type(leaf) is str else [f"{x:.4g}" for x in leaf.flat] for _, leaf in _leaves(value, "", ())]


def flatten(value: object) -> Flat:
    flat: Flat = {}
    for way, leaf in _leaves(value, "result", ()):
        while way in flat:  # two keys look alike
            way += "'"
        flat[way] = leaf
    return flat


def _show(leaf: Any) -> str:
    return "nothing" if leaf is None else leaf[:80] if type(leaf) is str else f"an array of shape {leaf.shape}"


def differing(theirs: Flat, ours: Flat, tolerance: float = TOLERANCE) -> dict[str, str]:
    """By the way to it, say how each of a job's values differs from the caller's."""
    found = {}
    for way in sorted(theirs.keys() | ours.keys()):
        a, b = theirs.get(way), ours.get(way)
        if type(a) is type(b) is np.ndarray and a.shape == b.shape:
            same = a == b
            if {a.dtype.kind, b.dtype.kind} & set("fc"):
                noise = 1e-9 * tolerance * np.abs(b[np.isfinite(b)].astype(complex)).max(initial=0)
                same = np.isclose(a, b, rtol=tolerance, atol=noise, equal_nan=True)
            for at in map(tuple, np.argwhere(~np.atleast_1d(same))[:1].tolist()):
                place = at[: a.ndim]
                found[way] = f"{way}{list(place) or ''} is {a[place]} in the job, and {b[place]} here"
        elif type(a) is not str or type(b) is not str or a != b:
            found[way] = f"{way} is {_show(a)} in the job, and {_show(b)} here"
    return found


def totals(value: object) -> dict[str, float]:
    """Return the sum of each of a value's arrays, and how many numbers and texts it has in all."""
    flat = flatten(value)
    found = {way: float(np.nansum(leaf.real, dtype=float)) for way, leaf in flat.items() if type(leaf) is not str}
    return found | {"the result": sum(map(np.size, flat.values()))}


def filled(value: object) -> frozenset[str]:
    """Return the ways to a value's numbers that are not 0."""
    return frozenset(way for way, leaf in flatten(value).items() if type(leaf) is not str and leaf.any())


def have_same_numbers(theirs: Flat, ours: Flat) -> bool:
    """Tell values that differ only in their texts and keys."""
    a, b = ({str(i): "" if type(x) is str else x for i, x in enumerate(side.values())} for side in (theirs, ours))
    return not differing(a, b)


def _pairs(theirs: Flat, ours: Flat) -> Iterator[tuple[Any, Any]]:
    """Yield the numbers at each way. What one side lacks is 0, and arrays of two lengths give their totals."""
    for way in theirs.keys() | ours.keys():
        if str not in (type(theirs.get(way)), type(ours.get(way))):
            a, b = (np.nan_to_num(np.asarray(side.get(way, 0), complex)).ravel() for side in (theirs, ours))
            yield (a, b) if a.size == b.size else (np.abs(a).sum(keepdims=True), np.abs(b).sum(keepdims=True))


def is_near(theirs: Flat, ours: Flat) -> bool:
    """Tell values of which each number is within 1% of the other's."""
    return all((np.abs(a - b) <= 0.01 * np.abs(b)).all() for a, b in _pairs(theirs, ours))


def may_be_rounding(theirs: Flat, ours: Flat) -> bool:
    """Tell a difference that another processor may make, by rounding a few events across a cut or a bin's edge."""

    def is_slight(a: Any, b: Any) -> bool:
        events = min(a.size, 2) if (a == a.round()).all() and (b == b.round()).all() else 0
        return bool(np.abs(a - b).sum() <= max(0.01 * np.abs(b).sum(), events))

    return all(is_slight(*pair) for pair in _pairs(theirs, ours)) and len(theirs.keys() ^ ours.keys()) <= 0.01 * len(
        ours
    )


def inner(theirs: Probes, ours: Probes) -> dict[str, str]:
    """Like differing, for the values inside those functions that were given the same."""
    close = functools.partial(math.isclose, rel_tol=1e-6)
    found = {}
    for function in sorted(theirs.keys() & ours.keys()):
        (their_given, their_made), (given, made) = theirs[function], ours[function]
        if all(close(size, their_given.get(name, -1)) for name, size in given.items()):
            for name in sorted(made.keys() & their_made.keys()):
                if not close(made[name], their_made[name]):
                    sizes = f"{their_made[name]:.7g} in the job, and {made[name]:.7g} here"
                    found[f"{function} {name}"] = f"in {function}, the numbers of {name} add up to {sizes}"
    return found
