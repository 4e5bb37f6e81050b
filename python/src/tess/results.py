"""Pickles what jobs return, and reads it without changing any class that the reader already has."""

import functools
import glob
import io
import json
import pickle
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import cloudpickle

from tess import joins, kept, loading, modules, reach, reducers
from tess.classes import is_maker
from tess.command import Refusal
from tess.witness import Evidence


class Writer(cloudpickle.Pickler):  # type: ignore[misc]
    """Pickle calls __new__ with no arguments, at which a class that keeps its objects gives another one."""

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file)
        self.apart: set[type] = set()  # the classes whose objects are made without their __new__

    def reducer_override(self, value: Any) -> Any:
        kind: Any = type(value)
        if issubclass(kind, joins.Declared):
            raise Refusal(f"tess.{kind.__name__} must be the answer, or a value in its dictionaries")
        if reduced := reducers.container(value) or reducers.arrow_type(value):
            return reduced
        if instead := kept.damage_by_root(value):
            raise pickle.PicklingError(f"ROOT would not bring all of a {kind.__cpp_name__} home: return {instead}")
        reduced = reducers.instance(value, _own())
        if not reduced or _gives_arguments(kind):
            return super().reducer_override(value)
        if len(reduced[1]) == 2:  # its base and its class, and not a value such as an int's
            with suppress(Exception):  # from any class's __new__
                if _is_made_anew(kind) or kind.__new__(kind) is value:
                    return super().reducer_override(value)
        self.apart.add(kind)
        return reduced


def _gives_arguments(kind: type) -> bool:
    own = (c for c in kind.__mro__ if c.__module__ in _own())
    return any(name in vars(c) for c in own for name in ("__getnewargs__", "__getnewargs_ex__"))


@functools.cache
def _own() -> set[str]:
    return {*modules.own_imported(), "__main__"}


@functools.cache
def _is_made_anew(kind: type) -> bool:
    return reducers.unshared(kind) is not None


class _KeyChecker(Writer):
    """Refuses keys that are told apart by identity, which the copies from two jobs do not share."""

    def __init__(self, kinds: set[type]) -> None:
        super().__init__(io.BytesIO())
        self._kinds = kinds

    def persistent_id(self, value: Any) -> None:
        keys = reach.leaves(list(value)) if issubclass(type(value), dict | set | frozenset) else []
        for kind in self._kinds.intersection(map(type, keys)):
            raise pickle.PicklingError(
                f"the result has a {kind.__qualname__} as a key, and its copies would not be equal: "
                "give the class __getnewargs__, or __eq__ and __hash__"
            )


def dumps(value: object, evidence: Evidence | None = None) -> bytes:
    """Return a pickle of the value. Two more follow for the evidence; release 0.6 wrote and reads the first."""
    (writer := Writer(file := io.BytesIO())).dump(value)
    if by_identity := {kind for kind in writer.apart if kind.__hash__ is vars(object)["__hash__"]}:
        _KeyChecker(by_identity).dump(value)
    for part in ("[]", evidence.dumps()) if evidence else ():
        pickle.dump(part, file)  # each is one object, since a reader's memo goes on from the first pickle
    return file.getvalue()


def _evidence(load: Callable[[], Any]) -> Evidence:
    """Return what follows the value, once that is loaded."""
    found = Evidence()
    with suppress(EOFError):
        for path, inode, names in json.loads(load()):  # the paths and patterns that jobs of 0.6 did not find
            if names <= 0 and inode in (0, -1):
                pattern = path if inode else glob.escape(path) + "/*" * (names == 0)
                found.lacks.add((pattern, frozenset(), 0))
            elif inode == -2:
                found.gaps.add(f"a job caught this error: {path}")
        found = Evidence.loads(load())
    return found


class Reader(pickle.Unpickler):
    """Left alone, cloudpickle would replace a known class's methods with copies that have the job's globals."""

    def __init__(self, data: bytes, classes: dict[str, type]) -> None:
        """`classes` has those that were sent, by their ids, and gains any other."""
        super().__init__(io.BytesIO(data))
        self._classes = classes
        self._new: list[type] = []

    def evidence(self) -> Evidence:
        return _evidence(self.load)

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if module.startswith("cloudpickle.") and is_maker(name):
            return functools.partial(self._begin, found)
        if module.startswith("cloudpickle.") and name == "_class_setstate":
            return lambda made, state: found(made, state) if made in self._new else made
        return found

    def _begin(self, make: Callable[..., type], *arguments: Any) -> type:
        *shape, name, extra = arguments
        if name not in self._classes:
            self._classes[name] = make(*shape, None, extra)
            self._new.append(self._classes[name])
        return self._classes[name]


class _AsData(loading.Loader):
    def evidence(self) -> Evidence:
        return _evidence(self.load_unchecked)


def from_job(data: bytes, classes: dict[str, type]) -> Reader | _AsData:
    """Return the reader for a session. A job itself is on a borrowed machine, and reads with a Reader."""
    return (Reader if loading.is_trusting() else _AsData)(data, classes)


def parts(
    file: Path, classes: dict[str, type], evidence: Evidence, opened: Callable[..., Any] = from_job
) -> list[joins.Part]:
    """Return the one part in a map's output, or none, and add to the evidence."""
    values, own = (reader := opened(file.read_bytes(), classes)).load(), reader.evidence()
    evidence.add(own)
    return [joins.Part(value, joins.as_in_0_8(value) if own.rule is None else own.rule) for value in values]
