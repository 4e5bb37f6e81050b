"""How the answers for two ranges become one. Each value says that itself, by its type or by a declaration.

A job splits an answer into its plain value and its rule, so that a stored result names none of these classes.
The rule is a declaration's name, which holds for all that the value contains, or a list with one for each item
of a dictionary. After Concat come the lengths of the ranges' tables, if those have been numbered through.
"""

import collections
import copy
import functools
import math
import numbers
import sys
from collections.abc import Callable, Container, Iterable, Mapping, MutableMapping
from dataclasses import dataclass
from typing import Any, NamedTuple, TypeAlias

from tess import adding, comparing, rootsums, tables
from tess.adding import is_array, is_by_key, refuse
from tess.command import Refusal

Rule: TypeAlias = "str | list[Rule]"


@dataclass(frozen=True)
class Declared:
    value: Any


class Sum(Declared):
    """A number, or an array or a list of a fixed shape, that is added up over the ranges, place by place."""


class Max(Declared):
    """A number of which the largest is kept, or an array of such numbers."""


class Min(Declared):
    """A number of which the smallest is kept, or an array of such numbers."""


class Same(Declared):
    """A value that all ranges agree on, such as a luminosity or a histogram's edges. The map fails if they do not."""


class Concat(Declared):
    """A list, an array or a table with rows for some events. The ranges' rows follow each other in order."""


class Part(NamedTuple):
    """The answer for some ranges."""

    value: Any
    rule: Rule


def _inner(where: str, key: object) -> str:
    return f"{where}[{comparing.key_name(key)}]"


def _like(mapping: Mapping[Any, Any]) -> Any:
    return copy.copy(mapping) if isinstance(mapping, MutableMapping) else dict(mapping)


def plain(answer: Any) -> Any:
    """Return an answer of a mapped function without its declarations, as `result()` would."""
    if isinstance(answer, Declared):
        return plain(rootsums.settled(answer.value))
    if not is_by_key(answer) or not (changed := {k: p for k, item in answer.items() if (p := plain(item)) is not item}):
        return answer
    copied = _like(answer)
    for key, item in changed.items():  # a Counter's update would add
        copied[key] = item
    return copied


def _joins_itself(value: Any, own: Container[str]) -> bool:
    if isinstance(value, set | frozenset) or adding.is_histogram(value):
        return True
    return next((kind.__module__ in own for kind in type(value).__mro__ if "__add__" in vars(kind)), False)


def _bare(value: Any, where: str) -> Refusal:
    if isinstance(value, bool | str | bytes):
        edit = "tess.Same(x) if all ranges agree, or {x} to collect a set"
    elif isinstance(value, list | tuple):
        edit = "tess.Sum(x) to add it place by place, tess.Concat(x) to join it end to end, or a dictionary"
    elif is_array(value):
        edit = "tess.Sum(x) for counts, tess.Concat(x) for a value for each event, or tess.Same(x) for edges"
    else:
        edit = "tess.Sum(x) for a count or a total, tess.Max(x), tess.Min(x), or tess.Same(x) for a constant"
    return Refusal(
        f"result{where} is a bare {type(value).__name__}, which does not say how ranges are joined. "
        f"In place of x, return {edit}; or give tess.map a reduce="
    )


def split(answer: Any, own: Container[str], where: str = "", rule: str = "") -> Part:
    """Refuse what does not say how it is joined. `own` has the modules whose classes may say so with a +."""
    if isinstance(answer, Declared):
        return split(rootsums.settled(answer.value), own, where, type(answer).__name__)
    if answer is None or rule == "Same":
        return Part(answer, rule)
    if is_by_key(answer):
        rule = rule or "Sum" * isinstance(answer, collections.Counter)
        if rule == "Sum" and all(type(item) in (int, float) for item in answer.values()):
            return Part(answer, rule)
        value, rules = _like(answer), []
        for key, item in answer.items():
            value[key], inner = split(item, own, _inner(where, key), rule)
            rules.append(inner)
        return Part(value, rules)
    if not rule and not _joins_itself(answer, own):
        raise _bare(answer, where)
    if rule == "Concat" and not (isinstance(answer, list | tuple) or (is_array(answer) and answer.ndim)):
        refuse(where, f"a {type(answer).__name__}: tess.Concat takes a list, an array or a table")
    if rule == "Concat" and tables.is_table(answer):
        tables.check(answer, where)
    if rule in ("Max", "Min") and isinstance(answer, list | tuple | set):
        refuse(where, f"a {type(answer).__name__}: tess.{rule} takes a number, or an array of a fixed shape")
    if rule in ("Sum", ""):
        adding.check(answer, where)
    return Part(answer, rule or "Sum")


