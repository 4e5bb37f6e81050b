"""What cannot be pickled, or would arrive changed. A job uses the one that its own import made, if it is the like."""

import functools
import importlib
import re
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import islice
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any, NamedTuple, NoReturn

from tess.modules import globals_of, mentions
from tess.reach import digest, is_constant, is_plain

made: dict[tuple[str, str], object] = {}
"""In a job, the globals that the imports made. What they refer to in C++ must stay alive."""
used: list[str] = []  # in a job, the names of those that stand for the caller's

_STREAMED = (
    "TH1 THnBase TAxis TGraph TGraph2D TMultiGraph TEfficiency TSpline TRandom TVector2 TVector3 TLorentzVector "
    "TRotation TLorentzRotation TFormula TCut TObjString RooWorkspace RooDataSet RooDataHist RooFitResult"
)
_VALUES = r"(std|ROOT|VecOps|Math|vector|map|set|pair|string|RVec|(un)?signed|char|short|int|long|float|double|bool"
_VALUES += r"|TString|TArray.|TMatrixT(Sym)?|TVectorT|\w*Vector\w*|\w+[234]D|\w+Tag|\W)+"


def is_lost_by_root(value: Any) -> bool:
    """Tell the objects of C++ that ROOT is not known to stream whole. It drops the rest in silence."""
    if isinstance(value, type | int) or not isinstance(name := getattr(type(value), "__cpp_name__", None), str):
        return False
    if re.fullmatch(_VALUES, name) and "*" not in name:
        return "long double" in name and "Vector" in name
    if name.startswith("TRandomGen<"):
        return "StdEngine<" not in name
    if "ROOT" not in sys.modules or not (kind := sys.modules["ROOT"].TClass.GetClass(name)):
        return True
    if not kind.HasDictionary():  # the user's own
        members = kind.GetListOfDataMembers()
        return bool(kind.GetListOfBases().GetSize()) or any(m.IsaPointer() or not m.IsBasic() for m in members)
    if kind.InheritsFrom("TF1"):
        return not value.GetFormula()
    return not any(map(kind.InheritsFrom, _STREAMED.split()))


def damage_by_root(value: Any) -> str:
    """Say what to return in place of an object that ROOT is known to stream in part. No import can make a result."""
    if isinstance(value, type | int) or not isinstance(name := getattr(type(value), "__cpp_name__", None), str):
        return ""
    if name.startswith("TRandomGen<"):
        return "its seed" * is_lost_by_root(value)
    if name.startswith("ROOT::RDF::RResultPtr<"):
        return "its GetValue()"
    if name == "TFitResultPtr":
        return "ROOT.TFitResult(result.Get())" * bool(value.Get())  # or else it is only a status
    if "ROOT" not in sys.modules or not (kind := sys.modules["ROOT"].TClass.GetClass(name)):
        return ""
    if kind.InheritsFrom("TObject") and not sys.modules["ROOT"].addressof(value):  # as from a Get that found nothing
        return ""
    if kind.InheritsFrom("TF1"):  # its code is replaced with a table of values
        return "its parameters" * (not value.GetFormula() and not re.match(r"(NSUM|CONV)\(", value.GetTitle()))
    if kind.InheritsFrom("TTree") and not kind.InheritsFrom("TChain"):  # those of its baskets that are in a file
        return "its columns as arrays" * bool(value.GetDirectory() and value.GetCurrentFile() and value.GetZipBytes())
    return "its contents as Python's values" * _streams_in_part(name)


@functools.cache
def _streams_in_part(name: str, outer: tuple[str, ...] = ()) -> bool:
    """Tell a class with no dictionary that is or holds a container other than a vector."""
    kind = sys.modules["ROOT"].TClass.GetClass(name)
    if not kind or kind.HasDictionary() or name in outer:
        return False
    if kind.GetCollectionType():
        if kind.GetCollectionType() != sys.modules["ROOT"].kSTLvector:
            return True
        item = kind.GetCollectionProxy().GetValueClass()
        return bool(item) and _streams_in_part(item.GetName(), (*outer, name))
    members = [member for member in kind.GetListOfDataMembers() if member.IsPersistent()]
    members = [member for member in members if not member.Property() & sys.modules["ROOT"].kIsStatic]
    inner = [member.GetTrueTypeName() for member in members if not member.IsBasic() and not member.IsaPointer()]
    inner += [base.GetName() for base in kind.GetListOfBases()]
    return any(_streams_in_part(part, (*outer, name)) for part in inner)


class Kept(NamedTuple):
    name: str
    reason: str
    path: tuple[Any, ...]
    """A module, a global, and the keys that lead from there. It is empty if no import could make the like."""
    mark: object


