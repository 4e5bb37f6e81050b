"""Carries functions to a job with the own modules that they reach, each of which has one set of globals there too.

A job imports such a module from its source, and then gives it, and the classes that it made, the caller's values.
Only those that some code names, or that its source spells out, travel. The rest become Absent, so nothing can use a
value that the caller did not have.
"""

import functools
import importlib
import inspect
import io
import os
import pickle
import random
import sys
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from enum import Enum
from pathlib import PosixPath, PurePosixPath
from types import CellType, CodeType, FunctionType, ModuleType
from typing import IO, Any, NoReturn

import cloudpickle

from tess import classes, modules, reducers, written
from tess.effects import Effects
from tess.paths import Folders
from tess.reducers import set_attributes

_registering = threading.Lock()  # cloudpickle's list of the modules that go by value is one for all threads
_kept: list[object] = []  # subclasses, which their base does not keep alive
_CACHED = type(functools.cache(len))
_LOCKS = (type(threading.Lock()), type(threading.RLock()))
_PICKLE_STARTS = tuple(pickle.PROTO + bytes([protocol]) for protocol in range(2, pickle.HIGHEST_PROTOCOL + 1))
_IMPORTS_OWN = {"__builtins__", "__cached__", "__file__", "__loader__", "__path__", "__spec__", "__warningregistry__"}
# Code that has one of these names may reach any global of its own module, or of one that it holds.
_OWN_REFLECTION, _REFLECTION = (
    {"globals", "eval", "exec"},
    {"getattr", "hasattr", "vars", "dir", "getmembers", "__dict__"},
)
_FUNCTION_STATE = ("__name__", "__qualname__", "__module__", "__doc__", "__defaults__", "__kwdefaults__", "__dict__")


class Absent:
    """Stands for a value that a job cannot have. Any use of it fails with the reason."""

    def __init__(self, reason: str, kind: type | None = None) -> None:
        self.__dict__.update(_reason=reason, _kind=kind)

    def _fail(self, *_arguments: object, **_options: object) -> NoReturn:
        raise RuntimeError(self.__dict__["_reason"])

    __getattr__ = __setattr__ = __call__ = __bool__ = __len__ = __iter__ = __contains__ = __getitem__ = _fail
    __eq__ = __ne__ = __hash__ = __str__ = __format__ = __enter__ = __exit__ = __mro_entries__ = __reduce_ex__ = _fail
    __fspath__ = _fail

    def __getattribute__(self, name: str) -> Any:
        if name == "__class__":  # which isinstance asks for
            return self.__dict__["_kind"] or self._fail()
        return super().__getattribute__(name)


class _Label(Absent):
    """A caller's path that leads nowhere in the job. It can be compared and be a key, but not be opened."""

    def __init__(self, reason: str, value: object) -> None:
        super().__init__(reason)
        self.__dict__["_value"] = value

    def __eq__(self, other: object) -> Any:  # type: ignore[override]
        return self.__dict__["_value"] == other

    def __ne__(self, other: object) -> Any:  # type: ignore[override]
        return self.__dict__["_value"] != other

    def __hash__(self) -> int:  # type: ignore[override]
        return hash(self.__dict__["_value"])

    __add__ = __radd__ = __truediv__ = __mod__ = __lt__ = __gt__ = __repr__ = Absent._fail


def _absent(reason: str, kind: type | None = None) -> object:
    return type(f"<{reason}>", (Absent,), {})(reason, kind)  # a TypeError tells only the class


def _installed_module(name: str) -> object:
    try:
        return importlib.import_module(name)
    except ImportError as error:
        return Absent(f"the job cannot import {name}: {error}")


def _function(code: CodeType, home: ModuleType | str, cells: tuple[CellType, ...]) -> FunctionType:
    return FunctionType(code, vars(sys.modules[home] if isinstance(home, str) else home), closure=cells)


def _cell() -> CellType:
    return CellType()


