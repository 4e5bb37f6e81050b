"""What the function of tess.map may know of the events that it is given."""

import functools
import inspect
import json
import os
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from tess.command import Error

_PRIME, _STRIDE = 2**32 - 5, 2654435761


@dataclass(frozen=True)
class Chunk:
    """A range of one file's entries. Make one yourself to try a function at home."""

    dataset: str = ""
    meta: dict[str, str] = field(default_factory=dict)
    """The dataset's, from `tess dataset add --meta`. Every value is text."""
    path: str = ""
    """The file's in the archive, or TASK.JOB/NAME for an output."""
    url: str = ""
    """Where the job can read the file."""
    first: int = 0
    last: int = 0
    """The entry after the range."""
    labels: dict[str, str] = field(default_factory=dict)
    """The variation, from `each`."""
    inputs: dict[str, Any] = field(default_factory=dict)
    """By name, the path of each `with_`, or a list if it has several files, and the URL of each friend."""
    file_seed: int | None = field(default=0, repr=False)
    entropy: tuple[int, ...] = field(default=(), repr=False)

    @functools.cached_property
    def rng(self) -> Any:
        """A numpy Generator whose stream no other range of any task has. Two ranges may share a `seed`."""
        import numpy as np

        return np.random.default_rng([self.seed, self.first, *self.entropy])

    @property
    def seed(self) -> int:
        """A number of 32 bits, never 0, that depends only on the task, the job, the file and `first`."""
        if self.file_seed is None:
            raise Error("a task with reuse=True has no seeds, since no two tasks may share one: seed from the events")
        return (self.file_seed * _STRIDE + self.first) * _STRIDE % _PRIME + 1


def is_wanted(fn: Callable[..., Any]) -> bool:
    """Say whether a function has a parameter `chunk` after its first, and has not been given that."""
    try:
        return "chunk" in [*inspect.signature(fn).parameters][1:] and not (
            isinstance(fn, functools.partial) and "chunk" in fn.keywords
        )
    except (TypeError, ValueError):  # as for len
        return False


def of_step(url: str, words: Sequence[str]) -> tuple[Chunk, dict[str, str]]:
    """Read {tess.step} and NAME=FILE for each second input. Return a chunk with no range, and the friends' trees."""
    about = json.loads(words[0]) if words else {}
    files: dict[str, list[str]] = {}
    for name, _, file in (word.partition("=") for word in words[1:]):
        files.setdefault(name, []).append(file)
    known = {name: about[name] for name in ("dataset", "meta", "labels", "path") if name in about}
    inputs = {name: some[0] if len(some) == 1 else some for name, some in files.items()}
    known["entropy"] = tuple(about.get("entropy", ()))
    return Chunk(**known, url=url, inputs=inputs, file_seed=about.get("file_seed")), about.get("trees", {})


def at_home(chunk: Chunk, folder: str) -> Chunk:
    """Return a chunk whose `with_` are in the folder that `tess get-with` has filled. Friends keep their URLs."""

    def moved(name: str, file: Any) -> Any:
        if isinstance(file, list):
            return [moved(name, path) for path in file]
        return os.path.join(folder, name, file.partition(f"/with/{name}/")[2]) if os.path.isabs(file) else file

    return replace(chunk, inputs={name: moved(name, file) for name, file in chunk.inputs.items()})
