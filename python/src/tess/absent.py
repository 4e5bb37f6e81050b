"""What stands in a job for a value that could not come."""

import importlib
import os
import sys
import traceback
from dataclasses import dataclass
from pathlib import PurePath
from typing import Any, ClassVar, NoReturn, Self

from tess.view import notes


class Absent:
    """Stands for a value that a job cannot have. Any use of it fails with the reason."""

    def __init__(self, reason: str, kind: type | None = None) -> None:
        self.__dict__.update(_reason=reason, _kind=kind)

    def _fail(self) -> NoReturn:
        raise RuntimeError(self.__dict__["_reason"])

    def _use(self, *_arguments: object, **_options: object) -> NoReturn:
        self._fail()

    __getattr__ = __setattr__ = __call__ = __bool__ = __len__ = __iter__ = __contains__ = __getitem__ = _use
    __eq__ = __ne__ = __hash__ = __str__ = __format__ = __enter__ = __exit__ = __mro_entries__ = __reduce_ex__ = _use
    __fspath__ = _use

    def __getattribute__(self, name: str) -> Any:
        if name == "__class__":  # which isinstance asks for
            return self.__dict__["_kind"] or self._fail()
        return super().__getattribute__(name)


class AbsentPath(Absent):
    """Stands for a path. Code that opens one often catches any error, so its use is noted for result() as well."""

    def _fail(self) -> NoReturn:
        frame = sys._getframe(1)
        while frame.f_back and frame.f_globals is globals():
            frame = frame.f_back
        calls = {(outer.f_globals.get("__name__"), outer.f_code.co_name) for outer, _ in traceback.walk_stack(frame)}
        is_logged = not calls.isdisjoint({("logging", "getMessage"), ("logging", "handleError")})
        if not is_logged and frame.f_globals.get("__name__") not in ("logging", "traceback"):  # only a message is lost
            notes.refusals.add(self.__dict__["_reason"])
        super()._fail()

    __add__ = __radd__ = __truediv__ = __mod__ = __lt__ = __gt__ = Absent._use


class Label(AbsentPath):
    """A caller's path at which compiled code would find nothing. It can be a key, be returned, and give its name."""

    reasons: ClassVar[set[str]] = set()

    def __init__(self, value: str | PurePath) -> None:
        advice = "use the file's relative name, or build the path from __file__ where it is used"
        super().__init__(
            f"{value} is the caller's path, which compiled code cannot open in the job: {advice}", type(value)
        )
        self.__dict__["value"] = value
        Label.reasons.add(self.__dict__["_reason"])

    def __eq__(self, other: object) -> Any:  # type: ignore[override]
        return self.value == other

    def __ne__(self, other: object) -> Any:  # type: ignore[override]
        return self.value != other

    def __hash__(self) -> int:  # type: ignore[override]
        return hash(self.value)

    def __bool__(self) -> bool:  # type: ignore[override]
        return True

    def __getattr__(self, name: str) -> Any:  # type: ignore[override]
        return getattr(self.value, name) if name in ("name", "stem", "suffix") else self._fail()

    def __fspath__(self) -> str:  # type: ignore[override]
        return str(self.value) if sys._getframe(1).f_code is os.path.basename.__code__ else self._fail()

    def __reduce_ex__(self, _protocol: object) -> Any:  # type: ignore[override]
        return type(self.value), (str(self.value),)

    def __copy__(self, *_memo: object) -> Self:
        return self

    __deepcopy__ = __copy__
    __repr__ = Absent._use


def absent_for(reason: str, kind: type | None = None, base: type[Absent] = Absent) -> object:
    return type(f"<{reason}>", (base,), {})(reason, kind)  # a TypeError tells only the class


def installed_module(name: str) -> object:
    try:
        return importlib.import_module(name)
    except ImportError as error:
        return Absent(f"the job cannot import {name}: {error}")


@dataclass
class Unsendable:
    reason: str
    kind: str

    def absent(self, imported: object) -> object:
        return absent_for(self.reason, type(imported) if kind_name(imported) == self.kind else None)


def kind_name(value: object) -> str:
    return f"{type(value).__module__}.{type(value).__qualname__}"
