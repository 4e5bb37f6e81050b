"""A streamed Parquet file, with the few methods of uproot's RNTuple that reading.py uses.

Only the chosen columns of the row groups in a range are fetched. The next range goes on decoding where the last ended.
"""

import fnmatch
import io
import itertools
import re
from collections.abc import Iterator, Sequence
from typing import Any

import awkward as ak
import numpy as np

from tess.source import StreamSource

MAGIC = b"PAR1"
ZONE = "timezone"  # the parameter of an array of times, which are in UTC, that has their zone
_UNITS = {"": 1, "k": 10**3, "m": 10**6, "g": 10**9, "ki": 2**10, "mi": 2**20, "gi": 2**30}


class _File(io.RawIOBase):
    def __init__(self, source: StreamSource) -> None:
        self._source, self._at = source, 0

    def readable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = 0) -> int:
        self._at = offset + (0, self._at, self._source.num_bytes)[whence]
        return self._at

    def read(self, size: int = -1) -> Any:
        data = self._source.chunk(self._at, self._at + size).raw_data
        self._at += len(data)
        return memoryview(data)

    def close(self) -> None:
        self._source.__exit__()
        super().close()


def _names(path: list[str]) -> list[str]:
    """Return the names that select a leaf: for Jet.list.element.pt, Jet and Jet.pt."""
    parts = path[:1] + re.sub(r"\0list\0[^\0]*", "", "".join("\0" + part for part in path[1:])).split("\0")[1:]
    return list(itertools.accumulate(parts, "{}.{}".format))


def from_arrow(table: Any) -> Any:
    """ak.from_arrow fails in awkward 2.6 with pyarrow 21 or later, and conda installs such pairs."""
    columns = [
        _layout(column.combine_chunks(), field.nullable)
        for column, field in zip(table.columns, table.schema, strict=True)
    ]
    return ak.Array(ak.contents.RecordArray(columns, table.column_names, len(table)))


def _layout(array: Any, is_nullable: bool) -> Any:
    """The type depends on the schema alone, so that all ranges have the same."""
    import pyarrow as pa

    array = array.storage if isinstance(array, pa.ExtensionArray) else array
    array = array.dictionary_decode() if pa.types.is_dictionary(array.type) else array
    kind, contents = array.type, ak.contents
    if array.null_count and not pa.types.is_null(kind):
        is_valid = array.is_valid().to_numpy(zero_copy_only=False)
        index = ak.index.Index64(np.where(is_valid, np.cumsum(is_valid) - 1, -1))
        return contents.IndexedOptionArray(index, _layout(array.drop_null(), False)).to_ByteMaskedArray(True)
    if pa.types.is_null(kind):
        return contents.IndexedOptionArray(ak.index.Index64(np.full(len(array), -1)), contents.EmptyArray())
    if pa.types.is_struct(kind):
        fields = [_layout(array.field(i), field.nullable) for i, field in enumerate(kind)]
        layout = contents.RecordArray(fields, [field.name for field in kind], len(array))
    elif pa.types.is_fixed_size_list(kind):
        layout = contents.RegularArray(_layout(array.flatten(), kind.value_field.nullable), kind.list_size, len(array))
    elif isinstance(array, pa.ListArray | pa.LargeListArray):
        offsets = array.offsets.to_numpy().astype(np.int64) if len(array) else np.zeros(1, np.int64)
        items = array.values[offsets[0] : offsets[-1]]
        is_optional = not pa.types.is_map(kind) and kind.value_field.nullable
        layout = contents.ListOffsetArray(ak.index.Index64(offsets - offsets[0]), _layout(items, is_optional))
    elif (values := array.to_numpy(zero_copy_only=False, writable=True)).dtype.kind != "O":
        layout = contents.NumpyArray(values, parameters={ZONE: kind.tz} if getattr(kind, "tz", None) else None)
    elif "string" in str(kind) or "binary" in str(kind):
        layout = ak.from_iter([*values, "" if "string" in str(kind) else b""], highlevel=False)[:-1]
    else:
        raise TypeError(f"a column has the type {kind}, which awkward lacks: name the others in columns=")
    return contents.UnmaskedArray(layout) if is_nullable else layout


