"""Makes copies of events that differ in their numbers, so that a function which drops repeated events keeps them."""

from typing import Any

import awkward as ak
import numpy as np

_STRIDE = 2_520_000  # so that a choice by a number's remainder mostly stays as it was
_MOST_CANDIDATES = 4


def _columns(events: Any, kinds: str) -> dict[str, Any]:
    flat = (name for name in events.fields if isinstance(events[name].type.content, ak.types.NumpyType))
    return {name: values for name in flat if (values := events[name].to_numpy()).dtype.kind in kinds}


def candidates(events: Any) -> list[str]:
    """Return the columns that may number the events, the likeliest first. Then comes "", for none."""
    columns = {name: np.unique(values) for name, values in _columns(events, "iu").items() if values.itemsize >= 4}
    names = [name for name, distinct in columns.items() if 2 * len(distinct) > len(events)]
    names.sort(key=lambda name: (len(columns[name]), "ev" in name.lower(), int(columns[name][-1])), reverse=True)
    return [*names[:_MOST_CANDIDATES], ""]


def renumbered(events: Any, column: str) -> Any:
    return ak.with_field(events, events[column] + _STRIDE, column)


def tell_apart(events: Any, entries: Any, column: str, spacing: int) -> None:
    """Give each further copy of an entry other numbers in a column, and other last digits in those with fractions."""
    order, copies = np.argsort(entries, kind="stable"), np.zeros(len(entries), int)
    copies[order] = spacing * (np.arange(len(entries)) - np.searchsorted(entries[order], entries[order]))
    for name, values in _columns(events, "f").items():
        nudged = values * (1 + 2 * np.finfo(values.dtype).eps * copies)
        events[name] = np.where(values == values.round(), values, nudged.astype(values.dtype))
    if column:
        events[column] = (values := events[column].to_numpy()) + (copies * _STRIDE).astype(values.dtype)
