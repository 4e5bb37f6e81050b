"""Writes a skim's events as a TTree, and reads them back.

hadd and TChain read every file by the first one's branches. So the branches follow from the columns' types and from
what the input declared, and never from the values that one job happens to hold.
"""

import functools
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

import awkward as ak
import numpy as np
import uproot

from tess import readback
from tess.command import Refusal

_BLOCK_BYTES = 8 << 20  # uproot's own blocks of 16 MiB overflow their header if they do not compress
_TEXT_BYTES = 4096  # every text leaf's fLen. ROOT cuts a text to it, and hadd overruns the first file's.
_BASKETS = 100  # that a branch has room for at first, since uproot writes the whole tree again to make more


def _branches(layout: Any, prefix: str = "") -> Iterator[tuple[str, Any]]:
    """As in NanoAOD, the records Jet become the branches Jet_pt and so on."""
    for field in layout.fields:
        if (column := layout[field]).fields:
            yield from _branches(column, f"{prefix}{field}_")
        elif column.is_unknown:
            yield prefix + field, column.to_NumpyArray(np.float64)
        elif column.is_list and column.content.is_unknown:
            yield prefix + field, column.copy(content=column.content.to_NumpyArray(np.float64))
        else:
            yield prefix + field, column


def _is_text(layout: Any) -> bool:
    return bool(layout.parameter("__array__") == "string")


def _is_ragged(layout: Any) -> bool:
    return bool(layout.is_list and not layout.is_regular and not _is_text(layout))


def _counters(layout: Any, declared: Mapping[str, str], prefix: str = "") -> Iterator[tuple[str, str]]:
    """Yield each list's branch with its counter: its record's, the one in the input if that is kept, or its own."""
    for field in layout.fields:
        column, name = layout.content(field), prefix + field
        if column.is_record:
            yield from _counters(column, {}, f"{name}_")
        elif _is_ragged(column) and column.fields:
            yield from ((branch, f"n{name}") for branch, _ in _branches(column, f"{name}_"))
        elif _is_ragged(column):
            yield name, declared[name] if layout.has_field(declared.get(name, "")) else f"n{name}"


def describe(common: Any, declared: Mapping[str, str]) -> dict[str, str]:
    """Return the type of each branch, with its counter."""
    counters = dict(_counters(common.layout, declared))
    kinds = {name: str(column.form.type) for name, column in _columns(common, counters).items()}
    return {name: kind.replace("var", counters.get(name, ""), 1) for name, kind in kinds.items()}


def _check_names(names: list[str]) -> None:
    for name, count in Counter(names).items():
        if count > 1:
            raise Refusal(f"two columns would both be the branch {name}: leave one out")
        if not name or set(name) & set("[]/"):
            raise Refusal(f"ROOT would take part of the name {name!r} for a type: rename it, or write Parquet")


def _lengths(lists: Any) -> Any:
    return np.diff(lists.to_ListOffsetArray64().offsets.data)


def _columns(events: Any, counters: Mapping[str, str]) -> dict[str, Any]:
    """Return the layout of each branch of the file, with the counters."""
    columns, lengths = dict(_branches(events.layout)), dict[str, Any]()
    for name, counter in counters.items():
        own = _lengths(columns[name])
        stated = columns[counter].data if counter in columns and columns[counter].is_numpy else None
        if counter in columns and not np.array_equal(own, stated):  # type: ignore[arg-type]
            raise Refusal(
                f"{counter} is not the length of {name}, as ROOT needs: set it to ak.num of that, or leave it out"
            )
        if not np.array_equal(own, lengths.setdefault(counter, own)):
            raise Refusal(f"{name} and other lists of other lengths would share the counter {counter}: rename it")
    return columns | {counter: ak.contents.NumpyArray(own.astype(np.int32)) for counter, own in lengths.items()}


