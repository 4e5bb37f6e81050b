"""The events that the function of tess.map(write=) returns, on their way to one Parquet or ROOT file for each job.

A step appends each range's events to a spool, which is its output under the skim's name. The grid hands the job's merge
each step's output once and in order, whatever was reclaimed, cut or raced, and the merge writes the real file. So only
one place sees all of a job's types, and row groups and baskets have a good size however small the ranges were.

Invariant: the file has the events of the spools, in order and with the same values, or the job fails. The merge reads
the file back to make sure.
"""

import importlib.util
import itertools
import pickle
import re
import sys
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from pathlib import Path
from typing import IO, Any, NamedTuple, TypeAlias

from tess import joins
from tess.command import Refusal, UsageError

RECORD = "tess-record.pickle"  # in place of a map's result. The leader offers it to no later task: see api.RecordName.
EMPTY = ".empty"  # follows the name of a file that has neither events nor known columns: see api.EmptySuffix
MEMBER = "tree"  # of the application: the name of the tree to write
COUNTS, SUMS = ("read", "written"), "the sums of its columns"
_GROUP_BYTES = 32 << 20  # of a row group or a cluster, in memory
_UNTYPED = '"class": "EmptyArray"'  # in a form, where a column such as [] has no type
_NAME = re.compile(r"\w[\w.+-]*\.(parquet|root)")


def check_name(name: object) -> None:
    if not isinstance(name, str) or not _NAME.fullmatch(name):
        raise UsageError(f'write must be a plain name such as "skim.parquet" or "skim.root", and is {name!r}')


def split(answer: Any, read: int, name: str) -> tuple[Any, dict[Any, Any]]:
    """Return an answer's events as they will be kept, or None, and the rest as an ordinary map's function would."""
    answer, more = answer if type(answer) is tuple and len(answer) == 2 else (answer, {})
    if not isinstance(more, Mapping) or not more.keys().isdisjoint(COUNTS):
        raise Refusal("with write=, a pair must be the events and a dictionary, with other keys than read and written")
    events = None if answer is None else _plain(_table(answer), name)
    counts = {"read": read, "written": 0 if events is None else len(events)}
    return events, {**{key: joins.Sum(count) for key, count in counts.items()}, **more}


def sums(events: Any) -> dict[str, float]:
    """Return what stands for the events when a call is compared with another."""
    import numpy as np

    def total(layout: Any) -> float:
        if layout.is_record:
            return sum(map(total, layout.contents))
        if not layout.is_numpy:
            return 0 if layout.is_unknown else len(layout.content) + total(layout.content)
        sizes = np.abs(layout.data, dtype=float) if layout.dtype.kind in "biuf" else np.zeros(0)
        return float(whole if np.isfinite(whole := sizes.sum()) else sizes[np.isfinite(sizes)].sum())

    return {} if events is None else dict(zip(events.fields, map(total, events.layout.contents), strict=True))


def _package(value: object) -> str:
    return type(value).__module__.partition(".")[0]


def _table(answer: Any) -> Any:
    import awkward as ak

    kind = type(answer).__name__
    if _package(answer) == "pandas" and kind == "DataFrame":
        if not answer.columns.is_unique:
            raise Refusal("the table has two columns of one name")
        answer = answer.reset_index() if any(answer.index.names) else answer
        answer = {name: _series(column) for name, column in answer.items()}
    try:
        if _package(answer) == "pyarrow":
            from tess.parquet import from_arrow

            answer = from_arrow(sys.modules["pyarrow"].table(answer))
        elif isinstance(answer, Mapping):
            answer = ak.Array({name: _column(name, column) for name, column in answer.items()})
        elif isinstance(answer, list) or _package(answer) == "numpy":
            answer = ak.Array(answer)
    except (TypeError, ValueError) as error:
        why = str(error).strip().partition("\n")[0]
        raise Refusal(f"the {kind} that the function returns is no table of events: {why}") from None
    if isinstance(answer, ak.Array) and isinstance(answer.type.content, ak.types.UnknownType):
        return ak.Array(ak.contents.RecordArray([], [], 0))
    if not isinstance(answer, ak.Array) or not answer.fields or answer.ndim > 1 or answer.layout.is_tuple:
        kind = str(answer.type) if isinstance(answer, ak.Array) else kind
        raise Refusal(
            f"with write=, the function must return events with named columns, and returns a {kind:.200}. "
            'Return events[cut], or a dictionary with an array for each column, as in {"pt": pt}'
        )
    if answer.layout.is_option and ak.any(ak.is_none(answer)):
        raise Refusal("some of the events that the function returns are None: select with events[cut], and no mask")
    return ak.drop_none(answer, axis=0) if answer.layout.is_option else answer


