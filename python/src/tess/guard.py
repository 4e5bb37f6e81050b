"""Holds each call in a job to three rules, without which its answer would depend on how the work was shared out.

It draws from no generator that outlives it, it leaves no file outside its temporary folder, and its answer does not
follow from what earlier calls have left behind. The first and the last rest on a walk through all that the user's code
can reach, which stops at installed modules.
"""

import functools
import gc
import math
import sys
import time
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

from tess import comparing, generators, receiving, seeds, settings
from tess.command import Refusal

_SCALARS = {int, float, bool, str, bytes, type(None)}
_OPAQUE = "tess.", "logging"  # the modules whose objects are not looked into
_HOLDERS = "builtins", "collections", "functools", "types", "numpy.random"
_MOST_HASHED = 16 << 20  # bytes of an array
_kind_of: Callable[[Any], str] = functools.cache(generators.kind_of)


@functools.lru_cache(1)
def _installed(names: tuple[str, ...], _ids: tuple[int, ...], own: frozenset[str]) -> set[int]:
    """Return the ids of their globals. It is remembered for as long as the same modules are imported."""
    modules = (sys.modules.get(name) for name in names if name not in own)
    return {id(sys.modules), *(id(vars(one)) for one in modules if issubclass(type(one), ModuleType))}


def _reachable(roots: Iterable[object], own: set[str], into_packages: bool = True) -> Iterator[Any]:
    modules = sys.modules.copy()
    seen = _installed(tuple(modules), tuple(map(id, modules.values())), frozenset(own)).copy()
    waiting = list(roots)
    while waiting:
        if type(item := waiting.pop()) in _SCALARS:
            yield item
        elif id(item) not in seen and not (issubclass(type(item), type) and item.__module__ not in own):
            seen.add(id(item))
            yield item
            home = str(type(item).__module__)
            is_open = not home.startswith(_OPAQUE) if into_packages else home in own or home.startswith(_HOLDERS)
            if is_open and type(item) is not FrameType:
                waiting += gc.get_referents(item)


def _print_of(item: Any) -> object:
    """Return what changes when something is added to an object. What it holds is reached by itself."""
    if (kind := type(item)) in _SCALARS:
        return item
    if kind.__name__ == "ndarray" and item.nbytes <= _MOST_HASHED:
        return zlib.crc32(item.tobytes())
    if kind.__module__ == "numpy" and hasattr(kind, "item") and not item.ndim:
        return item.tobytes()
    if issubclass(kind, getattr(sys.modules.get("boost_histogram"), "Histogram", ())):
        return repr(item.sum(flow=True))
    return item.GetEntries() if kind.__name__.startswith(("TH1", "TH2", "TH3", "TProfile")) and item else 0


class Budget:
    """Lets a check go on for as long as it has taken under a twentieth of the work's time, plus a start."""

    def __init__(self, seconds: float) -> None:
        self._left = seconds

    def run(self, worked: float, check: Callable[[], Any]) -> Any:
        self._left += worked / 20
        began = time.monotonic()
        try:
            return check() if self._left > 0 else None
        finally:
            self._left -= time.monotonic() - began


