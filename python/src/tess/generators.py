"""A call may draw only from a random generator that it has made or seeded. Any other has the same state in every job.

Nothing is guessed about seeds. A generator is marked before a call, and afterwards shows whether it was drawn from.
"""

import functools
import importlib
import itertools
import json
import os
import pickle
import random
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple

_seed = random.Random.seed
_given: dict[int, object] = {}  # by their ids, the generators that some call has had as arguments


def kind_of(kind: type) -> str:
    """Return the package whose generator a class is, if it is one. Of numpy's, these are the parts with a state."""
    for base in kind.__mro__:
        if base is random.Random and not issubclass(kind, random.SystemRandom):
            return "random"
        if base.__name__ in ("BitGenerator", "SeedSequence") and base.__module__.startswith("numpy.random"):
            return "numpy"
        if base.__name__ == "TRandom" and hasattr(base, "__cpp_name__"):
            return "ROOT"
    return ""


def _shared(name: str) -> Any:
    """Return the generator that a package's own functions draw from."""
    if name in ("random", "numpy.random"):
        return importlib.import_module(name).shuffle.__self__
    root = importlib.import_module("ROOT")
    return root.gRandom if name == "ROOT.gRandom" else root.RooRandom.randomGenerator()


def reduce(value: Any) -> Any:
    """Pickle a shared generator by name, since `from random import gauss` must follow `random.seed` in a job too."""
    if type(value).__name__ in ("Random", "RandomState"):
        names = (name for name in ("random", "numpy.random") if name in sys.modules)
        return next(((_shared, (name,)) for name in names if value is _shared(name)), None)
    if type(value).__name__.startswith("TRandom") and kind_of(type(value)) and value == _shared("ROOT.gRandom"):
        return _shared, ("ROOT.gRandom",)
    return None


def give_away(call: object) -> tuple[object, ...]:
    """Return the generators among a call's arguments that no call has had. Each may go on with its stream in that."""
    arguments = [*call.args, *call.keywords.values()] if isinstance(call, functools.partial) else []
    for _ in range(3):  # a batch is a list of tuples
        nested = [one.values() if type(one) is dict else one for one in arguments if type(one) in (dict, list, tuple)]
        arguments = [*(one for one in arguments if type(one) not in (dict, list, tuple)), *itertools.chain(*nested)]
    kinds = {kind for kind in set(map(type, arguments)) if kind_of(kind) or "numpy.random" in str(kind.__module__)}
    new = {id(one): one for one in arguments if type(one) in kinds and id(one) not in _given and not reduce(one)}
    _given.update(new)
    return tuple(new.values())


def shared(uses_root: bool) -> Iterator[tuple[str, Any]]:
    """Seed the shared generators anew, and yield them. Then no two jobs draw alike even where no mark could tell."""
    for name in ("random", "numpy.random", *("ROOT.gRandom", "RooRandom") * uses_root):
        with suppress(ImportError, AttributeError):  # which is an error only if the functions use it
            one = _shared(name)
            if name.islower():  # ROOT's are seeded as they are marked
                one.seed(None if name == "random" else list(os.urandom(16)))
            yield name, one._bit_generator if name == "numpy.random" else one


def note_seeding() -> None:
    """Have Python's generators record a call of `seed`, which otherwise leaves no trace. It precedes all imports."""

    def seed(self: Any, *arguments: Any, **options: Any) -> None:
        vars(self).pop("_tess_mark", None)
        _seed(self, *arguments, **options)

    random.Random.seed = seed  # type: ignore[method-assign]
    random.seed = _shared("random").seed


def _recorded_seed(one: Any) -> object:
    """Of ROOT's, only a TRandom3 keeps its seed. Its GetSeed gives a part of the state instead."""
    is_kept = one.ClassName() == "TRandom3"
    return is_kept and json.loads(str(sys.modules["ROOT"].TBufferJSON.ConvertToJSON(one)))["fSeed"]


class Use(NamedTuple):
    """What a call has done to a generator."""

    has_moved: bool
    is_seeded: bool


def mark(one: Any) -> Callable[[], Use]:
    """Return what tells how a generator has been used since."""
    if (package := kind_of(type(one))) == "random":
        one._tess_mark = start = one.getstate()
        return lambda: Use(one.getstate() != start, "_tess_mark" not in vars(one))
    if package == "ROOT":
        one.SetSeed(seed := 1 + int.from_bytes(os.urandom(4)) // 2)
        coming = one.Rndm(), one.Rndm()
        one.SetSeed(seed)
        return lambda: Use(
            moved := (one.Rndm(), one.Rndm()) != coming, moved and _recorded_seed(one) not in (False, seed)
        )
    if is_legacy := type(one).__name__ == "MT19937":  # RandomState.seed takes away its SeedSequence, so it gets one
        state = one.state
        one.__init__(one._seed_seq or 0)
        one.state = state
    before = pickle.dumps(one.state)
    return lambda: Use(pickle.dumps(one.state) != before, is_legacy and one._seed_seq is None)


@contextmanager
def noting_entropy(earlier: Iterable[bytes] = ()) -> Iterator[list[bytes]]:
    """Yield a list of the seeds that numpy or `secrets` takes from the system. They first get the `earlier` ones."""
    taken, real, left = list[bytes](), vars(random)["_urandom"], iter(earlier)

    def noting(size: int) -> bytes:
        taken.append(seed if len(seed := next(left, b"")) == size else real(size))
        return taken[-1]

    vars(random)["_urandom"] = noting
    try:
        yield taken
    finally:
        vars(random)["_urandom"] = real