def _series(column: Any) -> Any:
    """Return the values of a column of pandas."""
    import awkward as ak

    if zone := getattr(column.dtype, "tz", None):
        import pyarrow as pa

        from tess.parquet import ZONE

        times = column.dt.tz_convert(None).to_numpy()
        return ak.Array(ak.contents.NumpyArray(times, parameters={ZONE: pa.timestamp("s", zone).tz}))
    is_plain = column.dtype.kind != "O" and _package(column.dtype) == "numpy"
    return column.to_numpy() if is_plain else column.astype(object).where(column.notna(), None).tolist()


def _column(name: object, values: Any) -> Any:
    import awkward as ak
    import numpy as np

    is_array = isinstance(values, ak.Array | list) or (hasattr(values, "__array__") and np.ndim(values))
    if not isinstance(name, str) or not is_array:
        raise TypeError(f"{name!r} must be a text with an array of one value for each event, as np.full makes")
    return values if isinstance(values, ak.Array | list | np.ndarray) else np.asarray(values)


def _packed(layout: Any, is_root: bool) -> Any:
    """Return no more than a file holds: no behaviours, nothing that was left out, and for ROOT no needless option."""
    import awkward as ak
    import numpy as np

    contents, text = ak.contents, layout.parameter("__array__")
    kept = {"__array__": text} if text in ("string", "bytestring", "char", "byte") else None
    if layout.is_option:
        is_valid, inner = layout.mask_as_bool(valid_when=True), _packed(layout.project(), is_root)
        index = ak.index.Index64(np.where(is_valid, np.cumsum(is_valid) - 1, -1))
        return inner if is_root and is_valid.all() else _optional(index, inner)
    if layout.is_indexed:
        return _packed(layout.project(), is_root)
    if layout.is_record:
        fields = [_packed(layout.content(i), is_root) for i in range(len(layout.contents))]
        return contents.RecordArray(fields, None if layout.is_tuple else layout.fields, len(layout))
    if layout.is_regular and not kept:
        items = _packed(layout.content[: len(layout) * layout.size], is_root)
        return contents.RegularArray(items, layout.size, len(layout))
    if layout.is_list:
        lists = layout.to_ListOffsetArray64(True)
        items = _packed(lists.content[: lists.offsets[-1]], is_root)
        return contents.ListOffsetArray(lists.offsets, items, parameters=kept)
    if layout.is_numpy and layout.dtype.kind in "Mm" and not is_root and np.isnat(layout.data).any():
        if layout.data.ndim > 1:
            return _packed(layout.to_RegularArray(), is_root)
        return _packed(contents.ByteMaskedArray(ak.index.Index8(np.isnat(layout.data)), layout, False), is_root)
    if layout.is_numpy:
        if layout.dtype.kind == "M":
            from tess.parquet import ZONE

            kept = {ZONE: zone} if (zone := layout.parameter(ZONE)) else None
        return contents.NumpyArray(np.ascontiguousarray(layout.data), parameters=kept).to_RegularArray()
    return layout


def _optional(index: Any, layout: Any) -> Any:
    """pyarrow writes a missing record only if its fields may be missing too, and no missing array of a fixed size."""
    import awkward as ak
    import numpy as np

    if layout.is_record:
        every = ak.index.Index64(np.arange(len(layout)))
        layout = layout.copy(contents=[_optional(every, field) for field in layout.contents])
    return ak.contents.IndexedOptionArray.simplified(
        index, layout.to_ListOffsetArray64() if layout.is_regular else layout
    )