class Table:
    classname = "Parquet"

    def __init__(self, source: StreamSource) -> None:
        import pyarrow.parquet as pq

        self.file = _File(source)
        self._parquet = pq.ParquetFile(self.file, pre_buffer=False, page_checksum_verification=True)
        self._leaves = [_names(path) for path in self._parquet.reader.column_paths]
        self._groups = [self._parquet.metadata.row_group(i) for i in range(self._parquet.num_row_groups)]
        self._ends = list(itertools.accumulate(group.num_rows for group in self._groups))
        self._batches: Iterator[Any] = iter(())
        self._left: Any = None  # what has been decoded from the entry _at on, of the leaves _chosen
        self._at, self._chosen = -1, list[int]()

    def __contains__(self, name: str) -> bool:
        return any(name in names for names in self._leaves)

    def keys(self, filter_name: str | Sequence[str] = "*") -> list[str]:
        return list(dict.fromkeys(self._leaves[leaf][0] for leaf in self._select(filter_name)))

    def is_flat(self, name: str) -> bool:
        """Return whether a column has one number for each event."""
        paths = self._parquet.reader.column_paths
        leaf = self._parquet.schema.column(paths.index([name])) if [name] in paths else None
        return leaf is not None and not leaf.max_repetition_level and "BYTE_ARRAY" not in leaf.physical_type

    def _select(self, patterns: str | Sequence[str]) -> list[int]:
        patterns = [patterns] if isinstance(patterns, str) else patterns
        fits = re.compile(
            "|".join(re.escape(one) + r"\Z" if one in self else fnmatch.translate(one) for one in patterns)
        )
        return [leaf for leaf, names in enumerate(self._leaves) if any(map(fits.match, names))]

    def num_entries_for(self, size: str, filter_name: Sequence[str] = "*") -> float:
        """Return how many entries take up a size such as "20 MB", as they are stored."""
        if not (match := re.fullmatch(r"\s*([\d.e+]+)\s*([kmg]i?)?b\s*", size.lower())):
            raise ValueError(f'chunk_size must be a size such as "20 MB", and is {size!r}')
        chosen = self._select(filter_name)
        # A column of one repeated value is stored in no room at all, and is still decoded.
        stored = sum(max((c := g.column(i)).total_compressed_size, c.num_values) for g in self._groups for i in chosen)
        return float(match[1]) * _UNITS[match[2] or ""] * max(self._ends, default=0) / max(int(stored), 1)

    def arrays(self, entry_start: int, entry_stop: int, filter_name: Sequence[str] = "*") -> Any:
        import pyarrow as pa

        chosen, group = self._select(filter_name), self._group_of(entry_start)
        if entry_start == entry_stop and group == len(self._groups):
            return from_arrow(self._parquet.reader.read_row_groups([], chosen, use_threads=False))
        if chosen != self._chosen or not 0 <= self._at <= entry_start or self._group_of(self._at) < group:
            self._at, self._chosen, self._left = (0, *self._ends)[group], chosen, None
            self._batches = self._decode(group, max(entry_stop - entry_start, 1 << 14))
        taken: list[Any] = []
        while self._at < entry_stop or not taken:
            batch = self._left if self._left else next(self._batches)
            end = min(len(batch), entry_stop - self._at)
            if self._at + end > entry_start or self._at + end == entry_stop:
                taken.append(batch[min(max(entry_start - self._at, 0), end) : end])
            self._at, self._left = self._at + end, batch[end:]
        return from_arrow(pa.Table.from_batches(taken))

    def _group_of(self, entry: int) -> int:
        return sum(end <= entry for end in self._ends)

    def _decode(self, first_group: int, size: int) -> Iterator[Any]:
        for group in range(first_group, len(self._groups)):  # one at a time, so that none past the range is fetched
            yield from self._parquet.reader.iter_batches(size, [group], self._chosen, use_threads=False)
