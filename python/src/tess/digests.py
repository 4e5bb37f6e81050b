"""Lets a job compare a value with the caller's, which stays at home since no sent code reads it."""

import copyreg
import hashlib
from collections.abc import Callable, Iterator
from pathlib import PurePath
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any


def _form(value: Any, spell: Callable[[str], str], outer: tuple[int, ...]) -> object:
    """Return texts and lists that do not depend on the process: not on an address, nor on the seed for hashes."""
    kind, inner = type(value), (*outer, id(value))
    if id(value) in outer:
        return outer.index(id(value))
    if kind is str or issubclass(kind, PurePath):
        return ["text", spell(str(value))]
    if kind in (bytes, bytearray):
        return hashlib.sha256(value).hexdigest()
    if kind in (bool, int, float, complex, type(None)):
        return repr(value)
    if issubclass(kind, type | FunctionType | BuiltinFunctionType | ModuleType):
        return value.__name__
    if kind in (list, tuple):
        return [_form(item, spell, inner) for item in value]
    if kind in (dict, set, frozenset):
        return sorted(repr(_form(item, spell, inner)) for item in (value.items() if kind is dict else value))
    reduced = copyreg.dispatch_table[kind](value) if kind in copyreg.dispatch_table else value.__reduce_ex__(4)
    return [_form(list(part) if isinstance(part, Iterator) else part, spell, inner) for part in reduced]


def of(value: object, spell: Callable[[str], str] = str) -> str | None:
    """Return one digest of all that a value holds, or None if it cannot be pickled. `spell` changes each text first."""
    try:
        return hashlib.sha256(repr(_form(value, spell, ())).encode()).hexdigest()
    except Exception:  # from any class's __reduce__
        return None
