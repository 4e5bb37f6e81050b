"""Reads what jobs have pickled, without changing any class that the reader already has."""

import functools
import io
import pickle
from collections.abc import Callable
from typing import Any

from tess.classes import is_maker


class Reader(pickle.Unpickler):
    """Left alone, cloudpickle would replace a known class's methods with copies that have the job's globals."""

    def __init__(self, data: bytes, classes: dict[str, type]) -> None:
        """`classes` has those that were sent, by their ids, and gains any other."""
        super().__init__(io.BytesIO(data))
        self._classes = classes
        self._new: list[type] = []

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
