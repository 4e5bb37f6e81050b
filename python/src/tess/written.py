"""Picks the globals that say nothing which their module's source does not, and so may travel though no code names them.

A hook that an import installs may read them. A password or a time that was read at home is never among them.
"""

import re
import sys
from collections.abc import Iterable, Iterator
from itertools import islice
from types import BuiltinFunctionType, CodeType, FunctionType, ModuleType
from typing import Any

from tess import modules


def leaves(value: Any, depth: int = 10) -> Iterator[Any]:
    if type(value) in (dict, list, set, frozenset, tuple) and depth > 0:
        for item in [*value, *value.values()] if type(value) is dict else value:
            yield from leaves(item, depth - 1)
    else:
        yield value.pattern if type(value) is re.Pattern else value


def literals(code: CodeType) -> Iterator[object]:
    for leaf in leaves(code.co_consts):
        yield from literals(leaf) if type(leaf) is CodeType else [leaf]


def _standard(value: Any, own: Iterable[str]) -> bool:
    """Tell a function or a class of the standard library."""
    if type(value) not in (FunctionType, BuiltinFunctionType, type) or (home := str(value.__module__)) in own:
        return False
    is_standard = home.partition(".")[0] in sys.stdlib_module_names
    return is_standard and getattr(sys.modules.get(home), value.__qualname__, None) is value


def _simple(value: Any, module: ModuleType) -> bool:
    return type(value) is FunctionType and value.__globals__ is vars(module) and not (value.__closure__ or vars(value))


def as_written(
    module: ModuleType, source: modules.Source, items: Iterable[tuple[str, Any]], own: Iterable[str]
) -> Iterator[tuple[str, object]]:
    """Yield those of a module's globals that are made of its source's literals, and its simple functions."""
    known = {None, True, False, *literals(source.code())}

    def written(value: object) -> bool:
        found = list(islice(leaves(value), len(source.text) + 1))
        return len(found) <= len(source.text) and all(
            type(leaf) in (str, bytes, int, float, bool, type(None)) and leaf in known for leaf in found
        )

    for key, item in items:
        if written(item) or _standard(item, own):
            yield key, item
        elif _simple(item, module) and written((item.__defaults__, item.__kwdefaults__)):
            bare = FunctionType(item.__code__, vars(module), item.__name__, item.__defaults__)
            bare.__kwdefaults__ = item.__kwdefaults__  # and no annotations, which the job may be unable to make
            yield key, bare
