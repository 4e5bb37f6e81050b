"""Gives each call a new copy of an object, as the tools do that unpickle it for each."""

import io
import pickle
from typing import Any

import cloudpickle

from tess import kept, modules
from tess.generators import kind_of


class _Writer(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, shared: dict[int, object]) -> None:
        self.file, self._shared = io.BytesIO(), shared
        super().__init__(self.file)

    def persistent_id(self, value: object) -> int | None:
        if issubclass(type(value), kept.Absent) or kept.is_lost_by_root(value) or kind_of(type(value)):
            self._shared[id(value)] = value
        return id(value) if id(value) in self._shared else None


class Mould:
    """An object as it is now. Its copies share what cannot be pickled, and generators, whose use must show."""

    def __init__(self, value: object) -> None:
        self._shared: dict[int, object] = {}
        try:
            self._data = self._dumps(value)
        except Exception:  # from any class's __reduce__
            for part, _ in kept.find("", value, modules.own_imported(), self._dumps):
                self._shared[id(part)] = part
            self._data = self._dumps(value)

    def _dumps(self, value: object) -> bytes:
        (writer := _Writer(self._shared)).dump(value)
        return writer.file.getvalue()

    def copy(self) -> Any:
        shared = self._shared

        class Reader(pickle.Unpickler):
            def persistent_load(self, key: int) -> object:
                return shared[key]

        return Reader(io.BytesIO(self._data)).load()
