"""Carries what an lru_cache holds, which the caller may have changed since it was computed.

The job still makes each first call, for what else it does, and then takes the caller's object for the answer.
"""

import functools
import gc
from collections.abc import Callable, Iterator
from itertools import chain
from typing import Any

KIND = type(functools.cache(len))


class _Keywords:
    """In a key, it comes before the keyword arguments."""


def held(cached: Any) -> Iterator[tuple[tuple[object, ...], object]]:
    """Yield a cache's keys and values. Only the garbage collector sees them: see CPython's lru_cache_tp_traverse."""
    parts = gc.get_referents(cached)
    at = max(i for i, part in enumerate(parts) if type(part) is dict and part is not vars(cached))
    pairs = list(parts[at].items())
    if pairs and cached.cache_parameters()["maxsize"] is not None:  # its type, and then each link's key and value
        pairs = [(parts[i], parts[i + 1]) for i in range(1, at, (at - 1) // len(pairs))]
    for key, value in pairs:
        yield tuple(_Keywords if type(k) is object else k for k in (key if type(key) is tuple else [key])), value


def make(function: Callable[..., Any], parameters: dict[str, Any]) -> object:
    waiting: list[tuple[object, object]] = []  # a key may not be hashed until all is loaded
    theirs: dict[object, object] = {}

    def call(*arguments: object, **options: object) -> object:
        made = function(*arguments, **options)
        while waiting:
            theirs.setdefault(*waiting.pop())
        key = (*arguments, *([_Keywords, *chain(*options.items())] if options else []))
        types = map(type, (*arguments, *options.values()) if parameters["typed"] else ())
        return theirs.pop((*key, *types), made) if theirs else made

    def clear() -> None:
        waiting.clear()
        theirs.clear()
        KIND.cache_clear(cached)

    cached: Any = functools.update_wrapper(functools.lru_cache(**parameters)(call), function)
    cached.cache_clear, cached._waiting = clear, waiting
    return cached


def fill(cached: Any, pairs: list[tuple[object, object]]) -> None:
    cached._waiting.extend(pairs)
