"""Random generators: one with a seed starts from the caller's state in every job, and one with none is seeded anew.

Where a generator does not show which it is, the calls that make such generators in the user's code must.
"""

import ast
import functools
import importlib
import inspect
import pickle
import random
import sys
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from types import ModuleType
from typing import Any, NoReturn

from tess import kept, modules, rootrandom, twister
from tess.mapping import Unchecked

_UNKNOWN = object()
_SHARED_SEEDS = ("random.seed", "gRandom.SetSeed", "randomGenerator().SetSeed")
_given: dict[int, object] = {}  # by their ids, the spawned generators that some call has had as arguments
_own_streams = ContextVar("own streams", default=frozenset[int]())  # those that the call being sent is the first to get


@contextmanager
def giving(call: object) -> Iterator[None]:
    """Let a spawned generator keep its stream in the first call that has it as an argument. Others would repeat it."""
    given = (*call.args, *call.keywords.values()) if isinstance(call, functools.partial) else ()
    parts = (part for one in given for part in (one if type(one) is tuple else [one]))
    streams = (part for part in parts if type(part) is getattr(sys.modules.get("numpy.random"), "Generator", None))
    spawned = {id(one): one for one in streams if getattr(one._bit_generator._seed_seq, "spawn_key", ())}
    token = _own_streams.set(frozenset(spawned.keys() - _given.keys()))
    _given.update(spawned)
    try:
        yield
    finally:
        _own_streams.reset(token)


def _shared(module: str) -> object:
    """Return the generator that a module's own functions draw from."""
    return importlib.import_module(module).shuffle.__self__


def is_shared(reduced: tuple[Any, ...]) -> bool:
    return reduced[0] in (_shared, rootrandom.shared)


def _fresh(kind: type, bits: type) -> object:
    return kind(bits())


def _spawning_anew(kind: type, entropy: int, pool_size: int) -> object:
    """Return a SeedSequence that is the caller's, but whose next children no other job has."""
    return kind(entropy, pool_size=pool_size, n_children_spawned=random.SystemRandom().getrandbits(31))


def _refuse(what: str) -> NoReturn:
    raise pickle.PicklingError(f"{what}, so jobs may or may not be meant to draw alike: make it inside the function")


class _Unseeded(random.Random):
    """It may have had a seed or none, and gives no numbers until the job seeds it."""

    def __init__(self) -> None:
        super().__init__()
        self._has_seed = False

    def seed(self, *arguments: Any, **options: Any) -> None:
        super().seed(*arguments, **options)
        self._has_seed = True

    def setstate(self, state: tuple[Any, ...]) -> None:
        super().setstate(state)
        self._has_seed = True

    def _check(self) -> None:
        if not self._has_seed:
            _refuse("your code does not show whether a random.Random has a seed")

    def random(self) -> float:
        self._check()
        return super().random()

    def getrandbits(self, k: int, /) -> int:
        self._check()
        return super().getrandbits(k)


def _is_from_its_seed(bits: Any) -> bool:
    """Tell whether a bit generator's state comes from the seed that it records. One that was set does not."""
    state, first = bits.state["state"], type(bits)(bits._seed_seq).state["state"]
    same = {key: sys.modules["numpy"].array_equal(state[key], first[key]) for key in state}
    if stream := {"PCG64": "inc", "PCG64DXSM": "inc", "Philox": "key"}.get(type(bits).__name__):  # no draw changes it
        return bool(same[stream])
    if not all(same.values()):
        _refuse(f"numpy's {type(bits).__name__} generator has no seed, and was either drawn from or given a state")
    return True


def _is_systems(entropy: object) -> bool:
    return type(entropy) is int and 96 < entropy.bit_length() <= 128  # numpy takes 128 bits from it


def _seed(call: ast.Call, names: dict[str, Any]) -> object:
    given = [*call.args, *(keyword.value for keyword in call.keywords)]
    match given:
        case []:
            return None
        case [ast.Constant(value=value), *_]:
            return value
        case [ast.Name(id=name) | ast.Attribute(value=ast.Name(id=name)) as seed, *_] if name in names:
            value = inspect.getattr_static(names[name], seed.attr, ...) if type(seed) is ast.Attribute else names[name]
            return value if type(value) in (int, str, type(None)) else _UNKNOWN
    return _UNKNOWN


