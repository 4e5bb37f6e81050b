"""Sets up in a job what sending.dumps has written, and fails where the job cannot be like the caller."""

import functools
import importlib
import io
import os
import pickle
import sys
from collections.abc import Callable
from pathlib import Path
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NamedTuple

from tess import assigned, classes, generators, kept, modules, places, reach, settings
from tess.kept import Absent, absent_for, installed_module
from tess.ledger import Ledger
from tess.modules import globals_of
from tess.pickler import begin_class

_kept: list[object] = []  # subclasses, which their base does not keep alive


class _Unpickler(pickle.Unpickler):
    def __init__(self, data: bytes) -> None:
        super().__init__(io.BytesIO(data))
        self._sets: dict[int, object] = {}
        self.adopter = classes.Adopter()
        self.note: Callable[[object], None] = lambda _text: None

    def persistent_load(self, written: Any) -> object:
        if type(written) is not list:
            for item in written if type(written) is tuple else [written]:
                self.note(item)
            return written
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


def _import(names: list[str], environment: dict[str, str]) -> dict[tuple[str, str], object]:
    """Import own modules, and return the globals that this made."""
    folder = os.getcwd()
    environment = {name: text for name, text in environment.items() if name not in os.environ}
    os.environ.update(environment)
    for name in names:
        importlib.import_module(name)
    os.chdir(folder)
    os.environ.update(environment)
    return {
        (name, key): item
        for name in names
        for key, item in globals_of(sys.modules[name])
        if not key.startswith("__") and not issubclass(type(item), ModuleType)
    }


class Plan(NamedTuple):
    """What a job needs before it imports, and to tell whether its imports did what the caller's did."""

    sources: dict[str, modules.Source]
    imported: list[str]
    layout: places.Layout
    environment: dict[str, str]
    code_files: list[str]
    script: list[str]
    settings: settings.Changed
    handed: dict[tuple[str, str], str]  # digests; this and the next four are as in Effects
    file_names: list[str]
    set_up_by: dict[str, int]
    flags: list[tuple[str, str]]
    latches: list[tuple[str, str]]
    other_settings: list[assigned.Setting]
    uses_root: bool
    for_messages: list[str]  # as in Effects; such a global stays the import's own if it is not sent
    arguments: list[str]  # the session's, if the code or its imports may read them
    uses_random: bool


class Received(NamedTuple):
    value: Any
    classes: dict[str, type]
    own: set[str]  # the names of the own modules
    ledger: Ledger
    plan: Plan
    importer: modules.Importer


def _enter(plan: Plan, importer: modules.Importer) -> dict[str, str]:
    start, files = os.getcwd(), {name: source.file for name, source in plan.sources.items() if source.file}
    packages = {file: importer.copy(name) for name, file in files.items() if plan.sources[name].is_package}
    elsewhere = {file: copy for file, copy in packages.items() if copy and not copy.is_relative_to(start)}
    in_software = {os.path.dirname(f): str(copy.parent) for f, copy in elsewhere.items() if not os.path.exists(f)}
    stand_ins = places.enter(plan.layout, plan.sources.values(), in_software)
    for name, file in files.items() if start not in stand_ins else ():
        if places.is_within(file, plan.layout.sent) and not plan.sources[name].is_in(Path(file)):
            raise RuntimeError(f"the job was sent another {name} than the one that tess.map took: call that again")
    return stand_ins


def _check_imports(plan: Plan, importer: modules.Importer, stand_ins: dict[str, str]) -> None:
    """Fail if the imports have given a package something else than the caller's did."""
    for name, (line, error) in importer.stopped.items():
        if line <= plan.set_up_by[name]:
            raise RuntimeError(
                f"the import of {name} stopped in the job at line {line}, before it had set up a package that the "
                f"functions use, with {error!r}: put what it reads in send= or env=, or move the setting to setup="
            ) from error
    for (name, key), digest in plan.handed.items():
        value = reach.look_up(name, key, plan.sources) if name else os.environ.get(key, "")
        if value is not None and digest not in (reach.digest(value), reach.digest(value, stand_ins.items())):
            raise RuntimeError(
                f"{name or 'os.environ'}.{key} goes into C++ or a package's settings at import, and the job has "
                "another value than the caller's: put what the import reads in send= or env=, or hand it over in setup="
            )


def loads(data: bytes, is_in_place: bool = False, prelude: bytes = b"") -> Received:
    """Set up the own modules in this process, which must have one thread unless it has the caller's files in place.

    `prelude` is a pickled function that sets up what they may read as they are imported.
    """
    plan, count = (unpickler := _Unpickler(data)).load()
    sys.meta_path.insert(0, importer := modules.Importer(plan.sources))
    stand_ins = {} if is_in_place else _enter(plan, importer)
    unpickler.note = (ledger := Ledger(stand_ins, plan.layout, plan.code_files)).note
    for literal in (literal for source in plan.sources.values() for literal in reach.literals(source.code())):
        ledger.note(literal)
    handed = {(name, key): digest for (name, key), digest in plan.handed.items() if name or key not in os.environ}
    sys.argv[:] = plan.arguments or sys.argv[:1]
    generators.note_seeding()
    if prelude:
        pickle.loads(prelude)()
    kept.made |= _import(plan.imported, plan.environment)
    ledger.imported = ledger.lacks(forget=True)
    _check_imports(plan._replace(handed=handed), importer, stand_ins)
    made = {names: item for names, item in kept.made.items() if names not in plan.flags}
    unpickler.adopter.modules = plan.imported
    sent: dict[tuple[str, str], Any] = {}
    for _ in range(count):
        name, key = unpickler.load()
        vars(sys.modules[name])[key] = sent[name, key] = unpickler.load()
    (value, behaviors), subclasses = unpickler.load()
    sent |= {("__main__", key): item for key, item in unpickler.load().items()}
    for name, key in (*made, *(("__main__", key) for key in plan.script)):
        is_code = isinstance(made.get((name, key)), FunctionType | BuiltinFunctionType | type)
        if (name, key) not in sent and not is_code and not ((name, key) in made and key in plan.for_messages):
            sent[name, key] = absent_for(f"{name}.{key} was not sent to the job, since no code that was sent names it")
    for (name, key), item in sent.items():
        vars(sys.modules[name])[key] = item
    for names in sorted(made.keys() & plan.latches):
        if reach.is_plain(made[names]) and reach.digest(made[names]) != reach.digest(sent[names]):
            raise RuntimeError(
                f"{'.'.join(names)} says that a package has been set up, which is true only where tess.map was "
                "called: put it back to its first value, or make the settings in a function with functools.cache"
            )
    if subclasses:
        classes.match_subclasses(subclasses)
    if behaviors:
        importlib.import_module("awkward").behavior.update(behaviors)
    settings.apply(plan.settings)
    assigned.apply(plan.other_settings)
    list(generators.shared(plan.uses_root))  # which starts ROOT
    _kept.append(subclasses)
    # What an import lacked counts if it may have shaped an object that was kept, or a package's settings.
    ledger.kept = {lack for lack in ledger.imported if kept.used or os.path.basename(lack[0]) in plan.file_names}
    return Received(value, unpickler.adopter.classes, {*plan.sources, "__main__"}, ledger, plan, importer)
