"""Carries functions to a job with the own modules that they reach, each of which has one set of globals there too.

A job imports such a module from its source, and then gives it, and the classes that it made, the caller's values.
Only those that some code names, or that its source spells out, travel. The rest become Absent, so nothing can use a
value that the caller did not have.
"""

import functools
import inspect
import io
import os
import sys
import threading
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from enum import Enum
from pathlib import PosixPath
from types import ModuleType

import cloudpickle

from tess import classes, digests, files, modules, settings, written
from tess.absent import Unsendable, kind_name
from tess.effects import Effects
from tess.modules import globals_of
from tess.pickler import NATIVE, Pickler
from tess.reach import Reach, is_plain

_registering = threading.Lock()  # cloudpickle's list of the modules that go by value is one for all threads

# Code with one of these names makes paths in the job's own spelling.
_LOCATING = {"__file__", "getcwd", "cwd", "abspath", "absolute", "realpath", "resolve"}


@contextmanager
def _by_value(own: dict[str, ModuleType]) -> Iterator[None]:
    with _registering, ExitStack() as restore:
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
    compiled: list[tuple[str, ...]] = field(default_factory=list)  # the values and attributes that imports put in C++
    compared: dict[tuple[str, ...], object] = field(default_factory=dict)  # those of them that go as digests
    variables: dict[str, str | None] = field(default_factory=dict)  # digests of those that imports hand to packages
    late: list[str] = field(default_factory=list)  # the modules that sent code imports when it runs
    environment: dict[str, str] = field(default_factory=dict)
    script: list[str] = field(default_factory=list)  # its globals, if code has it as the module __main__
    ledgers: list[tuple[str, str]] = field(default_factory=list)  # the globals that say what a process has declared
    latches: list[tuple[str, str]] = field(default_factory=list)  # see Effects
    set_up_by: dict[str, int] = field(default_factory=dict)  # see Effects
    unordered: list[tuple[str, ...]] = field(default_factory=list)  # those of `compiled` that a set may have ordered
    joined: dict[str, dict[str, str]] = field(default_factory=dict)  # by module, the C++ that a set may have ordered
    needed: dict[tuple[str, str], str] = field(default_factory=dict)  # see _needed
    is_native: bool = False  # whether sent code may open a file without Python
    uses_root: bool = False
    locates: bool = False  # whether it may make a path from where it is


def _find_sources(reach: Reach, sources: dict[str, modules.Source], seen: set[str]) -> None:
    while waiting := reach.modules - seen:
        seen.add(name := waiting.pop())
        if source := modules.find_source(name):
            sources[name], parent = source, name.rpartition(".")[0]
            package = name if source.is_package else parent
            reach.modules |= {parent, *modules.imports(source.code(), package)}
            if not source.imported:
                reach.read(source.code(), name, package)


def _may_compile(value: object) -> bool:
    """Tell data from the modules, functions and objects of ROOT's that a call of its interpreter names too."""
    is_roots = type(value).__module__.partition(".")[0] in ("ROOT", "cppyy")
    return not (is_roots or callable(value) or issubclass(type(value), ModuleType))


def _compiled(effects: Effects, own: dict[str, ModuleType]) -> Iterator[tuple[str, ...]]:
    for name, key in effects.compiled_globals():
        if name in own and key in vars(own[name]):
            if _may_compile(value := vars(own[name])[key]):
                yield name, key
            elif issubclass(type(value), type) and value.__module__ in own:
                for attribute in sorted(effects.compiled_attributes()):
                    item = inspect.getattr_static(value, attribute, len)
                    if _may_compile(item) and not hasattr(type(item), "__get__") and not isinstance(item, Enum):
                        yield name, key, attribute


def _with_imports(names: set[str], sources: dict[str, modules.Source]) -> list[str]:
    found = [name for name in sources if name in names]
    for name in found:  # it grows
        parent = name.rpartition(".")[0]
        more = {parent, *modules.imports(sources[name].code(), name if sources[name].is_package else parent)}
        found += more.intersection(sources).difference(found)
    return sorted(found)


