"""Carries functions to a job with the own modules that they reach, each of which has one set of globals there too.

A job imports such a module from its source, and then gives it, and the classes that it made, the caller's values.
Only those that some code names, or that its source spells out, travel. Its other definitions stay the import's own,
and its other values become Absent, so nothing can use a value that the caller did not have.
"""

import gc
import io
import os
import pickle
import sys
import threading
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from types import FunctionType, ModuleType
from typing import NamedTuple

import cloudpickle

from tess import assigned, classes, kept, modules, places, settings
from tess.effects import Effects
from tess.modules import globals_of
from tess.pickler import Pickler
from tess.reach import Reach, as_written, digest, is_plain, look_up
from tess.receiving import Plan

# A job's key covers the arguments, so they go only if code has one of these names, or those of the usual parsers.
_READ_ARGUMENTS = {"argv", "parse_args", "parse_known_args", "parse_intermixed_args", "click", "docopt", "absl"}
lock = threading.Lock()  # cloudpickle's list of the modules that go by value is one for all threads


@contextmanager
def _by_value(own: dict[str, ModuleType]) -> Iterator[None]:
    with lock, ExitStack() as restore:
        for name, module in own.items():
            if vars(module).get("__file__") and name not in cloudpickle.list_registry_pickle_by_value():
                cloudpickle.register_pickle_by_value(module)
                restore.callback(cloudpickle.unregister_pickle_by_value, module)
        yield


def _behaviors(own: dict[str, ModuleType]) -> dict[object, object]:
    """Return the user's entries in awkward's registry, through which arrays call code that nothing names."""
    registry = getattr(sys.modules.get("awkward"), "behavior", {})
    return {key: item for key, item in registry.items() if getattr(item, "__module__", "") in (*own, "__main__")}


@dataclass
class _Load:
    """What goes with a value."""

    sources: dict[str, modules.Source] = field(default_factory=dict)
    values: dict[tuple[str, str], object] = field(default_factory=dict)
    subclasses: list[tuple[type, list[type]]] = field(default_factory=list)
    left: dict[int, kept.Kept] = field(default_factory=dict)  # by their ids, the objects that cannot be pickled
    reach: Reach = field(default_factory=Reach)
    script: list[str] = field(default_factory=list)  # its globals, if code has it as the module __main__
    effects: Effects = field(default_factory=lambda: Effects({}, {}, set()))


def _find_sources(reach: Reach, sources: dict[str, modules.Source], seen: set[str]) -> None:
    while waiting := reach.modules - seen:
        seen.add(name := waiting.pop())
        if source := modules.find_source(name):
            sources[name], parent = source, name.rpartition(".")[0]
            package = name if source.is_package else parent
            reach.modules |= {parent, *modules.imports(source.code(), package)}
            if not source.imported:
                reach.read(source.code(), name, package)


def _code_in(value: object, own: dict[str, ModuleType]) -> list[FunctionType]:
    """Return the own functions that an object holds, whose globals must be sent though it stays."""
    seen = {id(getattr(module, "__dict__", None)) for module in sys.modules.copy().values()}
    found, waiting = [], [value]
    for item in waiting:  # it grows
        if id(item) not in seen and len(seen) < 50_000 and not issubclass(type(item), ModuleType):
            seen.add(id(item))
            if type(item) is FunctionType and item.__globals__.get("__name__") in own:
                found.append(item)
            elif item is value or not issubclass(type(item), type):
                waiting += gc.get_referents(item)
    return found


def _visit(name: str, value: object, own: dict[str, ModuleType], load: _Load) -> list[kept.Kept]:
    """Note what a value reaches, and return its parts that cannot be pickled."""

    def reach_of(part: object) -> Reach:
        (pickler := Pickler(io.BytesIO(), own, False, load.left)).dump(part)
        return pickler.reach

    with suppress(Exception):  # from any class's __reduce__
        load.reach.add(reach_of(value))
        return []
    found = []
    for part, record in kept.find(name, value, own, reach_of):
        load.left[id(part)] = record
        found.append(record)
        load.reach.modules.update(record.path[:1])
        for function in _code_in(part, own) if record.path else []:
            load.reach.read(function.__code__, function.__globals__["__name__"], function.__globals__["__package__"])
    load.reach.add(reach_of(value))
    return found


