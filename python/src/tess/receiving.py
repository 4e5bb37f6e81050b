"""Sets up in a job what sending.dumps has written, and fails where the job cannot be like the caller."""

import functools
import importlib
import io
import os
import pickle
import random
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import PosixPath
from types import FunctionType, ModuleType
from typing import Any, NoReturn

from tess import classes, digests, files, modules, settings
from tess.absent import Absent, AbsentPath, Label, Unsendable, absent_for, installed_module
from tess.modules import globals_of
from tess.paths import Folders
from tess.pickler import Pickler, begin_class
from tess.reach import Reach, is_plain
from tess.reducers import set_attributes
from tess.view import View, notes

_kept: list[object] = []  # subclasses, which their base does not keep alive


class _Unpickler(pickle.Unpickler):
    def __init__(self, data: bytes) -> None:
        super().__init__(io.BytesIO(data))
        self._sets: dict[int, object] = {}
        self.adopter = classes.Adopter()
        self.moved: dict[str, str] = {}
        """The job's paths, by the caller's."""
        self.follows = False
        """Whether what is being loaded gets the job's."""
        self.is_ambiguous = False
        """Whether the code may mix the job's paths with the caller's."""
        self.is_native = False
        """Whether it may open one without Python."""
        self.is_label: Callable[[str], bool] = lambda _: False
        """Tells the texts that must not reach compiled code."""
        self.withheld: dict[int, tuple[str, object]] = {}
        """The caller's paths, by the ids of what stands for them."""

    def _moved(self, text: str) -> object:
        if self.follows:
            return self.moved[text]
        if not self.is_ambiguous:
            return Label(text) if self.is_native else text
        absent = absent_for(
            f"an import made the path {text} where tess.map was called, and makes {self.moved[text]} in the job, "
            "and either may be meant: build it inside the function, or import its module there",
            base=AbsentPath,
        )
        self.withheld[id(absent)] = text, absent
        return absent

    def persistent_load(self, written: Any) -> object:
        if type(written) is str:
            notes.named(written)
            if written in self.moved:
                return self._moved(written)
        if type(written) is not list:
            return Label(written) if type(written) is str and self.is_label(written) else written
        serial, *made = written
        if made:
            self._sets[serial] = made[0](*made[1:])
        return self._sets[serial]

    def find_class(self, module: str, name: str) -> Any:
        if type(absent := installed_module(module)) is Absent:
            return absent
        found = super().find_class(module, name)
        if module.startswith("cloudpickle.") and name == "_class_setstate":
            return functools.partial(self.adopter.finish, found)
        return self.adopter.begin if found is begin_class else found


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
        for key, item in globals_of(sys.modules[name])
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


def _same(made: Any, sent: Any, folders: Folders, withheld: dict[int, tuple[str, object]], ordered: bool) -> bool:
    sent = sent.value if type(sent) is Label else sent
    if id(sent) in withheld:
        return withheld[id(sent)][0] in folders.at_home(str(made))
    if type(made) is type(sent) and type(made) in (str, PosixPath):
        return not folders.at_home(str(made)).isdisjoint(folders.at_home(str(sent)))
    if type(made) is type(sent) and type(made) in (list, tuple) and len(made) == len(sent):
        return all(_same(*pair, folders, withheld, ordered) for pair in zip(made, sent, strict=True))
    if type(made) is type(sent) is dict and made.keys() == sent.keys():
        is_reordered = ordered and list(made) != list(sent)
        return not is_reordered and all(_same(made[key], sent[key], folders, withheld, ordered) for key in made)
    with suppress(Exception):  # from any class's __eq__, as an array's
        if (type(made) is type(sent) or type(made) in (set, frozenset)) and made == sent:
            return True
    with suppress(Exception):  # from any class's __reduce__
        outs = io.BytesIO(), io.BytesIO()
        for out, value in zip(outs, (made, sent), strict=True):
            Pickler(out, {}, Reach()).dump(value)
        return outs[0].getvalue() == outs[1].getvalue()
    return False


def _look_up(values: dict[tuple[str, str], Any], name: str, key: str, *attribute: str) -> object:
    value = values.get((name, key))
    return getattr(value, attribute[0], None) if attribute else value


def _matches(made: object, digest: str | None, folders: Folders, ordered: bool = True) -> bool:
    return not digest or any(digests.of(made, spell, ordered) == digest for spell in folders.spellings())


def _differs(names: tuple[str, ...]) -> NoReturn:
    raise RuntimeError(
        f"{'.'.join(names)} goes into C++ or a package's settings at import, and the job's import gave it "
        "another value than the caller's: hand it over inside the function, put what the import reads in "
        "send= or env=, or sort a set that it is made from"
    )


