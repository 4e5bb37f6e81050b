"""Notes how own code seeds its generators, to find a map that gives the n-th event of every range the same number.

A fixed seed is right for numbers that all ranges must share, such as 100 variations of a scale factor. What tells the
two apart is how much is drawn. So a call that has seeded a generator is made again for half of its events.
Invariant: it is refused only if all its generators then start as they did before, and the last one ends elsewhere.
"""

import functools
import sys
from collections.abc import Callable, Container
from typing import Any


class Seedings:
    """Those by default_rng, np.random.seed, Python's `random` and ROOT's TRandom3, which it watches from now on."""

    def __init__(self, own: Container[str]) -> None:
        self._own, self._packages = own, set[str]()
        self.starts = 0  # a hash of the states in which the latest call's generators began
        self.end: Callable[[], int] | None = None  # gives one of the state of the last

    def begin(self, shared: dict[str, Any]) -> None:
        """`shared` has the generators of the packages that the call may use."""
        self.starts, self.end = 0, None
        for name in shared.keys() - self._packages:
            self._packages.add(name)
            if name == "random":
                self._watch((random := sys.modules[name]).Random, "seed", lambda _, one: one.getstate())
                vars(random)["seed"] = shared[name].seed
            elif name == "numpy.random":
                numpy, one = sys.modules[name], shared[name]
                self._watch(numpy._generator, "PCG64", lambda made, _: made.state["state"]["state"])
                self._watch(numpy, "seed", functools.partial(_twister, one))
            elif name == "ROOT.gRandom":
                root = sys.modules["ROOT"]
                for place in ((root.TRandom3, "__init__"), (root.TRandom3, "SetSeed"), (root.TRandom, "SetSeed")):
                    self._watch(*place, lambda _, one: one.GetSeed())  # which is a word of the present state

    def _watch(self, holder: object, name: str, state: Callable[[Any, Any], object]) -> None:
        """`state` gets what the function returned, and its first argument."""
        real = getattr(holder, name)

        def seeding(*arguments: Any, **options: Any) -> Any:
            made, caller = real(*arguments, **options), sys._getframe(1)
            if caller.f_globals.get("__name__") == "random" and caller.f_back:  # as Random(1) is made
                caller = caller.f_back
            if caller.f_globals.get("__name__") in self._own:
                self.end = lambda: hash(state(made, arguments and arguments[0]))
                self.starts = hash((self.starts, self.end()))
            return made

        setattr(holder, name, seeding)


def _twister(one: Any, *_: object) -> object:
    return one.state["state"]["key"].tobytes(), one.state["state"]["pos"]