def _gather(value: object, own: dict[str, ModuleType], has_setup: bool) -> _Load:
    """Find the own modules that a value reaches, and what it may use of them."""
    reach, seen = (load := _Load()).reach, {""}
    for record in _visit("", value, own, load):
        if not record.path and not has_setup:
            raise pickle.PicklingError(f"{record.name} ({record.reason}): make it in setup=, or in the function")
    parsed = (0, 0)
    while True:
        while "__subclasses__" in reach.attributes and len(load.subclasses) < len(reach.classes):
            load.subclasses = classes.subclasses(list(reach.classes.values()))
            _visit("", load.subclasses, own, load)
        reach.modules |= {name for name in own if reach.has_pickled(name)}
        _find_sources(reach, load.sources, seen)
        if load.sources and parsed != (now := (len(load.sources), len(reach.packages))):
            load.effects, parsed = Effects({n: s.text for n, s in load.sources.items()}, own, reach.packages), now
        hooked = {word for attribute, word in load.effects.hooks if attribute in reach.attributes}
        reach.globals |= {(name, word) for name in load.sources for word in hooked}
        found = [(name, key, item) for name in load.sources if name in own for key, item in globals_of(own[name])]
        if "__main__" in reach.held:
            load.script = [key for key, _ in globals_of(sys.modules["__main__"]) if not key.startswith("__")]
            found += [("__main__", key, vars(sys.modules["__main__"])[key]) for key in load.script]
        new = [(name, key, item) for name, key, item in found if (name, key) not in load.values]
        if not (new := [(name, key, item) for name, key, item in new if reach.has(name, key, item)]):
            break
        for name, key, item in new:
            load.values[name, key] = item
            _visit(f"{name}.{key}", item, own, load)
    reach.note_texts([item for item in load.values.values() if is_plain(item)])
    return load


def _plan(load: _Load, own: dict[str, ModuleType], send: Sequence[str]) -> Plan:
    effects, reach, sources = load.effects, load.reach, dict(sorted(load.sources.items()))
    sent = (effects.declared_variables | (effects.set_variables & reach.texts)) & os.environ.keys()
    handed = {names: look_up(*names, own) for names in sorted(effects.handed - effects.flags) if names[0] in own}
    handed |= {("", name): os.environ.get(name) for name in sorted(effects.given_variables - sent)}
    options = {names for names in effects.flags if names not in reach.globals or reach.may_read_from_outside(*names)}
    uses_root = not reach.packages.isdisjoint({"ROOT", "cppyy"})
    names_used = reach.attributes | {name for one in sources.values() for name, _ in modules.mentions(one.code())}
    return Plan(
        sources,
        [name for name in own if name in sources],
        places.layout(send, sources.values()),
        {name: os.environ[name] for name in sorted(sent)},
        sorted(reach.files),
        load.script,
        settings.changed(uses_root),
        {names: digest(item) for names, item in handed.items() if item is not None},
        sorted(effects.file_names),
        effects.set_up_by,
        sorted(effects.flags - options - effects.latches),
        sorted((effects.latches | options) & reach.globals),
        assigned.made(own, reach),
        uses_root,
        sorted(effects.for_messages),
        sys.argv[:] if not names_used.isdisjoint(_READ_ARGUMENTS) else [],
        "random" in reach.packages,
    )


class Sent(NamedTuple):
    data: bytes  # what receiving.loads takes
    classes: dict[str, type]  # those that are in it, by their ids
    plan: Plan
    variables: dict[str, bool]  # those of the session's environment that imports do not set, and if the code names each
    modules: set[str]  # all that it may import


def dumps(value: object, send: Sequence[str] = (), repeatable: bool = False, has_setup: bool = False) -> Sent:
    """Pickle a value with all that it needs. `send` has the files and folders that the job gets too.

    If `repeatable`, the order of sets is left out, since it changes between sessions. If the job `has_setup`, it may
    make again what cannot be pickled, so that is an error only if it is used.
    """
    own, out = modules.own_imported(), io.BytesIO()
    last = (value, _behaviors(own))
    with _by_value(own):
        load = _gather(last, own, has_setup)
        plan, values = _plan(load, own, send), load.values
        for name in plan.imported:
            unnamed = [(key, item) for key, item in globals_of(own[name]) if (name, key) not in values]
            values |= {(name, key): item for key, item in as_written(plan.sources[name], unnamed)}
        values = {names: item for names, item in values.items() if names not in plan.flags}
        pickler = Pickler(out, own, repeatable, load.left)
        pickler.dump((plan, len(values)))
        for name in (*plan.imported, "__main__"):  # one at a time, since making a value may need those before it
            for key, _ in globals_of(sys.modules[name]):
                if (name, key) in values:
                    pickler.dump((name, key))
                    pickler.dump(values[name, key])
        order = {id(made): name for name, made in pickler.classes.items()}
        subclasses = sorted(load.subclasses, key=lambda pair: (order.get(id(pair[0]), ""), repr(pair[0])))
        pickler.dump((last, subclasses))
        pickler.dump(pickler.script.copy())
    variables = {name: name in load.reach.texts for name in os.environ.keys() - plan.environment.keys()}
    return Sent(out.getvalue(), pickler.classes, plan, variables, load.reach.modules)
