"""Refuses a result whose keys would never meet those of another range.

Each range's answer is a copy, so a key or a set's member is joined only if it equals its own second copy.
"""

import io
from types import FunctionType, ModuleType
from typing import Any

from tess import joins, results
from tess.command import Refusal

_PLAIN = {str, int, float, bytes, bool, type(None)}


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
            self.keys += [key for key in value if type(key) not in _PLAIN]
        is_code = issubclass(kind, type | FunctionType | ModuleType)
        return 0 if is_code or kind.__module__ == "numpy" else None  # which spares pickling them


def _gather(part: joins.Part, finder: _Finder) -> None:
    if isinstance(part.rule, list):
        finder.keys += [key for key in part.value if type(key) not in _PLAIN]
        for item, rule in zip(part.value.values(), part.rule, strict=True):
            _gather(joins.Part(item, rule), finder)
    elif part.rule in ("Sum", ""):
        finder.dump(part.value)


def check(part: joins.Part, classes: dict[str, type]) -> None:
    _gather(part, finder := _Finder())
    if not finder.keys:
        return
    data = results.dumps(finder.keys)
    for key, one, other in zip(finder.keys, *(results.Reader(data, classes).load() for _ in range(2)), strict=True):
        if other not in {one} and not joins.is_nan(key):
            raise Refusal(
                f"the result has {key!r:.200} as a key or in a set, and two ranges' copies of it would not be equal: "
                "use its name, or give its class __eq__ and __hash__"
            )
