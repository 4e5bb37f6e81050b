"""Refuses a result whose keys would never meet those of another range.

Each range's answer is a copy, so a key or a set's member is joined only if it equals its own second copy.
"""

import io
import itertools
from types import FunctionType, ModuleType
from typing import Any

from tess import joins, results
from tess.command import Refusal

_PLAIN = {str, int, float, bytes, bool, type(None)}


def _is_plain(key: Any) -> bool:
    return type(key) in _PLAIN or (type(key) is tuple and all(type(item) in (str, int) for item in key))


class _Finder(results.Writer):
    """Gathers the keys at any depth of a value, as a + or a reduce of the user's may join those too."""

    def __init__(self) -> None:
        super().__init__(io.BytesIO())
        self.keys: list[Any] = []
        self._seen: dict[int, object] = {}

    def persistent_id(self, value: Any) -> int | None:
        kind = type(value)
        if issubclass(kind, dict | set | frozenset) and id(value) not in self._seen:
            self._seen[id(value)] = value
            self.keys += itertools.filterfalse(_is_plain, value)
            if not issubclass(kind, dict):
                return 0  # it has nothing but keys
        is_code = issubclass(kind, type | FunctionType | ModuleType)
        return 0 if is_code or kind.__module__ == "numpy" else None  # which spares pickling them


def _gather(part: joins.Part, finder: _Finder) -> None:
    if isinstance(part.rule, list):
        finder.keys += itertools.filterfalse(_is_plain, part.value)
        for item, rule in zip(part.value.values(), part.rule, strict=True):
            _gather(joins.Part(item, rule), finder)
    elif part.rule in ("Sum", ""):
        finder.dump(part.value)


def check(part: joins.Part, classes: dict[str, type]) -> None:
    """`classes` has those that were sent. One that a call has made is another in each range."""
    _gather(part, finder := _Finder())
    if not finder.keys:
        return
    data = results.dumps(finder.keys)
    for key, one, other in zip(
        finder.keys, *(results.Reader(data, dict(classes)).load() for _ in range(2)), strict=True
    ):
        if other not in {one} and not joins.is_nan(key):
            raise Refusal(
                f"the result has {key!r:.200} as a key or in a set, and two ranges' copies of it would not be equal: "
                "use its name, or a class with __eq__ and __hash__ that is defined outside the function"
            )