def as_in_0_8(value: Any) -> Rule:
    """Return how release 0.8 joined a value, since its jobs may still be running."""
    return list(map(as_in_0_8, value.values())) if is_by_key(value) else "Concat" if type(value) is list else "Sum"


def is_nan(key: Any) -> bool:
    return isinstance(key, numbers.Real) and not isinstance(key, numbers.Rational) and math.isnan(key)


def _rules(part: Part) -> list[Rule]:
    return [part.rule] * len(part.value) if isinstance(part.rule, str) else part.rule


def join(a: Part, b: Part, where: str = "", whole: Any = None) -> Part:
    """Join an earlier part and a later one, which lie at `where` in the `whole` of a range's answer."""
    if a.value is None or b.value is None:
        return b if a.value is None else a
    whole = b.value if whole is None else whole
    if is_by_key(a.value) and is_by_key(b.value) and "Same" not in (a.rule, b.rule):
        if isinstance(a.value, dict | collections.UserDict):
            adding.check_attributes(a.value, b.value, where, collections.ChainMap(a.value, b.value, {"data": 0}))
        value, rules = _like(a.value), dict(zip(a.value, _rules(a), strict=True))
        for (key, item), rule in zip(b.value.items(), _rules(b), strict=True):
            key = next(filter(is_nan, value), key) if is_nan(key) else key
            if key in rules:
                item, rule = join(Part(value[key], rules[key]), Part(item, rule), _inner(where, key), whole)
            value[key], rules[key] = item, rule
        return Part(value, a.rule if a.rule == b.rule == "Sum" else [rules[key] for key in value])
    if all(isinstance(rule, str) and rule.startswith("Concat") for rule in (a.rule, b.rule)):
        return _concatenated(a, b, where)
    if a.rule != b.rule or is_by_key(a.value) != is_by_key(b.value):
        refuse(where, "which is of one kind in one range and of another in the next: declare it alike in each")
    if a.rule == "Same":
        if comparing.differing(comparing.flatten(a.value), comparing.flatten(b.value), tolerance=0):
            refuse(where, f"which is declared tess.Same, and is {a.value!r:.80} in one range and {b.value!r:.80} later")
        return a
    if a.rule == "Sum":
        return Part(adding.add(a.value, b.value, where, whole), a.rule)
    return Part(adding.extreme(a.value, b.value, where, largest=a.rule == "Max"), a.rule)


def reduced(parts: Iterable[Part], reduce: Callable[[Any, Any], Any] | None) -> Part | None:
    """Join parts in their order, by their rules or else by a user's function."""
    rest = iter(parts)
    both = (lambda a, b: Part(reduce(a.value, b.value), "")) if reduce else join
    return next((functools.reduce(both, rest, first) for first in rest), None)


def _concatenated(a: Part, b: Part, where: str) -> Part:
    if not len(a.value) or not len(b.value):  # an empty one may be of any kind
        return a if len(a.value) or (is_array(a.value) and not len(b.value)) else b
    if tables.is_table(a.value) and tables.is_table(b.value):
        first, second = (tables.Joined(one.value, tuple(map(int, str(one.rule).split()[1:]))) for one in (a, b))
        table, lengths = tables.join(first, second, where)
        return Part(table, " ".join(["Concat", *map(str, lengths)]))
    return Part(_end_to_end(a.value, b.value, where), "Concat")


def _end_to_end(a: Any, b: Any, where: str) -> Any:
    if not is_array(a) and type(a) is type(b):
        return a + b
    np, packages = sys.modules["numpy"], {adding.package(a), adding.package(b)}
    if packages == {"numpy"}:
        return (np.ma if np.ma.isMaskedArray(a) or np.ma.isMaskedArray(b) else np).concatenate([a, b])
    if "awkward" not in packages:
        refuse(where, f"a {type(a).__name__} in one range and a {type(b).__name__} in another: return one kind")
    return sys.modules["awkward"].concatenate([a, b])