def loads(data: bytes) -> tuple[Any, dict[str, type]]:
    """Set up the own modules in this process, and return the value and the classes that came with it."""
    unpickler = _Unpickler(data)
    sources, imported, working, environment = unpickler.load()
    script, late, compiled, ledgers, joined, needed, count = unpickler.load()
    latches, set_up_by, unordered, changed = unpickler.load()
    send, is_native, locates, compared, variables = unpickler.load()
    unpickler.is_ambiguous, unpickler.is_native = locates, is_native
    view = View()  # before an import binds a function that it replaces
    sys.meta_path.insert(0, importer := modules.Importer(sources, joined))
    folders = Folders(sources, importer.copies, working)
    lacking = [
        n
        for n, digest in needed.items()
        if files.digest_near(importer.copies.get(n[0], sources[n[0]].file), n[1]) != digest
    ]
    unset = [name for name in variables if name not in os.environ]
    made = {names: item for names, item in _import(imported, environment, folders).items() if names not in ledgers}
    declared = {names: _look_up(made, *names) for names in compiled if names[:2] in made}
    for names in sorted(declared.keys() & compared.keys()):
        if not _matches(declared.pop(names), compared[names], folders, names not in unordered):
            _differs(names)
    for name in unset:
        if not _matches(os.environ.get(name), variables[name], folders):
            raise RuntimeError(f"an import gives a package the variable {name}, which the job lacks: give it in env=")
    unpickler.moved, unpickler.adopter.modules = folders.moved(made.values(), imported), imported
    notes.relatives.own = {*sources, "__main__"}
    view.show(folders.copies(send), folders.beside(), is_native)
    if is_native:
        near = [*send, *(source.file or "" for source in sources.values())]
        unpickler.is_label = functools.partial(view.only_shows, near=near)
    sent: dict[tuple[str, str], Any] = {}
    contents: list[tuple[Any, Any]] = []
    for _ in range(count):
        name, key = unpickler.load()
        unpickler.follows = name in late
        if type(item := unpickler.load()) is Unsendable:
            item = item.absent(made.get((name, key)))
        vars(sys.modules[name])[key] = sent[name, key] = item
        if type(item) in (list, dict, set):
            contents.append((item, item.copy()))
    unpickler.follows = False
    (value, behaviors), subclasses = unpickler.load()
    for item, content in contents:  # an object may have registered itself again as it was made
        if len(item) != len(content):
            item.clear()
            (item.extend if type(item) is list else item.update)(content)
    for name, key in (*made, *(("__main__", key) for key in script)):
        if (name, key) not in sent:
            sent[name, key] = absent_for(f"{name}.{key} was not sent to the job, since no code that was sent names it")
    for (name, key), item in sent.items():
        vars(sys.modules[name])[key] = item
    for names, item in declared.items():
        kind = type(theirs := sent[names[:2]])
        is_known = id(theirs) in unpickler.withheld or kind is Label or not issubclass(kind, Absent)
        if is_known and not _same(item, _look_up(sent, *names), folders, unpickler.withheld, names not in unordered):
            _differs(names)
    for name, text in lacking:
        raise RuntimeError(
            f"the file {text} decides what the import of {name} gives to C++ or to a package, and the job has "
            "another or none: put it in send=, with the module if it is found beside that"
        )
    for name, (line, error) in importer.stopped.items():
        if line <= set_up_by[name]:
            raise RuntimeError(
                f"the import of {name} stopped in the job at line {line}, before it had set up a package that the "
                f"functions use, with {error!r}: put what it reads in send= or env=, and open a file by its "
                "relative name, or beside a module that is sent too"
            ) from error
    for names in sorted(made.keys() & latches):
        if is_plain(made[names]) and not _same(made[names], sent[names], folders, unpickler.withheld, False):
            raise RuntimeError(
                f"{'.'.join(names)} says that a package has been set up, which is true only where tess.map was "
                "called: put it back to its first value, or make the settings in a function with functools.cache"
            )
    adopted = set(map(id, unpickler.adopter.classes.values()))
    for (name, key), item in made.items():
        if id(item) not in adopted:
            _supersede(name, item, sent[name, key])
    if subclasses:
        classes.match_subclasses(subclasses)
    if behaviors:
        importlib.import_module("awkward").behavior.update(behaviors)
    settings.apply(changed)
    _kept.append(subclasses)
    notes.refusals.clear()  # those of the comparisons above
    sys.meta_path.append(view)
    return value, unpickler.adopter.classes
