"""Keeps one copy of each own class in a job: the one that the job's import made, with the caller's attributes.

So its subclasses, and whatever it was registered with, belong to the class that the function has.
"""

import gc
import sys
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import contextmanager, suppress
from enum import EnumType
from types import FunctionType, MemberDescriptorType, ModuleType
from typing import Any

from cloudpickle.cloudpickle import _lookup_class_or_track


def is_maker(name: str) -> bool:
    """Tell cloudpickle's functions that begin a class. The last argument but one of each is the class's id."""
    return name in ("_make_skeleton_class", "_make_skeleton_enum")


def _namesakes(base: type, module: str, name: str) -> list[type]:
    """Return a base's subclasses of one name, the newest first. A function or a reload may have made several."""
    return [c for c in reversed(type.__subclasses__(base)) if c.__qualname__ == name and c.__module__ == module]


def place(value: type) -> tuple[Any, ...]:
    """Return what finds a class among those that an import of its module makes."""
    age = _namesakes(value.__bases__[0], value.__module__, value.__qualname__).index(value)
    return value.__module__, value.__qualname__, age, type(value), value.__bases__, _shape(value)


def _shape(value: type) -> object:
    """Return what cannot be changed once a class is made."""
    if isinstance(value, EnumType):
        return [(name, member.value) for name, member in vars(value)["_member_map_"].items()]
    return sorted(name for name, item in vars(value).items() if type(item) is MemberDescriptorType)


def _fits(value: type, *wanted: object) -> bool:
    with suppress(Exception):  # from the __eq__ of an Enum's values, as an array's
        return (type(value), value.__bases__, _shape(value)) == wanted
    return False


def repeated(value: type) -> dict[str, object]:
    """Return the attributes that a class sets to what a base has. cloudpickle takes them for inherited."""
    return {
        name: item
        for name, item in sorted(vars(value).items())
        if any(name in vars(base) and vars(base)[name] is item for base in value.__bases__)
        and not (isinstance(value, EnumType) and name.endswith("_"))
    }


def members(value: type) -> dict[str, dict[str, object]]:
    """Return the attributes of an Enum's members, which cloudpickle leaves out."""
    found = vars(value)["_member_map_"] if isinstance(value, EnumType) else {}
    return {name: {k: v for k, v in vars(member).items() if not k.endswith("_")} for name, member in found.items()}


def subclasses(bases: Iterable[type]) -> list[tuple[type, list[type]]]:
    gc.collect()  # a class that nothing refers to is listed until then
    return [(base, type.__subclasses__(base)) for base in bases]


def match_subclasses(theirs: list[tuple[type, list[type]]]) -> None:
    """Give each class the caller's subclasses in the caller's order, or fail."""
    for (_, wanted), (_, found) in zip(theirs, subclasses(base for base, _ in theirs), strict=True):
        for subclass in wanted if found != wanted else []:
            subclass.__bases__ = subclass.__bases__  # which lists it last
    for (base, wanted), (_, found) in zip(theirs, subclasses(base for base, _ in theirs), strict=True):
        if found != wanted:
            raise RuntimeError(
                f"{base.__module__}.{base.__qualname__} has the subclasses {[c.__name__ for c in found]} "
                f"in the job, and {[c.__name__ for c in wanted]} where tess.map was called"
            )


def _is_a_packages(marker: object, own: Container[str]) -> bool:
    """Tell an object that a package's class has, as law's decorators leave. A copy would not be the same."""
    modules = (module for name, module in sys.modules.copy().items() if name not in own and type(module) is ModuleType)
    kinds = {id(item): item for module in modules for item in vars(module).values() if issubclass(type(item), type)}
    return any(item is marker and kind.__module__ not in own for kind in kinds.values() for item in vars(kind).values())


class Adopter:
    """Takes the place of cloudpickle's functions that make a class."""

    def __init__(self) -> None:
        self.modules: list[str] = []
        """The own ones that were imported. No other's classes are changed."""
        self.classes: dict[str, type] = {}  # those that were sent, by their ids
        self._made: list[type] = []

    def begin(self, where: tuple[Any, ...], make: Callable[..., type], arguments: tuple[Any, ...]) -> type:
        module, name, age, kind, bases, shape = where
        imported = [c for c in _namesakes(bases[0], module, name) if c not in self._made]
        found = imported[age] if module in self.modules and age < len(imported) else None
        if found is not None and _fits(found, kind, bases, shape):
            _lookup_class_or_track(arguments[-2], found)
        else:
            with self._without_hooks(kind, bases):
                self._made.append(found := make(*arguments))
        self.classes[arguments[-2]] = found
        return found

    @contextmanager
    def _without_hooks(self, kind: type, bases: tuple[type, ...]) -> Iterator[None]:
        """The user's hooks have run at home, on the whole class, and what they did is sent."""
        hooks = [(c, "__init_subclass__") for base in bases for c in base.__mro__]
        hooks += [(c, name) for c in kind.__mro__ for name in ("__new__", "__init__")]
        own = {(c, name): vars(c)[name] for c, name in hooks if name in vars(c) and c in self.classes.values()}
        for c, name in own:
            type.__delattr__(c, name)
        try:
            yield
        finally:
            for (c, name), hook in own.items():
                type.__setattr__(c, name, hook)

    def finish(self, set_state: Callable[..., type], value: type, state: tuple[dict[str, object], Any]) -> type:
        attributes, by_member = state
        if isinstance(value, EnumType):
            for name, member in vars(value)["_member_map_"].items():
                attributes.pop(name, None)  # an alias
                vars(member).update(by_member[name])
        elif value not in self._made:
            for name, item in vars(value).copy().items():
                is_pythons = name.startswith(("__", "_abc_")) or type(item) is MemberDescriptorType
                if name not in attributes and (type(item) is FunctionType or not is_pythons):
                    type.__delattr__(value, name)
                elif type(item) is type(attributes.get(name)) is object and _is_a_packages(item, self.modules):
                    attributes[name] = item
        return set_state(value, (attributes, {}))
