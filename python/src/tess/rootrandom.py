"""ROOT's random generators, for which a seed of 0 means none."""

import copy
import importlib
import json
import re
import sys
from collections.abc import Iterable
from typing import Any

_DRAWS = 1_000_000  # how far a generator is followed from a seed
# The generators that all code shares, each with the words of code that may draw from it.
_SHARED = {
    "gRandom": re.compile(r"Random|rndm|Generate|Declare|ProcessLine|Load|Macro|cppdef|load_library|\binclude\b"),
    "RooRandom": re.compile(r"RooRandom|RooMCStudy|RooStats|\bgenerate"),
}


def is_generator(value: object) -> bool:
    return any(getattr(kind, "__cpp_name__", None) == "TRandom" for kind in type(value).__mro__)


def shared(name: str) -> Any:
    root = importlib.import_module("ROOT")
    return root.gRandom if name == "gRandom" else root.RooRandom.randomGenerator()


def fresh(kind: str) -> object:
    return getattr(importlib.import_module("ROOT"), kind)(0)


def drawn_from(words: Iterable[str]) -> list[str]:
    """Return the shared generators that code with these names and texts may use."""
    text = " ".join(words)
    return [name for name, pattern in _SHARED.items() if pattern.search(text)]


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
