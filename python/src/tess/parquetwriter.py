"""Writes a skim's events as a Parquet file, and reads them back as the next map would."""

import functools
import itertools
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import awkward as ak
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


def _table(events: Any, schema: Any) -> Any:
    """awkward would hand its days of 64 bits to Arrow's of 32 as they are, so they go by way of seconds."""

    def in_seconds(layout: Any, **_rest: Any) -> Any:
        is_days = layout.is_numpy and layout.dtype == "M8[D]"
        return layout.copy(data=layout.data.astype("M8[s]")) if is_days else None

    has_days = "datetime64[D]" in str(events.type)
    table = _arrow(ak.transform(in_seconds, events) if has_days else events)
    return table if table.schema == schema else table.cast(schema)