class Generators:
    def __init__(self, own: dict[str, ModuleType]) -> None:
        self._own = own

    @functools.cached_property
    def _calls(self) -> list[tuple[str, object]]:
        """Return the name and the seed of each call in the user's code, but for those of the libraries' generators."""
        found = []
        for text, names in modules.session_texts(self._own):
            with suppress(SyntaxError):  # in a notebook's cell
                calls = (node for node in ast.walk(ast.parse(text)) if isinstance(node, ast.Call))
                found += [(ast.unparse(call.func), _seed(call, names)) for call in calls]
        return [(name.rpartition(".")[2], seed) for name, seed in found if not name.endswith(_SHARED_SEEDS)]

    def _seeds(self, *makers: str) -> set[object]:
        return {seed for name, seed in self._calls if name in makers}

    def _all_have_seeds(self, *makers: str) -> bool:
        return bool(seeds := self._seeds(*makers)) and seeds.isdisjoint({None, _UNKNOWN})

    def _of_root(self, value: Any) -> Any:
        root = sys.modules["ROOT"]
        if root.addressof(value) == root.addressof(root.gRandom):
            return rootrandom.shared, ("gRandom",)
        seeds = {seed for name, seed in self._calls if name.startswith("TRandom") or name == "SetSeed"}
        recorded = rootrandom.recorded_seed(value)
        if (0 not in seeds and not (recorded and _UNKNOWN in seeds)) or (recorded and recorded in seeds):
            return None
        known = [seed for seed in (recorded, *seeds) if type(seed) is int and seed > 0]
        if any(rootrandom.comes_from(value, seed) for seed in (known[:1] if recorded else [None, *known])):
            return None
        if _UNKNOWN in seeds and (0 not in seeds or not recorded):
            doubt = f"your code does not show whether a {value.ClassName()} had a seed"
            warnings.warn(f"{doubt}, so it is taken to have no seed", Unchecked, stacklevel=1)
        return rootrandom.fresh, (value.ClassName(),)

    def reduce(self, value: Any) -> Any:
        """Return how to pickle a generator that must not keep its state, or None."""
        kind = type(value)
        if id(value) in _own_streams.get():
            return None
        if "ROOT" in sys.modules and rootrandom.is_generator(value):
            return self._of_root(value)
        for name in ("random", "numpy.random") if kind.__name__ in ("Random", "RandomState") else ():
            if name in sys.modules and value is _shared(name):
                return _shared, (name,)
        if kind is random.Random and not self._all_have_seeds("Random"):
            if self._seeds("Random") == {None} and not self._seeds("seed", "setstate"):
                return kind, ()
            return None if twister.shows_seed(value) else (_Unseeded, ())
        if str(kind.__module__).startswith("numpy.random") and None in self._seeds(kind.__name__):
            sequence = getattr(value, "_seed_seq", value)  # of a bare bit generator, or a bare SeedSequence
            if _is_systems(entropy := getattr(sequence, "entropy", None)) and entropy not in self._seeds(kind.__name__):
                if sequence is value:
                    return None if value.spawn_key else (_spawning_anew, (kind, entropy, value.pool_size))
                is_divided = sequence.spawn_key or self._seeds("jumped", "advance")  # by the user, among the jobs
                return (kind, ()) if not is_divided and _is_from_its_seed(value) else None
        if kind.__name__ in ("Generator", "RandomState") and kind.__module__.startswith("numpy.random"):
            bits = value._bit_generator
            makers = ("default_rng", "SeedSequence", "RandomState", type(bits).__name__)
            entropy = getattr(bits._seed_seq, "entropy", None)
            if entropy is None and self._seeds("seed") == {None} == self._seeds("RandomState", "set_state"):
                return _fresh, (kind, type(bits))
            if _is_systems(entropy) and entropy not in self._seeds(*makers):
                if _is_from_its_seed(bits):
                    if _UNKNOWN in (seeds := self._seeds(*makers)) and None not in seeds:
                        doubt = f"your code does not show whether a {makers[-1]} had a long seed or none"
                        if id(value) in kept.held(self._own):  # so that the job uses its import's
                            _refuse(doubt)
                        warnings.warn(f"{doubt}, so it is taken to have no seed", Unchecked, stacklevel=1)
                    return _fresh, (kind, type(bits))
                if not self._all_have_seeds(*makers):
                    _refuse(f"your code does not show whether a {makers[-1]} that jumped or got a state had a seed")
        return None
