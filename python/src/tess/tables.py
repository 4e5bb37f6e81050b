"""Joins tables of pandas end to end, so that no label comes to stand for rows of two ranges.

A table's own labels, such as event numbers, are kept, and must not repeat between ranges. But a new table, and any
selection from it, is labelled by places, which start again in each range. Those are numbered anew where they would
repeat. Labels may be places only if they have no name, and lie within the range.
"""

import sys
from collections.abc import Callable
from typing import Any

from tess.adding import package, refuse


def is_table(value: Any) -> bool:
    return package(value) == "pandas" and hasattr(value, "axes")


def _is_named(index: Any) -> bool:
    return index.nlevels > 1 or index.name is not None


def _is_numbered(index: Any) -> bool:
    """Tell the index that pandas gives a new table."""
    return type(index).__name__ == "RangeIndex" and (index.start, index.step) == (0, 1) and not _is_named(index)


def may_have_places(table: Any, where: str, rows: Callable[[], int]) -> bool:
    index = table.index
    if _is_named(index) or index.dtype.kind not in "iu":
        return False
    if not index.is_unique:  # as explode leaves it, and numbering the rows anew would part its groups
        refuse(where, "a table whose index has no name and repeats: name it, or use reset_index(drop=True)")
    return _is_numbered(index) or not len(index) or bool(index.min() >= 0 and index.max() < rows())


def _repeats(a: Any, b: Any) -> bool:
    if a.names[0] == b.names[0] == "entry":  # as ak.to_dataframe names an event's place
        a, b = a.get_level_values(0), b.get_level_values(0)
    is_of_events = _is_named(a) or a.dtype.kind in "iu"
    return is_of_events and bool(b.isin(a).any())


def join(a: Any, b: Any, where: str, are_places: bool) -> Any:
    if list(map(set, a.axes[1:])) != list(map(set, b.axes[1:])):  # pandas would fill the gaps with NaN
        refuse(where, "a table whose columns differ between ranges: give each the same, as with reindex(columns=)")
    are_places = are_places or (_is_numbered(a.index) and _is_numbered(b.index))  # whatever rule was stored with them
    is_anew = _is_numbered(a.index) or _is_numbered(b.index) or _repeats(a.index, b.index)
    if is_anew and not are_places:  # one that is numbered may have had labels which repeated
        labels = ", ".join(map(str, filter(None, a.index.names))) or "labels"
        refuse(where, f"a table with the same {labels} in two ranges: use reset_index()")
    return sys.modules["pandas"].concat([a, b], ignore_index=is_anew)
