"""Holds the files of one sample of a skim to one schema, since hadd, ROOT and pyarrow read all by the first one's."""

from collections.abc import Iterator
from typing import Any

from tess import skims

_UNKNOWN = "unknown"


def _leaves(layout: Any, name: str, outer: str = "") -> Iterator[tuple[str, str]]:
    """Parquet's readers mind neither whether a value may be missing, nor the type of what is always missing."""
    if layout.is_record:
        for field in layout.fields:
            yield from _leaves(layout.content(field), f"{name}.{field}" if name else field, outer)
    elif layout.is_option:
        yield from _leaves(layout.content, name, outer)
    elif layout.is_list and not layout.parameter("__array__"):
        yield from _leaves(layout.content, name, f"{outer}{layout.size if layout.is_regular else 'var'} * ")
    else:
        yield name, _UNKNOWN if layout.is_unknown else f"{outer}{layout.form.type}"


def _describe(name: str, shapes: frozenset[skims.Shape]) -> dict[str, str]:
    if skims.is_shapeless(shapes):
        return {}
    common = skims.common_type(shapes)
    if name.endswith(".root"):
        from tess import rootwriter

        return rootwriter.describe(common, skims.common_counters(shapes))
    return dict(_leaves(common.layout, ""))


def _may_hold(schema: dict[str, str], column: str) -> bool:
    """Tell a schema in which a list of records that would have this field is always empty."""
    return any(schema.get(column[:at]) == _UNKNOWN for at, letter in enumerate(column + ".") if letter == ".")


def difference(name: str, jobs: dict[frozenset[skims.Shape], str]) -> str:
    """Say how the files of one sample differ. `jobs` names one job for each set of shapes that any has had."""
    schemas = {job: schema for shapes, job in jobs.items() if (schema := _describe(name, shapes))}
    known: dict[str, tuple[str, str]] = {}
    for job, schema in schemas.items():
        known = {column: (job, kind) for column, kind in schema.items() if kind != _UNKNOWN} | known
    for job, schema in schemas.items():
        for column, (first, kind) in known.items():
            if schema.get(column) != kind and not _may_hold(schema, column):
                return (
                    f"the column {column} is {kind} in job {first} and {schema.get(column, 'absent')} in job {job}, so "
                    "their files cannot be read together: return the same columns, of the same types, for any events"
                )
    return ""
