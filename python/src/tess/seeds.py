"""Finds a map that gives the n-th event of every range the same random number, whoever has made the generator.

A fixed seed is right for numbers that all ranges must share, such as 100 variations of a scale factor. What tells the
two apart is how much is drawn. No seed is looked at: the function is called for two ranges that have no event in
common, and each generator is then asked for the numbers that would have come next.
Invariant: it is refused only if both calls have left a generator on one stream, at places that follow their events.
"""

import copy
import gc
import random
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from tess.generators import kind_of

MOST = 8  # generators of one call that are followed
_AHEAD, _ALIKE = 1 << 19, 64  # the numbers that are looked ahead, and the bytes of them that tell a place in a stream
_FEW = 384  # events, whose draws are surely within that

_notes: list[Callable[[Callable[[], Any]], None]] = []  # of the call that is running
_watched: set[object] = set()


def _after(holder: Any, name: str, generator: Callable[..., Any]) -> None:
    """Note each call of a function, from whose arguments `generator` finds the one that it concerns."""
    if (holder, name) not in _watched:
        _watched.add((holder, name))
        real = getattr(holder, name)

        def noting(*arguments: Any, **options: Any) -> Any:
            answer = real(*arguments, **options)
            if _notes and sys._getframe(1).f_globals.get("__name__") != "tess.chunk":  # whose stream is its own
                _notes[-1](lambda: generator(*arguments))
            return answer

        setattr(holder, name, noting)


def _unborn() -> Any:
    """Return the one of numpy's that waits for its lock. Their classes are compiled, so only that shows a birth."""
    base = sys.modules["numpy.random"].BitGenerator
    young_first = (one for age in range(3) for one in gc.get_objects(age))
    return next((one for one in young_first if issubclass(type(one), base) and one.lock is None), None)


def _watch_class(kind: Any, *_name: object) -> None:
    if kind_of(kind):
        _after(kind, "__init__", lambda one, *_: one)
        for heir in type.__subclasses__(kind):
            if hasattr(heir, "__cpp_name__"):
                _watch_class(heir)


@contextmanager
def noting_births(uses_root: bool) -> Iterator[list[Any]]:
    """Yield a list of the generators that are made meanwhile. Past the first few it has None for each."""
    _after(random.Random, "__init__", lambda one, *_: one)
    module = sys.modules.get("numpy.random.bit_generator")
    for name in {"Lock", "RLock"}.intersection(dir(module)):
        _after(module, name, _unborn)
    if uses_root and "ROOT" not in _watched:
        _watched.add("ROOT")
        _watch_class(sys.modules["ROOT"].TRandom)
        sys.modules["cppyy"].py.add_pythonization(_watch_class)  # for the classes that have yet to be used
    born: list[Any] = []
    _notes.append(lambda find: born.append(find() if len(born) < MOST else None))
    try:
        yield born
    finally:
        _notes.pop()


def ahead(one: Any) -> bytes:
    """Return the numbers that a generator would give next."""
    if (package := kind_of(type(one))) == "random":
        (twin := random.Random()).setstate(random.Random.getstate(one))
        return twin.randbytes(4 * _AHEAD)
    if package == "ROOT":  # one that outlives a call is seeded again before the next
        one.RndmArray(_AHEAD, numbers := sys.modules["numpy"].empty(_AHEAD))
        return bytes(numbers)
    return bytes(copy.deepcopy(one).random_raw(_AHEAD)) if hasattr(one, "random_raw") else b""


def share_a_stream(left_by: Callable[[int, int], list[bytes]], first: int, last: int) -> bool | None:
    """`left_by` calls the function for some entries, and has what lies ahead of each generator that it has used.

    Return None if these entries cannot tell, as when only rare events draw numbers.
    """
    for end in sorted({min(first + _FEW, last), last}):
        middle = first + 2 * (end - first) // 3
        early, late = left_by(first, middle), left_by(middle, end)
        pairs = list(zip(early, late, strict=False))
        related = [i for i, (a, b) in enumerate(pairs) if a and b and (a[:_ALIKE] in b or b[:_ALIKE] in a)]
        if moved := [i for i in related if early[i] != late[i]]:
            # A stream that is advanced to the range's own place is left where the range ends, wherever that begins.
            both, sooner = left_by(first, end), left_by(first, (first + middle) // 2)
            if any(both[i : i + 1] not in ([], [late[i]]) or sooner[i : i + 1] == [early[i]] for i in moved):
                return True
        if pairs and not related and len(early) == len(late):
            return False
    return None
