"""Paths that an own module's import computes, and that therefore differ between the caller and a job."""

import gc
import os
import sys
from collections.abc import Callable, Iterable, Iterator
from operator import methodcaller
from pathlib import Path, PurePath
from types import CodeType, ModuleType

from tess.modules import Source


def _texts(values: Iterable[object], own: Iterable[str]) -> Iterator[str]:
    """Yield the texts and paths that values hold, without following them into modules or installed classes."""
    waiting = list(values)
    seen = {id(vars(module)) for module in sys.modules.copy().values() if type(module) is ModuleType}
    while waiting:
        kind = type(value := waiting.pop())
        if kind is str or issubclass(kind, PurePath):
            yield str(value)
        elif gc.is_tracked(value) or kind in (dict, tuple):
            is_installed = issubclass(kind, type) and value.__module__ not in own
            if id(value) not in seen and not is_installed and not issubclass(kind, ModuleType | CodeType):
                seen.add(id(value))
                waiting += gc.get_referents(value)
                waiting += dict.keys(value) if issubclass(kind, dict) else []  # type: ignore[arg-type]


class Folders:
    """The caller's folders, and the job's that stand for them."""

    def __init__(self, sources: dict[str, Source], copies: dict[str, str], working: str | None) -> None:
        """`copies` has the job's files of own modules, and `working` is the caller's folder."""
        self._working = [(working, os.getcwd())] if working else []
        inside = [source.file for source in sources.values() if (source.file or "").startswith(f"{working}/")]
        self._sees_working = all(os.path.isfile(file) for file in inside if file)
        self._roots: list[tuple[str, str]] = []
        self._hidden: list[tuple[str, str]] = []  # those of the roots where the job does not see the caller's files
        self._start = os.getcwd()
        for name, copy in copies.items():
            source = sources[name]
            depth = name.count(".") + source.is_package
            here = str(Path(copy).absolute().parents[depth])
            for file in map(Path, (source.file or "", source.real_file)):
                if depth + 1 < len(file.parents) and (home := str(file.parents[depth])) != here:
                    self._roots.append((home, here))
                    self._hidden += [] if os.path.isfile(file) else [(home, here)]

    def at_home(self, text: str) -> set[str]:
        """Return what a text with the job's paths in it may have been at home."""
        return {spell(text) for spell in self.spellings()}

    def spellings(self) -> list[Callable[[str], str]]:
        """Return the ways to put a caller's folder for the job's in a text."""
        return [str, *(methodcaller("replace", here, home) for home, here in {*self._roots, *self._working})]

    def is_working(self, folder: str) -> bool:
        """Tell the caller's working folder or the job's copy of it, from any other and from a mere namesake."""
        return any(self._sees_working if folder == home else home in self.at_home(folder) for home, _ in self._working)

    def is_hidden(self, text: str) -> bool:
        """Tell whether a text has the caller's folder of a module, which the job has elsewhere."""
        return any(home + "/" in text + "/" for home, _ in self._hidden)

    def beside(self) -> list[str]:
        """Return the caller's folders of the modules that were sent, for which the job's own folder stands."""
        return sorted({home for home, here in self._roots if here == self._start})

    def copies(self, sent: dict[str, str]) -> dict[str, str]:
        """Return the job's files and folders by the caller's: those that were sent, and modules' in the software."""
        installed = {home: here for home, here in self._hidden if here != self._start}
        return {home: os.path.join(self._start, name) for home, name in sent.items()} | installed

    def moved(self, made: Iterable[object], own: Iterable[str]) -> dict[str, str]:
        """Return the paths that the job's imports made, by the caller's ones, where those lead nowhere."""
        found: dict[str, str] = {}
        hidden = set(self._hidden)
        for text in set(_texts(made, set(own)) if hidden or self._working else []):
            found |= {text.replace(here, home): text for home, here in hidden if here in text}
            for home, here in self._working:
                theirs = home + text.removeprefix(here)
                if text.startswith(here + "/") and os.path.exists(text) and not os.path.exists(theirs):
                    found[theirs] = text
        return found