def _plain(events: Any, name: str) -> Any:
    import awkward as ak

    events = ak.Array(_packed(events.layout, name.endswith(".root")))
    if name.endswith(".parquet") and not importlib.util.find_spec("pyarrow"):
        raise Refusal(f"the job's software needs pyarrow to write {name}")
    for field, kind in zip(events.fields, events.type.content.contents, strict=True):
        if cause := _unfit(kind, name.endswith(".root")):
            raise Refusal(f"{name} cannot hold the column {field}, whose type is {kind!s:.200}: {cause}")
    return events


def _unfit(kind: Any, is_root: bool, depth: int = 0) -> str:
    """Say why a column's type cannot be written. A TTree, as uproot writes it, has at most one level of lists."""
    from awkward import types

    other = ", or write Parquet"
    match kind:
        case types.UnionType():
            return "give all its values one type"
        case types.NumpyType() if kind.primitive.startswith(("complex", "float128")):
            return "convert it to real numbers of at most 64 bits"
        case types.RecordType() if kind.is_tuple or not kind.fields:
            return "name its fields, as with ak.zip of a dictionary"
        case types.RecordType():
            return next(filter(None, (_unfit(inner, is_root, depth) for inner in kind.contents)), "")
        case types.NumpyType() if is_root and not re.fullmatch(r"bool|u?int\d+|float(32|64)", kind.primitive):
            return "convert it to a plain number" + other
        case types.NumpyType() | types.UnknownType():
            return ""
        case types.OptionType() if is_root:
            return "replace what is missing, as with ak.fill_none" + other
        case _ if is_root and (depth or kind.parameter("__array__") == "bytestring"):
            return "flatten it to one list of numbers for each event" + other
    return _unfit(kind.content, is_root, depth + 1)


class _Head(NamedTuple):
    """Comes before the buffers of one range."""

    form: str
    entries: int
    sizes: dict[str, int]
    counters: Mapping[str, str]  # of the input's lists

    def shape(self) -> "Shape":
        return self.form, self.entries > 0, frozenset(self.counters.items())


Shape: TypeAlias = tuple[str, bool, frozenset[tuple[str, str]]]
"""All that a range contributes to its file's layout: its form, whether it has events, and its input's counters."""


def spool(file: IO[bytes], counters: Callable[[], Mapping[str, str]], events: Any) -> Shape | None:
    import awkward as ak
    import cramjam  # which uproot needs too

    if events is None or not events.fields:
        return None
    form, entries, buffers = ak.to_buffers(events)
    packed = {key: cramjam.lz4.compress_block(one.tobytes()) for key, one in buffers.items()}
    head = _Head(form.to_json(), entries, {key: len(one) for key, one in packed.items()}, counters())
    pickle.dump(tuple(head), file)
    file.writelines(memoryview(one) for one in packed.values())
    return head.shape()


def _heads(parts: Sequence[Path]) -> Iterator[tuple[_Head, IO[bytes]]]:
    for part in parts:
        with part.open("rb") as file:
            while file.peek(1):
                head = _Head(*pickle.load(file))
                end = file.tell() + sum(head.sizes.values())
                yield head, file
                file.seek(end)


def common_type(shapes: Collection[Shape]) -> Any:
    """Return no events, of a type that holds those of all ranges. An empty range's counts only if all are empty."""
    import awkward as ak

    filled = [*dict.fromkeys(form for form, has_any, _ in shapes if has_any)]
    forms = filled or sorted((form for form, _, _ in shapes), key=lambda form: (_UNTYPED in form, form))[:1]
    kinds = [ak.Array(ak.forms.from_json(form).length_zero_array()) for form in forms]
    common = {field: kinds[0][field] for field in kinds[0].fields} if kinds else {}
    for kind in kinds[1:]:
        if odd := ", ".join(sorted(common.keys() ^ kind.fields)):
            raise Refusal(f"only some ranges of this job return {odd:.200}: return the same columns from each")
        for field, before in common.items():
            common[field] = ak.concatenate([before, kind[field]], mergebool=False)
            if _unfit(common[field].type.content, False):
                one, other = before.type.content, kind[field].type.content
                raise Refusal(f"the column {field} is {one} in one range and {other} in another: give it one type")
    return ak.Array(common) if common else None


