"""Tells whether an answer follows from the numbers that earlier calls have left, even if every call's are random.

Those that a call changes are made huge, and the call is made again. A buffer that it overwrites leaves no trace.
"""

import copy
import functools
import operator
import sys
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import contextmanager
from types import CellType
from typing import Any, NamedTuple

HUGE = 10**12


class Place(NamedTuple):
    """Where a number or an array of them is kept."""

    read: Callable[[], Any]
    write: Callable[[Any], object]


def _item(holder: Any, key: object) -> Place:
    return Place(functools.partial(operator.getitem, holder, key), functools.partial(operator.setitem, holder, key))


def _is_number(value: object) -> bool:
    return type(value) in (int, float) or issubclass(type(value), sys.modules["numpy"].number)


def places(found: Iterable[Any], own: Container[str]) -> Iterator[Place]:
    np, histogram = sys.modules["numpy"], getattr(sys.modules.get("boost_histogram"), "Histogram", ())
    for item in found:
        if issubclass(kind := type(item), np.ndarray) or issubclass(kind, histogram):
            whole = np.asarray(item.view(flow=True) if issubclass(kind, histogram) else item)
            arrays = [whole[name] for name in whole.dtype.names] if whole.dtype.names else [whole]
            yield from (_item(array, ...) for array in arrays if array.dtype.kind in "iufc" and array.flags.writeable)
        elif kind is CellType and "empty" not in repr(item) and _is_number(item.cell_contents):
            yield Place(*(functools.partial(do, item, "cell_contents") for do in (getattr, setattr)))
        elif issubclass(kind, list):
            yield from (_item(item, i) for i, value in enumerate(item) if _is_number(value))
        elif issubclass(kind, dict) or (kind.__module__ in own or kind.__module__ == "types"):
            holder = item if issubclass(kind, dict) else getattr(item, "__dict__", None)
            for key, value in holder.items() if issubclass(type(holder), dict) else ():  # type: ignore[union-attr]
                if _is_number(value):
                    yield _item(holder, key)


@contextmanager
def made_huge(kept: list[Place], call: Callable[[], object]) -> Iterator[None]:
    """Make a call, and for a while make huge whatever it has changed."""
    np, before = sys.modules["numpy"], [copy.copy(place.read()) for place in kept]
    call()
    now = [(place, copy.copy(place.read()), old) for place, old in zip(kept, before, strict=True)]
    changed = [(place, new) for place, new, old in now if np.asarray(new).tobytes() != np.asarray(old).tobytes()]
    try:
        for place, value in changed:
            is_bounded = type(value) is not int and np.asarray(value).dtype.kind in "iu"
            place.write(value * 0 + np.iinfo(value.dtype).max // 4 if is_bounded else HUGE * (1 + abs(value)))
        yield
    finally:
        for place, value in changed:
            place.write(value)
