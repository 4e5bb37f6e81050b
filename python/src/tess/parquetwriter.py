"""Writes a skim's events as a Parquet file, and reads them back as the next map would."""

import functools
import itertools
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import awkward as ak
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from tess import parquet, readback
from tess.command import Refusal


def write(output: Path, common: Any, groups: Callable[[], Iterator[Any]]) -> None:
    """`common` has no events, but their type. Each call of `groups` yields them all, a row group at a time."""
    schema = pa.schema([]) if common is None else _schema(common)
    # A dictionary costs most of the time, and seldom pays for measured numbers.
    with pq.ParquetWriter(output, schema, compression="zstd", use_dictionary=False) as writer:
        for events in groups():
            writer.write_table(_table(events, schema), row_group_size=len(events))
    with pq.ParquetFile(output) as file:
        for events, group in itertools.zip_longest(groups(), range(file.num_row_groups)):
            if events is None or group is None:
                raise Refusal("the skim reads back with another number of row groups")
            readback.check(_columns(events), functools.partial(_read, file, group))


def _columns(events: Any) -> dict[str, Any]:
    return {field: events.layout.content(field) for field in events.fields}


def _read(file: Any, group: int) -> dict[str, Any]:
    return _columns(parquet.from_arrow(file.read_row_group(group, use_threads=False)))


def _schema(common: Any) -> Any:
    return pa.schema(_zoned(field, common.layout.content(field.name)) for field in _arrow(common).schema)


def _zoned(field: Any, layout: Any) -> Any:
    """Return a field whose times have their zones, of which awkward knows nothing."""
    layout, kind = layout.content if layout.is_option else layout, field.type
    if zone := layout.parameter(parquet.ZONE):
        return field.with_type(pa.timestamp(kind.unit, zone))
    if pa.types.is_struct(kind):
        return field.with_type(pa.struct(_zoned(inner, layout.content(inner.name)) for inner in kind))
    if pa.types.is_fixed_size_list(kind):
        return field.with_type(pa.list_(_zoned(kind.value_field, layout.content), kind.list_size))
    if pa.types.is_large_list(kind):
        return field.with_type(pa.large_list(_zoned(kind.value_field, layout.content)))
    return field


def _arrow(events: Any) -> Any:
    try:
        return ak.to_arrow_table(events, extensionarray=False)
    except pa.ArrowNotImplementedError as error:
        raise Refusal(f"Parquet cannot hold a column ({error}): convert it to plain numbers") from None


def _padded(layout: Any) -> Any:
    """Return an option's content with at least one value, which stands in the place of those that are missing."""
    if len(layout) or layout.is_unknown:
        return layout
    if layout.is_record:
        return layout.copy(contents=list(map(_padded, layout.contents)), length=1)
    if layout.is_option:
        return ak.contents.IndexedOptionArray(ak.index.Index64(np.full(1, -1)), _padded(layout.content))
    if layout.is_list:
        return layout.to_ListOffsetArray64().copy(offsets=ak.index.Index64(np.zeros(2, np.int64)))
    return layout.copy(data=np.zeros(1, layout.dtype))


def _mended(layout: Any, continuation: Callable[[], Any], **_rest: Any) -> Any:
    """Return the same values, in a form that awkward hands to Arrow rightly."""
    if layout.is_numpy and layout.dtype == "M8[D]":  # it would take days of 64 bits for Arrow's of 32
        return layout.copy(data=layout.data.astype("M8[s]"))
    if layout.is_option and layout.is_indexed and not len(layout.content):
        return (layout := continuation()).copy(content=_padded(layout.content))
    return None


def _table(events: Any, schema: Any) -> Any:
    may_need_mending = re.search(r"datetime64\[D\]|\?|option\[", str(events.type))
    table = _arrow(ak.transform(_mended, events) if may_need_mending else events)
    return table if table.schema == schema else table.cast(schema)
