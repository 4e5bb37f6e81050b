"""Sets that a job goes through in the caller's order. That of a plain one depends on the process's seed for hashes."""

from collections.abc import Iterator
from typing import Any


class _Alike(type):
    """Makes a class equal to its base, for the libraries that look a value's exact type up, as PyYAML does."""

    def __eq__(cls, other: object) -> bool:
        return other is cls or other is cls.__base__

    def __hash__(cls) -> int:
        return hash(cls.__base__)


def _ordered(kind: type) -> type:
    def iterate(self: Any) -> Iterator[object]:
        members = {item: item for item in kind.__iter__(self)}  # type: ignore[attr-defined]
        return iter([*(members.pop(item) for item in getattr(self, "_order", ()) if item in members), *members])

    def copy(self: Any) -> object:
        return in_order(kind, list(self))

    methods = {
        "__slots__": ("_order",),
        "__iter__": iterate,
        "__repr__": lambda self: repr(kind()) if not self else _FORMS[kind] % ", ".join(map(repr, self)),
        "__reduce_ex__": lambda self, _protocol: (kind, (list(self),)),
        "__copy__": copy,
        "__deepcopy__": lambda self, _memo: copy(self),
        "copy": copy,
    }
    return _Alike(kind.__name__, (kind,), methods)


_FORMS: dict[type, str] = {set: "{%s}", frozenset: "frozenset({%s})"}
_ORDERED = {kind: _ordered(kind) for kind in _FORMS}


def in_order(kind: type, items: list[object]) -> object:
    if list(made := kind(items)) != items:
        made = _ORDERED[kind](items)
        made._order = items
    return made
