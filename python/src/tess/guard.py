"""Holds each call in a job to three rules, without which its answer would depend on how the work was shared out.

It draws from no generator that outlives it, it leaves no file outside its temporary folder, and its answer does not
follow from what earlier calls have left behind. The first and the last rest on a walk through all that the user's code
can reach, which stops at installed modules.
"""

import functools
import gc
import math
import pickle
import sys
import time
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import nullcontext, suppress
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

from tess import comparing, generators, kept, leftovers, receiving, seeds, settings
from tess.command import Refusal

_SCALARS = {int, float, bool, str, bytes, type(None)}
_OPAQUE = "tess.", "logging"  # the modules whose objects are not looked into
_HOLDERS = "builtins", "collections", "functools", "types", "numpy.random"
_HASHED_AT_ONCE = 1 << 20  # of an array's items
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
    if issubclass(kind, getattr(numpy := sys.modules.get("numpy"), "ndarray", ())):
        flat: Any = numpy.asarray(item).ravel("K") if numpy and item.flags.writeable else ()
        pieces = (flat[at : at + _HASHED_AT_ONCE] for at in range(0, len(flat), _HASHED_AT_ONCE))
        return tuple(zlib.crc32(piece.tobytes()) for piece in pieces)
    if kind.__name__ in ("bytearray", "array"):
        return zlib.crc32(item) if kind.__module__ in ("builtins", "array") else 0
    if kind.__module__ == "numpy" and hasattr(kind, "item") and not item.ndim:
        return item.tobytes()
    if issubclass(kind, getattr(sys.modules.get("boost_histogram"), "Histogram", ())):
        return repr(item.sum(flow=True))
    if kind.__name__.startswith(("TH1", "TH2", "TH3", "TProfile")):
        return item.GetEntries() if item else 0
    if hasattr(kind, "__cpp_name__") and not issubclass(kind, type) and not _kind_of(kind):
        with suppress(Exception):  # from one that has been deleted, or that ROOT cannot stream
            return 0 if kept.is_lost_by_root(item) else zlib.crc32(pickle.dumps(item))
    return 0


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
        self._got, self._walks, self._repeats, self._trials = got, Budget(1), Budget(2), Budget(1)
        self._modules = [sys.modules[name] for name in got.own if name in sys.modules]
        found = list(_reachable([got.value.fn, *self._modules], got.own))
        self._code = [item for item in found if type(item) is FunctionType]
        self._given = {id(item) for item in _reachable(got.value.given, got.own)}
        self._generators: dict[int, Any] = {}
        self._shared: dict[str, Any] = {}
        self._marks: list[tuple[str, Any, Callable[[], generators.Use]]] = []
        self._watch(found)
        self._print = hash(tuple(map(_print_of, found)))
        self._seeded: list[Any] = []  # the generators that the latest call has made or seeded
        self._sound = {0}  # the numbers of those with which the function is known to share no stream
        self.seconds = 0.0  # of the latest call,
        self.entropy: list[bytes] = []  # and the seeds that it took from the system
        got.importer.on_import = self._imported
        got.ledger.begin(got.own)

    def _watch(self, found: Iterable[object]) -> None:
        new = {id(item): item for item in found if _kind_of(type(item)) and id(item) not in self._given}
        self._mark((type(one).__name__, one) for key, one in new.items() if key not in self._generators)
        self._generators |= new

    def _mark(self, named: Iterable[tuple[str, Any]]) -> None:
        self._marks += [(name, one, generators.mark(one)) for name, one in named]

    def _imported(self, module: ModuleType, code: CodeType) -> None:
        """A module that the call imports makes and seeds its generators alike in every job, too."""
        self._modules.append(module)
        self._watch(_reachable([module], self._got.own))
        if {"seed", "SetSeed"} & set(code.co_names):
            self._mark(self._shared.items())

    def call(self, function: Callable[[], Any], entropy: Iterable[bytes] = ()) -> Any:
        self._shared = dict(generators.shared(self._got.plan.uses_root or settings.is_started("ROOT")))
        self._given.update(map(id, self._shared.values()))
        if not self._got.plan.uses_random:  # packages draw the names of temporary files from it
            del self._shared["random"]
        named = [(type(one).__name__, one) for key, one in self._generators.items() if key not in self._given]
        self._marks, began = [], time.monotonic()
        self._mark([*named, *self._shared.items()])
        births: Any = (
            seeds.noting_births("ROOT.gRandom" in self._shared) if self._got.value.reading else nullcontext([])
        )
        with generators.noting_entropy(entropy) as self.entropy, births as born:
            answer = function()
        self.seconds = time.monotonic() - began
        moved = [(name, one, use) for name, one, since in self._marks if (use := since()).has_moved]
        for name in (name for name, _, use in moved if not use.is_seeded):
            raise self._refusal("draws from " + "the session's " * (name not in self._shared) + name, name)
        self._seeded = [*(one for _, one, _ in moved), *born][: seeds.MOST]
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
        return len(self._seeded) not in self._sound

    def check_seeds(self, call_for: Callable[[int, int], Any], first: int, last: int) -> None:
        """See seeds.py. `call_for` calls the function for some of the entries that it has just had."""

        def left_by(start: int, end: int) -> list[bytes]:
            try:
                self.call(lambda: call_for(start, end))
            except Exception:  # it may need the events that are left out
                return []
            return list(map(seeds.ahead, self._seeded))

        count = len(self._seeded)
        if is_shared := self._trials.run(self.seconds, lambda: seeds.share_a_stream(left_by, first, last)):
            raise Refusal(
                "the function starts a generator from the same seed in several ranges, so their events would get the "
                "same random numbers. Use chunk.rng, or give chunk.seed as the seed or random_state, and give it "
                "def fn(events, chunk)"
            )
        if is_shared is False:
            self._sound.add(count)

    def check_state(self, answer: object, again: Callable[[], Any], for_none: Callable[[], Any]) -> None:
        """If the latest call has changed anything that outlives it, see whether the same events now give more or less.

        Mostly a cache has been filled, and they give the same, since numpy's seeds from the system are given again.
        A time or another random number differs by no steady step. A total of those shows once what is kept is huge,
        and a list of them in the answer for no events.
        """

        def has_changed() -> bool:
            found = _reachable([self._got.value.fn, *self._modules], self._got.own)
            before, self._print = self._print, hash(tuple(map(_print_of, found)))
            return before != self._print

        def left_over() -> dict[str, float]:
            with suppress(Exception):  # it may need an event
                return comparing.totals(self.call(for_none))
            return {}

        def after_huge(usual: dict[str, float]) -> dict[str, float]:
            found = _reachable([self._got.value.fn, *self._modules], self._got.own)
            numbers = list(leftovers.places(found, self._got.own))
            with suppress(Exception), leftovers.made_huge(numbers, lambda: self.call(again)):  # it may fail on those
                return comparing.totals(self.call(again))
            return usual

        def repeat() -> None:
            first, entropy = comparing.totals(answer), self.entropy
            if (second := comparing.totals(self.call(again, entropy))) == first:
                return
            is_replayed = self.entropy == entropy
            third = comparing.totals(self.call(again, entropy))
            before, still = left_over(), left_over()
            huge = after_huge(third)
            after = left_over()
            self.call(again, entropy)  # since the answer may be an object that each call fills anew
            for way in sorted(first):
                a, b, c, d, *nones = (one.get(way, 0) for one in (first, second, third, huge, before, still, after))
                is_steady = is_replayed and (b == c or math.isclose(b - a, c - b, rel_tol=1e-4))
                is_kept = abs(d) > 1e5 * (abs(a) + abs(b) + abs(c)) or nones[0] == nones[1] != nones[2]
                if (is_steady or is_kept) and not math.isclose(a, b, rel_tol=1e-7):
                    raise Refusal(
                        f"{way} depends on what earlier calls have left behind, so events would not count exactly "
                        "once. Make what the function fills anew in each call, and not in a global or an attribute"
                    )

        if self._walks.run(self.seconds, has_changed):
            self._repeats.run(self.seconds, repeat)
            has_changed()
