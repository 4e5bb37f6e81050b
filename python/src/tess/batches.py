"""Makes several calls of an Executor in one job, so that none sees what another has done to an argument.

A call gets the argument itself for as long as that is unchanged, since it may be compared with a global by `is`.
Once it has changed, each call gets a copy of it as it was. Code and random generators are never copied.
"""

import functools
import io
import pickle
from collections.abc import Callable, Iterable, Sequence
from types import FunctionType, ModuleType
from typing import Any

from tess import generators, joins, results

_held: dict[int, object] = {}  # by their ids, the objects that a copy shares with its original


def _original(key: int) -> object:
    return _held[key]


class _Copier(results.Writer):
    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        is_random = generators.kind_of(kind) or str(kind.__module__).startswith("numpy.random")
        if value is _original or not (is_random or issubclass(kind, type | FunctionType | ModuleType)):
            return super().reducer_override(value)
        _held[id(value)] = value
        return _original, (id(value),)


def _state(value: object) -> bytes | None:
    """Return a pickle for this process. What has none, such as an object that `setup=` has made, is shared."""
    try:
        _Copier(out := io.BytesIO()).dump(value)
    except Exception:  # from any class's __reduce__
        return None
    return out.getvalue()


def as_taken(calls: Iterable[tuple[Any, ...]]) -> list[tuple[Any, ...]]:
    """Gather calls, each with its arguments as they were when it was yielded."""
    taken = [[(one, _state(one)) for one in arguments] for arguments in calls]
    now = {key: _state(one) for key, one in {id(one): one for call in taken for one, _ in call}.items()}
    return [
        tuple(pickle.loads(state) if state and state != now[id(one)] else one for one, state in call) for call in taken
    ]


def each(fn: Callable[..., Any], calls: Sequence[tuple[Any, ...]]) -> list[Any]:
    named: dict[str, Any] = {}
    if type(fn) is functools.partial:
        named, calls = fn.keywords, [fn.args + arguments for arguments in calls]
        fn = fn.func
    values = {id(one): one for arguments in (*calls, named.values()) for one in arguments}
    before, answers = {key: _state(one) for key, one in values.items()}, list[Any]()
    for arguments in calls:
        given = {id(one): one for one in (*arguments, *named.values())}
        for key in given if answers else ():
            if (state := before[key]) and _state(values[key]) != state:
                given[key] = pickle.loads(state)
        answer = joins.plain(fn(*(given[id(one)] for one in arguments), **{k: given[id(v)] for k, v in named.items()}))
        answers.append(pickle.loads(state) if (state := _state(answer)) else answer)  # a later call may change it
    return answers