def _mark(value: Any) -> object:
    """Return what shows that the caller has replaced an object, or changed what can be read of it."""
    mark: list[object] = [type(value).__qualname__, getattr(value, "__qualname__", None)]
    with suppress(Exception):  # from any class
        mark.append(dict(value) if isinstance(value, Mapping) else None)
        mark.append(value.GetName().rpartition("/")[2])
        mark.append([value.GetParameter(i) for i in range(value.GetNpar())])
    return digest(mark)


def _parts(value: Any, own: set[str]) -> dict[Any, Any]:
    if issubclass(type(value), list | tuple):
        return dict(enumerate(value))
    if issubclass(type(value), dict):
        return {key: item for key, item in dict.items(value) if is_constant(key)}
    if type(value) is functools.partial:
        return {"func": value.func, "args": value.args, "keywords": value.keywords}
    if type(value) is FunctionType and value.__globals__.get("__name__") in own:
        cells = {i: cell.cell_contents for i, cell in enumerate(value.__closure__ or ()) if "empty" not in repr(cell)}
        named = {n for n, is_global in mentions(value.__code__) if is_global and value.__module__ == "__main__"}
        return {**cells, "defaults": value.__defaults__, **{k: v for k, v in value.__globals__.items() if k in named}}
    if type(value) is SimpleNamespace or (value if issubclass(type(value), type) else type(value)).__module__ in own:
        return {"__class__": type(value), **getattr(value, "__dict__", {})}
    return {}


def _walk(roots: Iterable[tuple[tuple[Any, ...], Any]], own: set[str]) -> dict[int, tuple[tuple[Any, ...], Any]]:
    """Return what the roots hold, by id and the outermost first, each with the keys that lead to it."""
    found: dict[int, tuple[tuple[Any, ...], Any]] = {}
    waiting = list(roots)
    for path, value in waiting:  # it grows
        if id(value) not in found and not is_plain(value):
            found[id(value)] = path, value
            waiting += [((*path, key), item) for key, item in islice(_parts(value, own).items(), 10_000)]
    return found


def held(own: dict[str, ModuleType]) -> dict[int, tuple[tuple[Any, ...], Any]]:
    return _walk((((name, key), item) for name in own for key, item in globals_of(own[name])), {*own, "__main__"})


def find(name: str, value: object, own: dict[str, ModuleType], attempt: Callable[[Any], object]) -> Iterator[Any]:
    """Yield the innermost parts of a value on which `attempt` fails, each with its Kept, to be left out at once."""
    names, places = {*own, "__main__"}, held(own)
    for way, part in sorted(reversed(_walk([((), value)], names).values()), key=lambda p: bool(_parts(p[1], names))):
        try:
            attempt(part)
        except Exception as error:  # from any class's __reduce__
            path = places.get(id(part), [()])[0]
            called = ".".join(map(str, path or [*filter(None, [name]), *(k for k in way if type(k) is str)]))
            # These hold what the caller may have changed, or used up, so the job's are no likeness of them.
            is_state = issubclass(type(part), Iterator | dict | list | set | tuple) or type(part).__module__ in names
            yield part, Kept(called or type(part).__name__, str(error), path, None if is_state else _mark(part))


def imported(kept: Kept) -> object:
    value: Any = made.get(kept.path[:2], kept)
    for key in kept.path[2:]:
        value = _parts(value, {name for name, _ in made}).get(key, kept)
    if value is not kept and _mark(value) == kept.mark:
        used.append(kept.name)
        return value
    why = ", and the job's import has not made the like, perhaps for lack of a file" * bool(kept.path and kept.mark)
    reason = f"{kept.name} cannot be sent to a job ({kept.reason}){why}: make it in setup=, or in the function"
    return absent_for(reason, None if value is kept else type(value))


class Absent:
    """Stands for a value that a job cannot have. Any use of it fails with the reason."""

    def __init__(self, reason: str, kind: type | None = None) -> None:
        self.__dict__.update(_reason=reason, _kind=kind)

    def _use(self, *_arguments: object, **_options: object) -> NoReturn:
        raise RuntimeError(self.__dict__["_reason"])

    __getattr__ = __setattr__ = __call__ = __bool__ = __len__ = __iter__ = __contains__ = __getitem__ = _use
    __eq__ = __ne__ = __hash__ = __str__ = __format__ = __enter__ = __exit__ = __mro_entries__ = __reduce_ex__ = _use
    __fspath__ = _use

    def __getattribute__(self, name: str) -> Any:
        if name == "__class__":  # which isinstance asks for
            return self.__dict__["_kind"] or self._use()
        return super().__getattribute__(name)


def absent_for(reason: str, kind: type | None = None) -> object:
    return type(f"<{reason}>", (Absent,), {})(reason, kind)  # a TypeError tells only the class


def installed_module(name: str) -> object:
    try:
        return importlib.import_module(name)
    except ImportError as error:
        return Absent(f"the job cannot import {name}: {error}")
