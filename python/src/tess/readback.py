"""Compares a skim's finished file with the events that it was to hold. No writer is taken at its word."""

from collections.abc import Callable, Mapping
from typing import Any

import awkward as ak
import numpy as np

from tess.command import Refusal


def check(columns: Mapping[str, Any], read: Callable[[], Mapping[str, Any]]) -> None:
    """Refuse unless `read` gives just these layouts' values, under just their names."""
    try:
        found = read()
    except (OSError, MemoryError):
        raise  # the machine's fault, so the job runs again
    except Exception as error:  # from any decoder
        raise Refusal(f"the skim cannot be read back ({error!r:.200}): write it in the other format") from None
    for name in (*columns, *found):
        if name not in columns or name not in found or not _is_same(columns[name], found[name]):
            raise Refusal(f"the column {name} reads back as other values: convert it to plain numbers, or leave it out")


def _is_same(a: Any, b: Any) -> bool:
    if len(a) != len(b) or not len(a):
        return len(a) == len(b)
    if a.is_option or b.is_option:
        (in_a, a), (in_b, b) = _present(a), _present(b)
        return np.array_equal(in_a, in_b) and _is_same(a, b)
    a, b = (one.to_RegularArray() if one.is_numpy and one.data.ndim > 1 else one for one in (a, b))
    if a.is_record and b.is_record:
        return a.fields == b.fields and all(_is_same(a.content(field), b.content(field)) for field in a.fields)
    if a.is_list and b.is_list:
        a, b = a.to_ListOffsetArray64(True), b.to_ListOffsetArray64(True)
        count = a.offsets[-1]
        return np.array_equal(a.offsets.data, b.offsets.data) and _is_same(a.content[:count], b.content[:count])
    if a.is_indexed or b.is_indexed:
        return _is_same(*(one.project() if one.is_indexed else one for one in (a, b)))
    return bool(a.is_numpy and b.is_numpy) and _are_same_numbers(a.data, b.data)


def _present(layout: Any) -> tuple[Any, Any]:
    layout = layout if layout.is_option else ak.contents.UnmaskedArray.simplified(layout)
    return layout.mask_as_bool(valid_when=True), layout.project()


def _are_same_numbers(a: Any, b: Any) -> bool:
    if a.dtype.kind == b.dtype.kind and a.dtype.kind in "Mm":  # of which a file may have a finer unit
        return np.array_equal(a, b, equal_nan=True)
    bits = f"u{a.dtype.itemsize}"
    return a.dtype == b.dtype and np.array_equal(a.view(bits), b.view(bits))
