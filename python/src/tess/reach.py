"""What sent code may use, found from its byte code, and what can be told of the rest without sending it."""

import hashlib
import inspect
import re
import sys
from collections.abc import Container, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import islice
from types import CodeType, ModuleType
from typing import Any

from tess import modules

# Code that has one of these names may reach any global of its own module, or of one that it holds.
_OWN_REFLECTION = {"globals", "eval", "exec"}
_REFLECTION = {"getattr", "hasattr", "vars", "dir", "getmembers", "__dict__"}


@dataclass
class Reach:
    """What pickled code may use."""

    modules: set[str] = field(default_factory=set)
    held: set[str] = field(default_factory=set)  # those of them that it has as objects
    files: set[str] = field(default_factory=set)  # from which its code was compiled
    functions: set[str] = field(default_factory=set)  # the names of that code
    attributes: set[str] = field(default_factory=set)
    globals: set[tuple[str, str]] = field(default_factory=set)
    texts: set[str] = field(default_factory=set)  # its literals
    classes: dict[int, type] = field(default_factory=dict)  # those that go by value
    pickles: set[bytes] = field(default_factory=set)
    packages: set[str] = field(default_factory=set)  # those of its modules, functions and objects

    def read(self, code: CodeType, home: str, package: str) -> None:
        for name in modules.imports(code, package):
            while name:
                self.held.add(name)
                name = name.rpartition(".")[0]
        mentions = set(modules.mentions(code))
        texts = {text for text in literals(code) if type(text) is str}
        self.texts |= texts
        self.files.add(modules.file_of(code))
        self.functions.add(code.co_name)
        if mentions & {("modules", False), ("modules", True), ("import_module", False), ("import_module", True)}:
            self.held |= {text for text in texts if text in sys.modules}
            if ("__name__", True) in mentions or ("__module__", False) in mentions:
                self.held.add(home)
        self.modules |= self.held | {home}
        self.packages |= {name.partition(".")[0] for name in self.held}
        for name, is_global in mentions:
            if is_global:
                self.globals.add((home, name))
            if not is_global or name in _REFLECTION | _OWN_REFLECTION:
                self.attributes.add(name)

    def note_texts(self, value: object) -> None:
        self.texts.update(leaf for leaf in leaves(value) if type(leaf) is str)

    def add(self, other: "Reach") -> None:
        for name, found in vars(other).items():
            getattr(self, name).update(found)

    def has(self, module: str, name: str, value: object) -> bool:
        if id(value) in self.classes or (issubclass(type(value), type) and self.has_pickled(module, name)):
            return True
        if module == "__main__":
            return name in self.attributes or name in self.texts
        # Hooks that an import installs, and format strings, read settings that no sent code names.
        if module in self.held and (is_plain(value) or name == "__getattr__"):
            return True
        if any((module, word) in self.globals for word in (name, *_OWN_REFLECTION)):
            return True
        return module in self.held and not self.attributes.isdisjoint({name, *_REFLECTION, *_OWN_REFLECTION})

    def may_read_from_outside(self, module: str, name: str) -> bool:
        return module in self.held and (name in self.texts or not self.attributes.isdisjoint({name, *_REFLECTION}))

    def has_pickled(self, *names: str) -> bool:
        return any(all(name.encode() in data for name in names) for data in self.pickles)


def is_constant(value: object) -> bool:
    if type(value) is tuple:
        return all(map(is_constant, value))
    return type(value) in (str, int, float, bool, type(None))


def is_plain(value: Any, depth: int = 5) -> bool:
    """Tell numbers and texts, and the usual collections of them."""
    if type(value) in (dict, list, set, frozenset, tuple):
        items = [*value, *value.values()] if type(value) is dict else value
        return depth > 0 and all(is_plain(item, depth - 1) for item in items)
    return is_constant(value)


def leaves(value: Any, depth: int = 10) -> Iterator[Any]:
    if type(value) in (dict, list, set, frozenset, tuple) and depth > 0:
        for item in [*value, *value.values()] if type(value) is dict else value:
            yield from leaves(item, depth - 1)
    else:
        yield value.pattern if type(value) is re.Pattern else value


def literals(code: CodeType) -> Iterator[object]:
    for leaf in leaves(code.co_consts):
        yield from literals(leaf) if type(leaf) is CodeType else [leaf]


def digest(value: object, stand_ins: Iterable[tuple[str, str]] = ()) -> str:
    """Return what stays the same in another process that has the same data, whatever the order of its sets."""
    text = repr(vars(value) if type(value).__repr__ is object.__repr__ and hasattr(value, "__dict__") else value)
    for here, there in stand_ins:
        text = text.replace(here, there)
    return hashlib.sha256(repr(sorted(re.findall(r"\w+|\S", re.sub(r" at 0x\w+", "", text)))).encode()).hexdigest()


def look_up(module: str, name: str, own: Container[str]) -> object:
    """Return the data that an own module has under a name with dots, or None."""
    value: object = sys.modules[module]
    for key in name.split("."):
        is_foreign = isinstance(value, ModuleType) and value.__name__ not in own
        value = None if is_foreign else inspect.getattr_static(value, key, None)
    is_code = callable(value) or hasattr(type(value), "__get__") or hasattr(type(value), "__cpp_name__")
    return None if is_code or isinstance(value, ModuleType) else value


def as_written(source: modules.Source, items: Iterable[tuple[str, Any]]) -> Iterator[tuple[str, object]]:
    """Yield the globals that are made of their source's literals, and so may travel though no code names them.

    A hook that an import installs may read them. A password or a time that was read at home is never among them.
    """
    known = {None, True, False, *literals(source.code())}
    for key, item in items:
        found = list(islice(leaves(item), len(source.text) + 1))
        is_simple = all(type(leaf) in (str, bytes, int, float, bool, type(None)) for leaf in found)
        if len(found) <= len(source.text) and is_simple and known.issuperset(found):
            yield key, item