def is_shapeless(shapes: Collection[Shape]) -> bool:
    """Tell a job that has no events, and does not know the type of every column that others may have."""
    return not any(has_any for _, has_any, _ in shapes) and all(_UNTYPED in form for form, _, _ in shapes)


def common_counters(shapes: Collection[Shape]) -> dict[str, str]:
    declared = [counters for _, has_any, counters in shapes if has_any] or [counters for _, _, counters in shapes]
    return dict(frozenset.intersection(*declared)) if declared else {}


def _joined(key: str, pieces: list[Any]) -> Any:
    """Join one buffer of ranges of one form. With a thousand columns, ak.concatenate would take most of the time."""
    import numpy as np

    if key.endswith("-data"):
        return b"".join(map(memoryview, pieces))
    is_offsets = key.endswith("-offsets")
    joined, before = [np.zeros(int(is_offsets), np.int64)], 0
    for places in (np.frombuffer(piece, np.int64) for piece in pieces):  # which count from 0, as _packed leaves them
        joined.append(places[1:] + before if is_offsets else np.where(places < 0, places, places + before))
        before += int(places[-1] if is_offsets else np.count_nonzero(places >= 0))
    return np.concatenate(joined)


def _ranges(parts: Sequence[Path], common: Any) -> Iterator[Any]:
    """Yield all the events, in the common type, and in arrays as long as a group while the spools' type is the same."""
    import awkward as ak
    import cramjam

    def unpacked(head: _Head, file: IO[bytes]) -> tuple[_Head, dict[str, Any]]:
        return head, {key: cramjam.lz4.decompress_block(file.read(size)) for key, size in head.sizes.items()}

    filled = (unpacked(head, file) for head, file in _heads(parts) if head.entries)
    for form, alike in itertools.groupby(filled, lambda one: one[0].form):
        for group in _groups(alike, lambda one: sum(map(len, one[1].values()))):
            buffers = {key: _joined(key, [some[key] for _, some in group]) for key in group[0][1]}
            events = ak.from_buffers(form, sum(head.entries for head, _ in group), buffers)
            if events.fields != common.fields or events.type.content != common.type.content:
                events = ak.Array({field: _widened(field, events[field], common[field]) for field in common.fields})
            yield events


def _widened(field: str, column: Any, like: Any) -> Any:
    import awkward as ak

    def largest(layout: Any, **_rest: Any) -> None:
        if layout.is_numpy and layout.dtype.kind in "iu" and layout.data.size:
            found.append(max(int(layout.data.max()), -int(layout.data.min())))

    if column.type.content == like.type.content:
        return column
    found, wide = [0], ak.enforce_type(ak.concatenate([like, column]), like.type.content)
    ak.transform(largest, column, return_value="none")
    if max(found) > 1 << 53 and str(like.type).count("float") > str(column.type).count("float"):
        one, other = column.type.content, like.type.content
        raise Refusal(f"the column {field} is {one} in one range, which {other} would round: give it one type")
    return wide


def _groups(ranges: Iterator[Any], size_of: Callable[[Any], int] = lambda events: events.nbytes) -> Iterator[list[Any]]:
    group, size = [], 0
    for one in ranges:
        group.append(one)
        if (size := size + size_of(one)) >= _GROUP_BYTES:
            yield group
            group, size = [], 0
    if group:
        yield group


def write(output: Path, parts: Sequence[Path], tree: str) -> None:
    """Turn the spools of all of a job's steps into its file."""
    import awkward as ak

    def groups() -> Iterator[Any]:
        return (ak.concatenate(group) if len(group) > 1 else group[0] for group in _groups(_ranges(parts, common)))

    common = common_type(shapes := dict.fromkeys(head.shape() for head, _ in _heads(parts)))
    is_root, output = output.suffix == ".root", output.with_name(output.name + EMPTY * is_shapeless(shapes))
    if is_root:
        from tess import rootwriter

        rootwriter.write(output, tree, common, common_counters(shapes), groups)
    else:
        from tess import parquetwriter

        parquetwriter.write(output, common, groups)