class Guard:
    """Is made once the function is set up, and makes all its calls in this process."""

    def __init__(self, got: receiving.Received) -> None:
        self._got, self._walks, self._repeats = got, Budget(1), Budget(2)
        self._modules = [sys.modules[name] for name in got.own if name in sys.modules]
        found = list(_reachable([got.value.fn, *self._modules], got.own))
        self._code = [item for item in found if type(item) is FunctionType]
        self._given = {id(item) for item in _reachable(got.value.given, got.own)}
        self._generators: dict[int, Any] = {}
        self._shared: dict[str, Any] = {}
        self._marks: list[tuple[str, Callable[[], bool]]] = []
        self._watch(found)
        self._print = hash(tuple(map(_print_of, found)))
        self._seedings = seeds.Seedings(got.own) if got.value.reading and got.value.check else None
        self.seconds = 0.0  # of the latest call
        got.importer.on_import = self._imported
        got.ledger.begin(got.own)

    def _watch(self, found: Iterable[object]) -> None:
        new = {id(item): item for item in found if _kind_of(type(item)) and id(item) not in self._given}
        self._marks += [(type(new[key]).__name__, generators.mark(new[key])) for key in new.keys() - self._generators]
        self._generators |= new

    def _imported(self, module: ModuleType, code: CodeType) -> None:
        """A module that the call imports makes and seeds its generators alike in every job, too."""
        self._modules.append(module)
        self._watch(_reachable([module], self._got.own))
        if {"seed", "SetSeed"} & set(code.co_names):
            self._marks += [(name, generators.mark(one)) for name, one in self._shared.items()]

    def call(self, function: Callable[[], Any], entropy: Iterable[bytes] = ()) -> Any:
        self._shared = dict(generators.shared(self._got.plan.uses_root or settings.is_started("ROOT")))
        self._given.update(map(id, self._shared.values()))
        if not self._got.plan.uses_random:  # packages draw the names of temporary files from it
            del self._shared["random"]
        named = [(type(one).__name__, one) for key, one in self._generators.items() if key not in self._given]
        named += self._shared.items()
        self._marks, began = [(name, generators.mark(one)) for name, one in named], time.monotonic()
        if self._seedings:
            self._seedings.begin(self._shared)
        with generators.noting_entropy(entropy) as self._entropy:
            answer = function()
        self.seconds = time.monotonic() - began
        for name in (name for name, was_drawn_from in self._marks if was_drawn_from()):
            raise self._refusal("draws from " + "the session's " * (name not in self._shared) + name, name)
        self._walks.run(self.seconds, self._find_survivors)
        for path in self._got.ledger.left():
            raise Refusal(
                f"the function leaves {path}, which would not come home. Return its contents, or use tess.submit with "
                "output=. Put a scratch file under tempfile.gettempdir(), or remove it"
            )
        return answer

    def _find_survivors(self) -> None:
        """A package's object may keep one that it makes anew at each use, as a model of scikit-learn does."""
        for item in _reachable([*self._code, *self._modules], self._got.own, into_packages=False):
            is_new = _kind_of(type(item)) and id(item) not in self._generators and id(item) not in self._given
            if is_new and type(item).__name__ != "SeedSequence":  # which has no numbers of its own
                raise self._refusal(f"keeps a {type(item).__name__} for later calls", type(item).__name__)

    def _refusal(self, what: str, name: str) -> Refusal:
        seed = "chunk.seed" if self._got.value.reading else "seed"
        own = "rng = chunk.rng" if self._got.value.reading else "rng = np.random.default_rng(seed)"
        edit = {
            "random": f"Begin it with random.seed({seed})",
            "numpy.random": f"Begin it with np.random.seed({seed}), or use {own} in it",
            "ROOT.gRandom": f"Begin it with ROOT.gRandom.SetSeed({seed})",
            "RooRandom": f"Begin it with ROOT.RooRandom.randomGenerator().SetSeed({seed})",
        }.get(name, f"Make a local one in the function, as with {own}")
        how = "def fn(events, chunk)" if self._got.value.reading else "another seed as an argument of each call"
        return Refusal(f"the function {what}, a random generator that jobs cannot share. {edit}, and give it {how}")

    @property
    def has_seeded(self) -> bool:
        return bool(self._seedings and self._seedings.end)

    def check_seeds(self, half: Callable[[], Any]) -> None:
        """See seeds.py. `half` calls the function for the later half of the events that it has just had."""
        seen, has_run = self._seedings, None
        assert seen and seen.end
        starts, end = seen.starts, seen.end()
        with suppress(Exception):  # it may need the events that are left out
            has_run = self._repeats.run(self.seconds, lambda: [self.call(half)])
        if has_run and seen.starts != starts:
            self._seedings = None  # its seeds follow the range, so it need not be watched
        elif has_run and seen.end() != end:
            raise Refusal(
                "the function starts a generator from the same seed in several ranges, so their events would get the "
                "same random numbers. Use chunk.rng, or seed it with chunk.seed, and give it def fn(events, chunk)"
            )

    def check_state(self, answer: object, again: Callable[[], Any], for_none: Callable[[], Any]) -> None:
        """If the latest call has changed anything that outlives it, see whether the same events now give more or less.

        Mostly a cache has been filled, and they give the same, since numpy's seeds from the system are given again.
        A time or another random number differs by no steady step. A total of those shows in the answer for no events.
        """

        def has_changed() -> bool:
            found = _reachable([self._got.value.fn, *self._modules], self._got.own)
            before, self._print = self._print, hash(tuple(map(_print_of, found)))
            return before != self._print

        def left_over() -> dict[str, float]:
            with suppress(Exception):  # it may need an event
                return comparing.totals(self.call(for_none))
            return {}

        def repeat() -> None:
            first, entropy = comparing.totals(answer), self._entropy
            if (second := comparing.totals(self.call(again, entropy))) == first or self._entropy != entropy:
                return
            third = comparing.totals(self.call(again, entropy))
            before, still = left_over(), left_over()
            self.call(again, entropy)
            after = left_over()
            self.call(again, entropy)  # since the answer may be an object that each call fills anew
            for way in sorted(first):
                a, b, c, *nones = (one.get(way, 0) for one in (first, second, third, before, still, after))
                is_steady = b == c or math.isclose(b - a, c - b, rel_tol=1e-4) or nones[0] == nones[1] != nones[2]
                if is_steady and not math.isclose(a, b, rel_tol=1e-7):
                    raise Refusal(
                        f"{way} depends on what earlier calls have left behind, so events would not count exactly "
                        "once. Make what the function fills anew in each call, and not in a global or an attribute"
                    )

        if self._walks.run(self.seconds, has_changed):
            self._repeats.run(self.seconds, repeat)
            has_changed()