def _cached(function: Any, parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


def _path(kind: type, text: object) -> object:
    if type(text) is _Label:
        return _Label(text.__dict__["_reason"], kind(text.__dict__["_value"]))
    return text if issubclass(type(text), Absent) else kind(text)


class _Verbatim:
    """A text that a job must not take for a path of the user's."""

    def __init__(self, text: str) -> None:
        self.text = text

    def __reduce__(self) -> tuple[Any, ...]:
        return bytes.decode, (self.text.encode(errors="surrogatepass"), "utf-8", "surrogatepass")


class _Cell:
    """A cell of an own function's closure. It is filled after it is made, since it may lead back to the function."""

    def __init__(self, cell: CellType) -> None:
        self.cell = cell

    def __reduce__(self) -> tuple[Any, ...]:
        try:
            return _cell, (), {"cell_contents": self.cell.cell_contents}, None, None, set_attributes
        except ValueError:  # it is empty
            return _cell, ()


@dataclass
class _Reach:
    """What pickled code may use."""

    modules: set[str] = field(default_factory=set)
    held: set[str] = field(default_factory=set)  # those of them that it has as objects
    imports: set[str] = field(default_factory=set)  # those that it imports when it runs
    attributes: set[str] = field(default_factory=set)
    globals: set[tuple[str, str]] = field(default_factory=set)
    texts: set[str] = field(default_factory=set)  # its literals
    classes: dict[int, type] = field(default_factory=dict)  # those that go by value
    pickles: set[bytes] = field(default_factory=set)

    def read(self, code: CodeType, home: str, package: str) -> None:
        for name in modules.imports(code, package):
            while name:
                self.held.add(name)
                self.imports.add(name)
                name = name.rpartition(".")[0]
        mentions = set(modules.mentions(code))
        texts = {text for text in written.literals(code) if type(text) is str}
        self.texts |= texts
        if mentions & {("modules", False), ("modules", True), ("import_module", False), ("import_module", True)}:
            self.held |= {text for text in texts if text in sys.modules}
            if ("__name__", True) in mentions or ("__module__", False) in mentions:
                self.held.add(home)
        self.modules |= self.held | {home}
        for name, is_global in mentions:
            if is_global:
                self.globals.add((home, name))
            if not is_global or name in _REFLECTION | _OWN_REFLECTION:
                self.attributes.add(name)

    def note_texts(self, value: object) -> None:
        self.texts.update(leaf for leaf in written.leaves(value) if type(leaf) is str)

    def add(self, other: "_Reach") -> None:
        for name, found in vars(other).items():
            getattr(self, name).update(found)

    def has(self, module: str, name: str, value: object) -> bool:
        if id(value) in self.classes or (issubclass(type(value), type) and self.has_pickled(module, name)):
            return True
        if module == "__main__":
            return name in self.attributes or name in self.texts
        # Hooks that an import installs, and format strings, read settings that no sent code names.
        if module in self.held and (_plain(value) or name == "__getattr__"):
            return True
        if any((module, word) in self.globals for word in (name, *_OWN_REFLECTION)):
            return True
        return module in self.held and not self.attributes.isdisjoint({name, *_REFLECTION, *_OWN_REFLECTION})

    def has_pickled(self, *names: str) -> bool:
        return any(all(name.encode() in data for name in names) for data in self.pickles)


def _constant(value: object) -> bool:
    if type(value) is tuple:
        return all(map(_constant, value))
    return type(value) in (str, int, float, bool, type(None))


def _plain(value: Any, depth: int = 5) -> bool:
    """Tell numbers and texts, and the usual collections of them."""
    if type(value) in (dict, list, set, frozenset, tuple):
        items = [*value, *value.values()] if type(value) is dict else value
        return depth > 0 and all(_plain(item, depth - 1) for item in items)
    return _constant(value)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Gives the same bytes for the same objects in every session, as a task's key requires."""

    def __init__(self, file: IO[bytes], own: dict[str, ModuleType], reach: _Reach) -> None:
        super().__init__(file)
        self._homes = {id(vars(module)): module for module in own.values()}
        self._own = own
        self._own_names = {*own, "__main__"}
        self._cells: dict[int, _Cell] = {}
        self._sets: dict[int, tuple[int, object]] = {}
        self._named: Counter[str] = Counter()
        self._constants: dict[object, object] = {}
        self._code_bytes: set[bytes] = set()
        self._reach = reach
        self.classes: dict[str, type] = {}

    def persistent_id(self, value: Any) -> object:
        """Write what changes with the session in one way: which equal constants are one object, and a set's order."""
        if type(value) is bytes and value.startswith(_PICKLE_STARTS) and value.endswith(pickle.STOP):
            self._reach.pickles.add(value)
        # Other bytes stay apart, since numpy may use them as an array's memory.
        if (type(value) in (str, tuple) and _constant(value)) or (type(value) is bytes and value in self._code_bytes):
            return self._constants.setdefault((type(value), repr(value) if type(value) is tuple else value), value)
        if type(value) not in (set, frozenset) or not all(_constant(item) or type(item) is bytes for item in value):
            return None
        if type(value) is set and id(value) in self._sets:
            return [self._sets[id(value)][0]]
        serial = self._sets.setdefault(id(value), (len(self._sets), value))[0] if type(value) is set else -1
        return [serial, type(value), sorted(value, key=repr)]

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if kind is ModuleType:
            return self._module(value)
        if kind is FunctionType and id(value.__globals__) in self._homes:
            cells = tuple(self._cells.setdefault(id(cell), _Cell(cell)) for cell in value.__closure__ or ())
            home = self._homes[id(value.__globals__)]
            self._reach.read(value.__code__, home.__name__, home.__package__ or "")
            self._reach.note_texts((value.__defaults__, value.__kwdefaults__))
            made = (value.__code__, home.__name__ if self._own.get(home.__name__) is home else home, cells)
            state = {name: getattr(value, name) for name in (*_FUNCTION_STATE, "__annotations__")}
            return _function, made, state, None, None, set_attributes
        if kind is FunctionType and value.__globals__ is vars(sys.modules["__main__"]):
            self._reach.read(value.__code__, "__main__", "")
        if kind is _CACHED and value.__module__ in self._own_names:
            return _cached, (value.__wrapped__, value.cache_parameters())
        if kind in (PosixPath, PurePosixPath):  # as one text, which a job can tell for a path
            return _path, (kind, str(value))
        if special := reducers.generator(value) or reducers.native(value) or reducers.instance(value, self._own_names):
            return special
        if kind is CodeType:
            self._reach.read(value, "", "")
            self._code_bytes |= {value.co_code, value.co_linetable, value.co_exceptiontable}
            make, parts = self.dispatch_table[CodeType](value)
            return make, tuple(_Verbatim(p) if type(p) is str and p == value.co_filename else p for p in parts)
        reduced = super().reducer_override(value)
        if isinstance(value, type) and isinstance(reduced, tuple) and classes.is_maker(reduced[0].__name__):
            return self._class(value, *reduced)
        return reduced

    def _module(self, module: ModuleType) -> Any:
        if sys.modules.get(module.__name__) is module:
            self._reach.held.add(module.__name__)
            self._reach.modules.add(module.__name__)
            return _installed_module, (module.__name__,)
        self._homes[id(vars(module))] = module  # it was loaded from a path, and no import finds it
        return ModuleType, (module.__name__,), dict(_globals(module)), None, None, set_attributes

    def _class(self, value: type, make: object, arguments: tuple[Any, ...], state: Any, *rest: object) -> Any:
        """Name a class that goes by value, in place of cloudpickle's random id."""
        name = f"{value.__module__}.{value.__qualname__}"
        self._named[name] += 1
        name += f"#{self._named[name]}"
        self._reach.modules.add(value.__module__)
        self.classes[name] = value
        self._reach.classes[id(value)] = value
        begun = (classes.place(value), make, (*arguments[:-2], name, arguments[-1]))
        return _begin_class, begun, (state[0] | classes.repeated(value), classes.members(value)), *rest


def _begin_class(_place: object, make: Callable[..., type], arguments: tuple[Any, ...]) -> type:
    """A job's unpickler has classes.Adopter do this."""
    return make(*arguments)


def _globals(module: ModuleType) -> list[tuple[str, object]]:
    """Leave out what an import makes as well as the caller could."""
    return [(k, v) for k, v in vars(module).copy().items() if k not in _IMPORTS_OWN and type(v) not in _LOCKS]


@dataclass
class _Unsendable:
    reason: str
    kind: str

    def absent(self, imported: object) -> object:
        return _absent(self.reason, type(imported) if _kind(imported) == self.kind else None)


def _kind(value: object) -> str:
    return f"{type(value).__module__}.{type(value).__qualname__}"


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
    late: list[str] = field(default_factory=list)  # the modules that sent code imports when it runs
    environment: dict[str, str] = field(default_factory=dict)
    script: list[str] = field(default_factory=list)  # its globals, if code has it as the module __main__


def _find_sources(reach: _Reach, sources: dict[str, modules.Source], seen: set[str]) -> None:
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
    reach, seen, load = _Reach(), {""}, _Load()
    _Pickler(io.BytesIO(), own, reach).dump(value)
    effects, parsed = Effects({}), 0
    while True:
        while "__subclasses__" in reach.attributes and len(load.subclasses) < len(reach.classes):
            load.subclasses = classes.subclasses(list(reach.classes.values()))
            _Pickler(io.BytesIO(), own, reach).dump(load.subclasses)
        reach.modules |= {name for name in own if reach.has_pickled(name)}
        _find_sources(reach, load.sources, seen)
        if parsed < len(load.sources):
            effects, parsed = Effects({name: load.sources[name].text for name in load.sources}), len(load.sources)
            load.compiled = list(_compiled(effects, own))
            reach.globals.update((name, key) for name, key, *_ in load.compiled)
        found = [(name, key, item) for name in load.sources if name in own for key, item in _globals(own[name])]
        if "__main__" in reach.held:
            load.script = [key for key, _ in _globals(sys.modules["__main__"]) if not key.startswith("__")]
            found += [("__main__", key, vars(sys.modules["__main__"])[key]) for key in load.script]
        new = [(name, key, item) for name, key, item in found if (name, key) not in load.values]
        if not (new := [(name, key, item) for name, key, item in new if reach.has(name, key, item)]):
            break
        for name, key, item in new:
            load.values[name, key] = item
            try:
                _Pickler(io.BytesIO(), own, trial := _Reach()).dump(item)
            except Exception as error:  # from any class's __reduce__, and perhaps never used
                load.values[name, key] = _Unsendable(f"{name}.{key} cannot be sent to a job: {error}", _kind(item))
            else:
                reach.add(trial)
    reach.note_texts([item for item in load.values.values() if _plain(item)])
    load.environment = {name: os.environ[name] for name in sorted(effects.variables(reach.texts) & os.environ.keys())}
    load.late = _with_imports(reach.imports, load.sources)
    return load


def _folder(load: _Load) -> str | None:
    """Return the working folder if a job may need to know it. Otherwise it must not change a task's key."""
    folder = os.getcwd()
    texts = (str(leaf) for leaf in written.leaves([*load.values.values()], 4) if type(leaf) in (str, PosixPath))
    may_change = any("chdir" in source.text for source in load.sources.values())
    return folder if may_change or any(folder + "/" in text for text in texts) else None


def dumps(value: object) -> tuple[bytes, dict[str, type]]:
    """Return what `loads` takes, and the classes that are in it, by their ids."""
    own, out = modules.own_imported(), io.BytesIO()
    last = (value, _behaviors(own))
    with _by_value(own):
        load = _gather(last, own)
        sources, values = load.sources, load.values
        imported = [name for name in own if name in sources]
        for name in imported:
            unnamed = [(key, item) for key, item in _globals(own[name]) if (name, key) not in values]
            values |= {(name, key): item for key, item in written.as_written(own[name], sources[name], unnamed, own)}
        pickler = _Pickler(out, own, _Reach())
        pickler.dump((dict(sorted(sources.items())), imported, _folder(load), load.environment))
        pickler.dump((load.script, load.late, load.compiled, len(values)))
        for name in (*imported, "__main__"):  # one at a time, since making a value may need those before it
            for key, _ in _globals(sys.modules[name]):
                if (name, key) in values:
                    pickler.dump((name, key))
                    pickler.dump(values[name, key])
        order = {id(made): name for name, made in pickler.classes.items()}
        subclasses = sorted(load.subclasses, key=lambda pair: (order.get(id(pair[0]), ""), repr(pair[0])))
        pickler.dump((last, subclasses))
    return out.getvalue(), pickler.classes


class _Unpickler(pickle.Unpickler):
    def __init__(self, data: bytes) -> None:
        super().__init__(io.BytesIO(data))
        self._sets: dict[int, object] = {}
        self.adopter = classes.Adopter()
        self.moved: dict[str, str] = {}
        """The job's paths, by the caller's."""
        self.follows = False
        """Whether what is being loaded gets the job's."""
        self.folders: Folders | None = None
        """Set while the globals of own modules are being loaded."""
        self.withheld: dict[int, tuple[str, object]] = {}
        """The caller's paths, by the ids of what stands for them."""

    def _text(self, text: str) -> object:
        if text in self.moved:
            return self._moved(text)
        if self.folders and (copy := self.folders.copy_of(text)):
            return _Label(
                f"a module holds the path {text}, made after its import, and the job has that file at {copy}: "
                "build the path from __file__ where it is used, and do not keep it",
                text,
            )
        return text

    def _moved(self, text: str) -> object:
        if self.follows:
            return self.moved[text]
        absent = _absent(
            f"an import made the path {text} where tess.map was called, and makes {self.moved[text]} in the job, "
            "and either may be meant: build it inside the function, or import its module there"
        )
        self.withheld[id(absent)] = text, absent
        return absent

    def persistent_load(self, written: Any) -> object:
        if type(written) is not list:
            return self._text(written) if type(written) is str else written
        serial, *made = written
        if made:
            self._sets[serial] = made[0](made[1])
        return self._sets[serial]

    def find_class(self, module: str, name: str) -> Any:
        if type(absent := _installed_module(module)) is Absent:
            return absent
        found = super().find_class(module, name)
        if module.startswith("cloudpickle.") and name == "_class_setstate":
            return functools.partial(self.adopter.finish, found)
        return self.adopter.begin if found is _begin_class else found


def _import(names: list[str], environment: dict[str, str], folders: Folders) -> dict[tuple[str, str], object]:
    """Import own modules, and return the globals that this made."""
    arguments, folder = sys.argv[:], os.getcwd()
    environment = {name: text for name, text in environment.items() if name not in os.environ}
    paths = {name: environment.pop(name) for name, text in environment.copy().items() if folders.is_hidden(text)}
    os.environ.update(environment)
    for name in names:
        importlib.import_module(name)
    sys.argv[:] = arguments
    if not folders.is_working(os.getcwd()):  # the caller did not stay where an import went
        os.chdir(folder)
    os.environ.update(environment)
    for name, text in paths.items():
        if text not in folders.at_home(os.environ.get(name, "")):
            raise RuntimeError(f"the variable {name} has the path {text}, which the job cannot see: give it in env=")
    random.seed()  # or a seed at a module's top would give every job the same numbers
    if "numpy.random" in sys.modules:
        sys.modules["numpy.random"].seed()
    return {
        (name, key): item
        for name in names
        for key, item in _globals(sys.modules[name])
        if not key.startswith("__") and not issubclass(type(item), ModuleType)
    }


def _supersede(module: str, made: Any, sent: object) -> None:
    """Give the caller's values, or none, to an object that an import here may have handed to an installed package."""
    if issubclass(type(made), type) and made.__module__ == module:
        for key, item in vars(made).copy().items():
            if not key.startswith("_") and not callable(item) and not hasattr(type(item), "__get__"):
                with suppress(AttributeError, TypeError):  # as an Enum's members are fixed
                    setattr(made, key, sent if issubclass(type(sent), Absent) else getattr(sent, key))
    elif type(made) is type(sent) is FunctionType and made.__module__ == module:
        set_attributes(made, {name: getattr(sent, name) for name in ("__defaults__", "__kwdefaults__")})


def _same(made: Any, sent: Any, folders: Folders, withheld: dict[int, tuple[str, object]]) -> bool:
    if id(sent) in withheld:
        return withheld[id(sent)][0] in folders.at_home(str(made))
    if type(made) is type(sent) and type(made) in (str, PosixPath):
        return not folders.at_home(str(made)).isdisjoint(folders.at_home(str(sent)))
    if type(made) is type(sent) and type(made) in (list, tuple) and len(made) == len(sent):
        return all(_same(*pair, folders, withheld) for pair in zip(made, sent, strict=True))
    if type(made) is type(sent) is dict and made.keys() == sent.keys():
        return all(_same(made[key], sent[key], folders, withheld) for key in made)
    with suppress(Exception):  # from any class's __eq__, as an array's
        if type(made) is type(sent) and made == sent:
            return True
    with suppress(Exception):  # from any class's __reduce__
        files = io.BytesIO(), io.BytesIO()
        for file, value in zip(files, (made, sent), strict=True):
            _Pickler(file, {}, _Reach()).dump(value)
        return files[0].getvalue() == files[1].getvalue()
    return False


def _look_up(values: dict[tuple[str, str], Any], name: str, key: str, *attribute: str) -> object:
    value = values.get((name, key))
    return getattr(value, attribute[0], None) if attribute else value


def loads(data: bytes) -> tuple[Any, dict[str, type]]:
    """Set up the own modules in this process, and return the value and the classes that came with it."""
    unpickler = _Unpickler(data)
    sources, imported, working, environment = unpickler.load()
    script, late, compiled, count = unpickler.load()
    sys.meta_path.insert(0, importer := modules.Importer(sources))
    folders = Folders(sources, importer.copies, working)
    made = _import(imported, environment, folders)
    declared = {names: _look_up(made, *names) for names in compiled if names[:2] in made}
    unpickler.moved, unpickler.adopter.modules = folders.moved(made.values(), imported), imported
    sent: dict[tuple[str, str], Any] = {}
    contents: list[tuple[Any, Any]] = []
    for _ in range(count):
        name, key = unpickler.load()
        unpickler.follows, unpickler.folders = name in late, folders if name in imported else None
        if type(item := unpickler.load()) is _Unsendable:
            item = item.absent(made.get((name, key)))
        vars(sys.modules[name])[key] = sent[name, key] = item
        if type(item) in (list, dict, set):
            contents.append((item, item.copy()))
    unpickler.follows, unpickler.folders = False, None
    (value, behaviors), subclasses = unpickler.load()
    for item, content in contents:  # an object may have registered itself again as it was made
        if len(item) != len(content):
            item.clear()
            (item.extend if type(item) is list else item.update)(content)
    for name, key in (*made, *(("__main__", key) for key in script)):
        if (name, key) not in sent:
            sent[name, key] = _absent(f"{name}.{key} was not sent to the job, since no code that was sent names it")
    for (name, key), item in sent.items():
        vars(sys.modules[name])[key] = item
    for names, item in declared.items():
        is_known = id(theirs := sent[names[:2]]) in unpickler.withheld or not issubclass(type(theirs), Absent)
        if is_known and not _same(item, _look_up(sent, *names), folders, unpickler.withheld):
            raise RuntimeError(
                f"{'.'.join(names)} goes into C++ at import, and the job's import gave it another value than the "
                "caller's: declare the C++ inside the function, put what the import reads in send= or env=, "
                "or sort a set that it is made from"
            )
    adopted = set(map(id, unpickler.adopter.classes.values()))
    for (name, key), item in made.items():
        if id(item) not in adopted:
            _supersede(name, item, sent[name, key])
    if subclasses:
        classes.match_subclasses(subclasses)
    if behaviors:
        importlib.import_module("awkward").behavior.update(behaviors)
    _kept.append(subclasses)
    return value, unpickler.adopter.classes
