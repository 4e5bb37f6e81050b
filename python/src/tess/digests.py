"""Lets a job compare a value with the caller's, which stays at home since no sent code reads it."""

import copyreg
import functools
import hashlib
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import PurePath
from types import BuiltinFunctionType, CellType, CodeType, FunctionType, ModuleType
from typing import Any

from tess.reach import is_plain


def _form(value: Any, spell: Callable[[str], str], ordered: bool, outer: tuple[int, ...]) -> object:
    """Return texts and lists that do not depend on the process: not on an address, nor on the seed for hashes."""
    kind = type(value)
    inner = functools.partial(_form, spell=spell, ordered=ordered, outer=(*outer, id(value)))
    if id(value) in outer:
        return outer.index(id(value))
    if kind is str or issubclass(kind, PurePath):
        return ["text", spell(str(value))]
    if kind in (bytes, bytearray):
        return hashlib.sha256(value).hexdigest()
    if kind in (bool, int, float, complex, type(None)):
        return repr(value)
    if kind is FunctionType and ("<" in value.__qualname__ or value.__module__ == "__main__"):  # its name tells nothing
        read = [item for item in map(value.__globals__.get, value.__code__.co_names) if is_plain(item)]
        given = [value.__defaults__, value.__kwdefaults__, value.__closure__]
        return inner([value.__module__, value.__code__, given, read])
    if kind is CodeType:
        return inner([value.co_code, value.co_consts, value.co_names])
    if kind is CellType:
        with suppress(Exception):  # it is empty, or from any class's __reduce__
            return inner(value.cell_contents)
        return None
    if issubclass(kind, type | FunctionType | BuiltinFunctionType | ModuleType):
        return value.__name__
    if kind in (list, tuple):
        return [inner(item) for item in value]
    if kind is dict and ordered:
        return ["dict", *map(inner, value.items())]
    if kind in (dict, set, frozenset):
        return sorted(repr(inner(item)) for item in (value.items() if kind is dict else value))
    reduced = copyreg.dispatch_table[kind](value) if kind in copyreg.dispatch_table else value.__reduce_ex__(4)
    return [inner(list(part) if isinstance(part, Iterator) else part) for part in reduced]


def of(value: object, spell: Callable[[str], str] = str, ordered: bool = True) -> str | None:
    """Return one digest of all that a value holds, or None if it cannot be pickled.

    `spell` changes each text first, and `ordered` says whether the order of a dictionary counts.
    """
    try:
        return hashlib.sha256(repr(_form(value, spell, ordered, ())).encode()).hexdigest()
    except Exception:  # from any class's __reduce__
        return None