def _gather(value: object, own: dict[str, ModuleType]) -> _Load:
    """Find the own modules that a value reaches, and what it may use of them."""
    reach, seen, load = Reach(), {""}, _Load()
    Pickler(io.BytesIO(), own, reach).dump(value)
    effects = cpp = Effects({}, set())  # the second knows of no package's settings
    parsed = (0, 0)
    while True:
        while "__subclasses__" in reach.attributes and len(load.subclasses) < len(reach.classes):
            load.subclasses = classes.subclasses(list(reach.classes.values()))
            Pickler(io.BytesIO(), own, reach).dump(load.subclasses)
        reach.modules |= {name for name in own if reach.has_pickled(name)}
        _find_sources(reach, load.sources, seen)
        if load.sources and parsed != (now := (len(load.sources), len(reach.packages))):
            effects, parsed = Effects({name: load.sources[name].text for name in load.sources}, reach.packages), now
            load.compiled = list(_compiled(effects, own))
            cpp = Effects({name: load.sources[name].text for name in load.sources}, set())
            reach.globals.update(set(cpp.joined_globals()).intersection(load.compiled))
        reach.globals.update(effects.hooks(reach.attributes))
        found = [(name, key, item) for name in load.sources if name in own for key, item in globals_of(own[name])]
        if "__main__" in reach.held:
            load.script = [key for key, _ in globals_of(sys.modules["__main__"]) if not key.startswith("__")]
            found += [("__main__", key, vars(sys.modules["__main__"])[key]) for key in load.script]
        new = [(name, key, item) for name, key, item in found if (name, key) not in load.values]
        if not (new := [(name, key, item) for name, key, item in new if reach.has(name, key, item)]):
            break
        for name, key, item in new:
            load.values[name, key] = item
            try:
                Pickler(io.BytesIO(), own, trial := Reach()).dump(item)
            except Exception as error:  # from any class's __reduce__, and perhaps never used
                load.values[name, key] = Unsendable(f"{name}.{key} cannot be sent to a job: {error}", kind_name(item))
            else:
                reach.add(trial)
    reach.note_texts([item for item in load.values.values() if is_plain(item)])
    variables = cpp.compiled_variables() | (effects.set_variables() & reach.texts)
    load.environment = {name: os.environ[name] for name in sorted(variables & os.environ.keys())}
    handed = (effects.compiled_variables() - variables) & os.environ.keys()
    load.variables = {name: digests.of(os.environ[name]) for name in sorted(handed)}
    for name, key, *attribute in load.compiled:
        if (name, key) not in load.values:
            load.compared[name, key, *attribute] = functools.reduce(getattr, (key, *attribute), own[name])
    load.late = _with_imports(reach.imports, load.sources)
    options = {n for n in effects.switches if n not in reach.globals or reach.may_read_from_outside(*n)}
    load.ledgers, load.needed = sorted(effects.ledgers - options), dict(_needed(effects, load.sources))
    load.latches = sorted((effects.latches | options) & reach.globals)
    load.set_up_by = dict(sorted(effects.set_up_by.items()))
    unordered = effects.unordered_globals()
    load.unordered = [names for names in load.compiled if names[1] in unordered]
    for name, key in cpp.joined_globals():
        if type(text := load.values.get((name, key))) is str:
            load.joined.setdefault(name, {})[key] = text
    load.is_native = not reach.packages.isdisjoint(NATIVE)
    load.uses_root = not reach.packages.isdisjoint({"ROOT", "cppyy"})
    load.locates = not _LOCATING.isdisjoint({*reach.attributes, *(name for _, name in reach.globals)})
    return load


def _needed(effects: Effects, sources: dict[str, modules.Source]) -> Iterator[tuple[tuple[str, str], str]]:
    """Yield the digests of the files that decide what an import hands to a package, by module and by name."""
    for name, text in sorted(effects.compiled_texts()):
        is_machines = os.path.isabs(text) and os.path.isfile(text) and not files.is_users(text)
        if sources[name].imported and not is_machines and (digest := files.digest_near(sources[name].file, text)):
            yield (name, text), digest


def _folder(load: _Load) -> str | None:
    """Return the working folder if a job may need to know it. Otherwise it must not change a task's key."""
    folder = os.getcwd()
    values = [*load.values.values(), *load.compared.values()]
    texts = (str(leaf) for leaf in written.leaves(values, 4) if type(leaf) in (str, PosixPath))
    may_change = any("chdir" in source.text for source in load.sources.values())
    return folder if may_change or any(folder + "/" in text + "/" for text in texts) else None


def _sent(send: Sequence[str]) -> dict[str, str]:
    """Return the job's names of what is sent, by the caller's paths."""
    names = {(path := os.path.abspath(given)): os.path.basename(path) for given in send}
    return dict(sorted((names | {os.path.realpath(path): name for path, name in names.items()}).items()))


def dumps(value: object, send: Sequence[str] = (), repeatable: bool = False) -> tuple[bytes, dict[str, type]]:
    """Return what receiving.loads takes, and the classes that are in it, by their ids.

    Args:
        send: The files and folders that the job gets, each under its last element.
        repeatable: Leave out the order of sets, which changes between sessions.
    """
    own, out = modules.own_imported(), io.BytesIO()
    last = (value, _behaviors(own))
    with _by_value(own):
        load = _gather(last, own)
        sources, values = load.sources, load.values
        imported = [name for name in own if name in sources]
        for name in imported:
            unnamed = [(key, item) for key, item in globals_of(own[name]) if (name, key) not in values]
            values |= {(name, key): item for key, item in written.as_written(own[name], sources[name], unnamed, own)}
        values = {names: item for names, item in values.items() if names not in load.ledgers}
        pickler = Pickler(out, own, Reach(), repeatable)
        pickler.dump((dict(sorted(sources.items())), imported, _folder(load), load.environment))
        pickler.dump((load.script, load.late, load.compiled, load.ledgers, load.joined, load.needed, len(values)))
        pickler.dump((load.latches, load.set_up_by, load.unordered, settings.changed(load.uses_root)))
        compared = {n: digests.of(item, ordered=n not in load.unordered) for n, item in load.compared.items()}
        pickler.dump((_sent(send), load.is_native, load.locates, compared, load.variables))
        for name in (*imported, "__main__"):  # one at a time, since making a value may need those before it
            for key, _ in globals_of(sys.modules[name]):
                if (name, key) in values:
                    pickler.dump((name, key))
                    pickler.dump(values[name, key])
        order = {id(made): name for name, made in pickler.classes.items()}
        subclasses = sorted(load.subclasses, key=lambda pair: (order.get(id(pair[0]), ""), repr(pair[0])))
        pickler.dump((last, subclasses))
    return out.getvalue(), pickler.classes