def _for_uproot(columns: Mapping[str, Any], counters: Mapping[str, str]) -> dict[str, Any]:
    """It shares a counter only among the fields of a record, so each counter's lists become one, named [counter."""
    given: dict[str, Any] = {}
    records: dict[str, dict[str, Any]] = {counter: {} for counter in counters.values()}
    for name, column in columns.items():
        if name in counters:
            records[counters[name]][name] = column.to_ListOffsetArray64(True)
            given["[" + counters[name]] = None  # which keeps its place
        elif name not in records:
            given[name] = ak.Array(column)
    for counter, lists in records.items():
        offsets = next(iter(lists.values())).offsets
        items = ak.contents.RecordArray([one.content for one in lists.values()], list(lists), int(offsets[-1]))
        given["[" + counter] = ak.Array(ak.contents.ListOffsetArray(offsets, items))
    return given


def _check_texts(columns: Mapping[str, Any]) -> None:
    for name, column in columns.items():
        if _is_text(column):
            texts = column.to_ListOffsetArray64(True)
            if not texts.content.data[: texts.offsets[-1]].all():
                raise Refusal(f"ROOT would end a text of {name} at its zero byte: remove that, or write Parquet")


def write(
    output: Path, name: str, common: Any, declared: Mapping[str, str], groups: Callable[[], Iterator[Any]]
) -> None:
    """`common` has no events, but their type. Each call of `groups` yields them all, a basket at a time."""
    counters = {} if common is None else dict(_counters(common.layout, declared))
    types: dict[str, Any] = {"none": {}}  # an empty record is the one way to a tree with no branch
    if common is not None:
        _check_names([branch for branch, _ in _branches(common.layout)])
        types = {key: one.type.content for key, one in _for_uproot(_columns(common, counters), counters).items()}
    uproot.compression._3BYTE_MAX = _BLOCK_BYTES
    with uproot.recreate(output, compression=uproot.ZSTD(1)) as file:
        tree = file.mktree(
            name,
            types,
            counter_name=lambda record: record[1:],
            field_name=lambda _record, branch: branch,
            initial_basket_capacity=_BASKETS,
        )
        for events in groups():
            columns = _columns(events, counters)
            _check_texts(columns)
            tree.extend(_for_uproot(columns, counters))
        _describe_texts(tree._cascading, file.file.sink)
    _read_back(output, name, (_columns(events, counters) for events in groups()))


def _describe_texts(tree: Any, sink: Any) -> None:
    """Mend what uproot states of text branches: the last basket's longest text, and in an empty tree a fixed size."""
    tree._metadata["fLen"] = _TEXT_BYTES
    for branch in tree._branch_data:
        if branch["kind"] != "record" and branch["dtype"].kind == "U":
            branch["fEntryOffsetLen"] = branch["fEntryOffsetLen"] or 1000
    tree.write_updates(sink)


def _read(tree: Any, first: int, last: int) -> dict[str, Any]:
    return {branch.name: branch.array(entry_start=first, entry_stop=last).layout for branch in tree.branches}


def _read_back(output: Path, name: str, groups: Iterator[dict[str, Any]]) -> None:
    with uproot.open({output: name}, handler=uproot.MultithreadedFileSource, array_cache=None) as tree:
        leaves, first = {branch.name: branch.member("fLeaves")[0] for branch in tree.branches}, 0
        for columns in groups:
            last = first + len(next(iter(columns.values())))
            readback.check(columns, functools.partial(_read, tree, first, last))
            for branch, column in columns.items():
                if not _fits(leaves[branch], column):
                    raise Refusal(f"ROOT would cut the longest value of {branch} short: write Parquet")
            first = last
        if tree.num_entries != first:
            raise Refusal(f"the skim reads back with {tree.num_entries} events in place of {first}")


def _fits(leaf: Any, column: Any) -> bool:
    """ROOT sizes its buffers by what the leaves state, and uproot does not look at that."""
    if _is_text(column):
        return bool(_lengths(column).max() < leaf.member("fLen"))
    return not _is_ragged(column) or bool(_lengths(column).max() <= leaf.member("fLeafCount").member("fMaximum"))
