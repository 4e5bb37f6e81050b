"""ROOT's random generators, for which a seed of 0 means none."""

import copy
import importlib
import json
import random
import sys
from contextlib import suppress
from typing import Any

_DRAWS = 1_000_000  # how far a generator is followed from a seed


def is_generator(value: object) -> bool:
    return any(getattr(kind, "__cpp_name__", None) == "TRandom" for kind in type(value).__mro__)


def shared(name: str) -> Any:
    root = importlib.import_module("ROOT")
    return root.gRandom if name == "gRandom" else root.RooRandom.randomGenerator()


def _any_seed(kind: str) -> int:
    """Only the oldest classes choose a seed for 0. For others it is a fixed one, from which MixMax gives zeros."""
    return 0 if kind in ("TRandom", "TRandom1", "TRandom2", "TRandom3") else random.SystemRandom().randrange(1, 1 << 63)


def fresh(kind: str) -> object:
    return getattr(importlib.import_module("ROOT"), kind)(_any_seed(kind))


def seed_shared() -> list[Any]:
    """Seed anew the generators that all code shares, and return them. No source shows whether C++ draws from one."""
    found = []
    for name in ("gRandom", "RooRandom"):
        with suppress(ImportError, AttributeError):  # which is an error only if the functions use it
            found.append(shared(name))
    for generator in found:
        generator.SetSeed(_any_seed(generator.ClassName()))
    return found


def recorded_seed(generator: Any) -> int | None:
    """Only a TRandom3 keeps its seed. If it had none, that is a number from which its state does not come."""
    if generator.ClassName() != "TRandom3":
        return None
    return int(json.loads(str(sys.modules["ROOT"].TBufferJSON.ConvertToJSON(generator)))["fSeed"])


def comes_from(generator: Any, seed: int | None) -> bool:
    """Tell whether a generator's next numbers are among the first of a seed, or with None of its class's default."""
    import numpy as np

    first, coming = np.empty(_DRAWS), np.empty(2)
    type(generator)(*[seed] * (seed is not None)).RndmArray(len(first), first)
    copy.deepcopy(generator).RndmArray(len(coming), coming)
    return bool(((first[:-1] == coming[0]) & (first[1:] == coming[1])).any())
