"""What stands in a job for a value that could not come."""

import importlib
from dataclasses import dataclass
from typing import Any, NoReturn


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


def absent_for(reason: str, kind: type | None = None) -> object:
    return type(f"<{reason}>", (Absent,), {})(reason, kind)  # a TypeError tells only the class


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
