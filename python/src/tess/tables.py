"""Joins tables of pandas end to end, so that no label is lost, and none comes to stand for rows of two ranges.

Integers with no name may be a selection's places, which start again in each range, or the user's own labels, as from
value_counts(). pandas keeps no trace of which, so they are kept, and where they repeat a second level tells the rows
apart. Labels with a name must not repeat. Only if no range's table has labels at all are the rows numbered through.
"""

import sys
from typing import Any, NamedTuple

from tess.adding import package, refuse

ROW = "tess_row"  # the name of the second level, which has the places in the joined table


class Joined(NamedTuple):
    table: Any
    lengths: tuple[int, ...] = ()  # of the ranges' tables, if it has been numbered through


def is_table(value: Any) -> bool:
    return package(value) == "pandas" and hasattr(value, "axes")


def _is_named(index: Any) -> bool:
    return index.nlevels > 1 or index.name is not None


def _is_numbered(index: Any) -> bool:
    """Tell the index that pandas gives a new table."""
    return type(index).__name__ == "RangeIndex" and (index.start, index.step) == (0, 1) and not _is_named(index)


def _is_bare(index: Any) -> bool:
    return not _is_named(index) and index.dtype.kind in "iu"


def check(table: Any, where: str) -> None:
    if _is_bare(table.index) and not table.index.is_unique:  # as explode leaves it, and its groups would mix
        refuse(where, "a table whose index has no name and repeats: name it, or use reset_index(drop=True)")


def _labels(part: Joined) -> Any:
    """Return the labels that the function gave the rows."""
    np, pd, index = sys.modules["numpy"], sys.modules["pandas"], part.table.index
    if part.lengths:
        return pd.Index(np.concatenate([np.arange(length) for length in part.lengths]))
    return index.droplevel(ROW) if index.names == [None, ROW] else index


def _repeats(a: Any, b: Any) -> bool:
    if a.names[0] == b.names[0] == "entry":  # as ak.to_dataframe names an event's place
        a, b = a.get_level_values(0), b.get_level_values(0)
    return (_is_named(a) or _is_named(b)) and bool(b.isin(a).any())


def join(a: Joined, b: Joined, where: str) -> Joined:
    np, pd = sys.modules["numpy"], sys.modules["pandas"]
    if list(map(set, a.table.axes[1:])) != list(map(set, b.table.axes[1:])):  # pandas would fill the gaps with NaN
        refuse(where, "a table whose columns differ between ranges: give each the same, as with reindex(columns=)")
    table = pd.concat([a.table, b.table], ignore_index=True)
    if _is_numbered(a.table.index) and _is_numbered(b.table.index):
        return Joined(table, (a.lengths or (len(a.table),)) + (b.lengths or (len(b.table),)))
    first, second = _labels(a), _labels(b)
    if _repeats(first, second):
        names = ", ".join(map(str, filter(None, first.names))) or "labels"
        refuse(where, f"a table with the same {names} in two ranges: use reset_index()")
    table.index = labels = first.append(second)
    if _is_numbered(labels):  # which they only seem to be
        table.index = pd.Index(labels.to_numpy())
    elif _is_bare(labels):
        codes, distinct = labels.factorize(sort=True)
        if len(distinct) < len(labels):  # from_arrays would also hash and sort all the places, at each join
            levels, places = [distinct, pd.RangeIndex(len(labels))], np.arange(len(labels))
            table.index = pd.MultiIndex(levels, [codes, places], names=[None, ROW], verify_integrity=False)
    return Joined(table)
