"""Loads what a job has sent home as data, since any borrowed machine may have written it.

A pickle calls whatever it names. Here it may call only the makers of data in the tables below, and the session's own
classes. No code that it brings is run: a class or a function that comes by value is taken to mean the session's own.
Anything else becomes an inert stand-in. Most of those go with the state of a class, which is dropped.
Invariant: a value that still holds one is refused.
"""

import copyreg
import enum
import functools
import gc
import importlib
import io
import os
import pickle
import re
import sys
import weakref
from collections.abc import Callable, Container, Iterator
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, ClassVar

from tess import modules
from tess.command import Error

# By a pattern for its module, what a pickle may call with any arguments.
_MAKERS = {
    "builtins": "bool|bytearray|bytes|complex|dict|float|frozenset|int|list|object|range|set|slice|str|tuple",
    "collections": "ChainMap|Counter|OrderedDict|UserDict|UserList|defaultdict|deque",
    "argparse|array|datetime|decimal|fractions|random|re|types|uuid": (
        "Namespace|array|_array_reconstructor|date|datetime|time|timedelta|timezone|Decimal|Fraction|Random|_compile|"
        "SimpleNamespace|UUID|SafeUUID"
    ),
    r"pathlib(\._local)?": "(Pure)?PosixPath",
    r"numpy(\.(_?core|ma|rec|dtypes|random)(\.\w+)?)?": (
        r"dtype|\w+DType|ndarray|recarray|record|matrix|_reconstruct|scalar|_frombuffer|zeros|ones|poly1d|MaskedArray|"
        r"MaskedConstant|_mareconstruct|(u?int|float|complex|bool|str|bytes|datetime|timedelta)[\d_]*|"
        r"_convert_to_stringdtype_kwargs|__\w+_ctor|__pyx_unpickle_SeedSequence|SeedSequence|PCG64|MT19937|Philox|SFC64"
    ),
    r"awkward\._pickle": r"unpickle_\w+",
    r"pandas(\.arrays|\.core(\.\w+)+|\._libs(\.\w+)+)?": (
        r"DataFrame|Series|\w*Index|\w+Dtype|\w+Array|Categorical|\w*BlockManager|_\w*unpickle\w*|_new_\w+|Timestamp|"
        "Timedelta|Period|Interval|Nano|Micro|Milli|Second|Minute|Hour|(Business)?Day|Week|(Month|Quarter|Year)(Begin|End)"
    ),
    r"pyarrow\.lib": (
        r"_restore_array|_reconstruct_\w+|py_buffer|type_for_alias|chunked_array|schema|field|\w*list_|large_list|"
        r"struct|map_|dictionary|timestamp|duration|binary|decimal\d+|scalar"
    ),
    "zoneinfo|pytz": "ZoneInfo|_p|_UTC",
    r"coffea\.processor\.accumulator": r"\w+_accumulator",
    r"sklearn\.tree\._tree": "Tree",
    r"ROOT\.libROOTPythonizations\w*|libROOTPythonizations\w*": "_CPPInstance__expand__",
    r"tess\.reducers": "_instance|_set_up_instance|_container|_awkward_type",
}
# The modules whose classes a pickle may fill with a state, but not call.
_STATES = re.compile(
    r"(awkward\.highlevel|boost_histogram|hist|iminuit|numpy\.polynomial|uncertainties"
    r"|scipy\.(interpolate|optimize|sparse|stats)|sklearn|vector|xgboost)(\.(?!__main__|test|setup|conftest)\w+)*"
)
_CONSTANTS = {
    "builtins Ellipsis",
    "builtins NotImplemented",
    "pandas NA",
    "pandas._libs.missing NA",
    "numpy.ma.core masked",
}
_COMPILES = re.compile(rb"TF[123]\0|TF[123]$|Formula|TExec|TMacro|RooGenericPdf|RooWorkspace")  # when ROOT reads it
_BASES = object, dict, list, set, frozenset, tuple, int, float, str, bytes, BaseException

_is_trusting = False


def trust_results() -> None:
    """From now on, load what jobs return as any pickle. Every machine that has run one can then run code here."""
    global _is_trusting
    _is_trusting = True


def is_trusting() -> bool:
    return _is_trusting


class NoData(Error):
    """A result holds something that is not loaded."""


class _StandIn:
    def __init__(self, what: str) -> None:
        self.what = what

    def __call__(self, *_: object) -> None:
        """It takes whatever a pickle fills it with, and does nothing."""

    __setitem__ = append = extend = add = __call__


class _Code:
    """Has the texts and bytes among the arguments of a code object, which tell it from others."""

    def __init__(self, *arguments: Any) -> None:
        self.texts = [one for one in arguments if type(one) in (str, bytes)]
        self.constants = next(one for one in arguments if type(one) is tuple)

    def fits(self, code: CodeType) -> bool:
        plain = ([c for c in some if not isinstance(c, _Code | CodeType)] for some in (self.constants, code.co_consts))
        return {code.co_code, code.co_qualname, code.co_linetable} <= {*self.texts} and next(plain) == next(plain)


def _nested(code: CodeType) -> Iterator[CodeType]:
    yield code
    for inner in code.co_consts:
        yield from _nested(inner) if type(inner) is CodeType else ()


def note_functions(own: Container[str]) -> None:
    """Keep the code of the session's functions for a fork, whose collector does not list what it has inherited."""
    for one in gc.get_objects():
        if type(one) is FunctionType and type(module := one.__globals__.get("__name__")) is str and module in own:
            modules.sent.setdefault(module, set()).add(one.__code__)


def _is_maker(module: str, name: str) -> bool:
    return any(re.fullmatch(where, module) and re.fullmatch(names, name) for where, names in _MAKERS.items())


class Loader(pickle._Unpickler):
    """The unpickler in C lets a class only be named or not, so this is the one in Python."""

    dispatch: ClassVar[dict[int, Any]] = pickle._Unpickler.dispatch.copy()
    stack: list[Any]
    metastack: list[list[Any]]
    memo: dict[int, Any]

    def __init__(self, data: bytes, classes: dict[str, type]) -> None:
        """`classes` has those that were sent, by their ids."""
        super().__init__(io.BytesIO(data))
        self._classes, self._stand_ins = classes, weakref.WeakSet[_StandIn]()
        self._callable: dict[int, object] = {}
        self._made: dict[int, object] = {}  # the functions that have come by value
        self._codes: dict[str, list[CodeType]] = {}
        self._substitutes: dict[str, Callable[..., Any]] = {
            "_make_skeleton_class": lambda _kind, name, _bases, about, key, _: self._class(
                key, about.get("__module__"), name
            ),
            "_make_skeleton_enum": lambda _bases, _name, name, _members, module, key, _: self._class(key, module, name),
            "_class_setstate": lambda made, _state: made,
            "_builtin_type": lambda name: self._allow(_Code) if name == "CodeType" else self._stand_in(f"types.{name}"),
            "_make_function": self._function,
            "_function_setstate": self._fill_function,
            "_make_empty_cell": CellType,
            "_make_cell": CellType,
        }

    def load(self) -> Any:
        value = self.load_unchecked()
        self.check()
        return value

    def load_unchecked(self) -> Any:
        try:
            return super().load()
        except (Error, EOFError):
            raise
        except Exception as error:  # from any maker
            self.check()
            raise NoData(f"what a job returned cannot be loaded: {error!r}") from error
        finally:
            self.memo.clear()
            self._made.clear()

    def check(self) -> None:
        if self._stand_ins:
            gc.collect()
        for what in sorted(one.what for one in self._stand_ins):
            raise NoData(
                f"a job returned {what}, and loading that could run any machine's code here. Return numbers, arrays, "
                "tables, histograms or your own classes, which this session must have defined or imported. "
                "Or call tess.trust_results() first, if you trust every machine"
            )

    def _stand_in(self, what: str) -> _StandIn:
        self._stand_ins.add(made := _StandIn(what))
        return made

    def _allow(self, maker: Any) -> Any:
        self._callable[id(maker)] = maker
        return maker

    def _is_own(self, module: object) -> bool:
        one = sys.modules.get(module) if type(module) is str else None
        if type(one) is not ModuleType:
            return module in modules.sent
        return module == "__main__" or modules.is_own(
            one.__name__, vars(one).get("__file__"), list(vars(one).get("__path__", []))
        )

    def _may_call(self, maker: Any) -> bool:
        return id(maker) in self._callable

    def find_class(self, module: str, name: str) -> Any:
        if module.startswith("cloudpickle.") and name in self._substitutes:
            return self._allow(self._substitutes[name])
        if special := {"builtins getattr": self._member, "copyreg _reconstructor": self._rebuild}.get(
            f"{module} {name}"
        ):
            return self._allow(special)
        is_own, is_maker, has_states = self._is_own(module), _is_maker(module, name), bool(_STATES.fullmatch(module))
        try:
            holder = importlib.import_module(module) if is_own or is_maker or has_states else sys.modules[module]
            found: Any = functools.reduce(lambda outer, part: vars(outer)[part], name.split("."), holder)
        except (KeyError, TypeError, ImportError):
            return self._stand_in(f"{module}.{name}")
        home = str(getattr(found, "__module__", "")) if callable(found) else ""
        if is_maker and callable(found):
            return self._allow(found)
        if issubclass(type(found), type):
            is_record = issubclass(found, tuple) and hasattr(found, "_fields")
            is_harmless = is_record or (issubclass(found, enum.Enum | Exception) and found is not enum.Enum)
            is_view = (
                has_states and any(base.__name__ == "ndarray" for base in found.__mro__) and _STATES.fullmatch(home)
            )
            if self._is_own(home) or is_harmless or is_view:
                return self._allow(found)
            if found is functools.partial or _STATES.fullmatch(home) or found.__name__ == "NoneType":
                return found
        elif is_own and self._is_own(home or type(found).__module__):
            return self._allow(found) if self._is_reducer(module, name) else found
        elif (
            f"{module} {name}" in _CONSTANTS
            or type(found).__name__ == "ufunc"
            or home == "boost_histogram.axis.transform"
        ):
            return found
        return self._stand_in(f"{module}.{name}")

    @staticmethod
    def _is_reducer(module: str, name: str) -> bool:
        """Tell an own function that a class of its module is pickled by."""
        kinds = (one for one in vars(sys.modules[module]).values() if issubclass(type(one), type))
        methods = (vars(kind).get(method) for kind in kinds for method in ("__reduce__", "__reduce_ex__"))
        return any(name in method.__code__.co_names for method in methods if type(method) is FunctionType)

    def _class(self, key: str, module: str, name: str) -> Any:
        if key in self._classes:
            return self._allow(self._classes[key])
        found = self.find_class(module, name) if self._is_own(module) else None
        return found if issubclass(type(found), type) else self._stand_in(f"an object of the class {module}.{name}")

    def _member(self, kind: Any, name: str) -> Any:
        if isinstance(kind, enum.EnumType):
            return kind.__members__[name]
        if name == "_unpickle" and self._may_call(kind) and kind.__module__ == "zoneinfo":
            return self._allow(kind._unpickle)
        if issubclass(type(kind), type) and self._is_own(kind.__module__) and not name.startswith("__"):
            found = getattr(kind, name)  # such as a class method that it is pickled by
            if self._is_own(getattr(found, "__module__", None)):
                return self._allow(found)
        return self._stand_in(f"an attribute {name}")

    def _rebuild(self, kind: Any, base: Any, state: Any) -> Any:
        is_plain = any(base is one for one in _BASES)
        return (
            vars(copyreg)["_reconstructor"](kind, base, state) if is_plain else self._stand_in(f"an object of {kind}")
        )

    def _function(self, code: _Code, about: dict[str, Any], name: str, _defaults: object, cells: Any) -> Any:
        """Return the session's own code with its own globals, as for the lambda of a defaultdict."""
        if self._is_own(module := about.get("__name__")) and module in sys.modules:
            names = vars(sys.modules[module])
            if module not in self._codes:
                known = (one for one in gc.get_objects() if type(one) is FunctionType and one.__globals__ is names)
                outer = {*(one.__code__ for one in known), *modules.sent.get(module, ())}
                self._codes[module] = [inner for one in outer for inner in _nested(one)]
            for ours in filter(code.fits, self._codes[module]):
                made = FunctionType(ours, names, name, None, cells)
                self._made[id(made)] = made
                return made
        return self._stand_in(f"a function {name} that this session lacks")

    def _fill_function(self, made: Any, state: tuple[Any, dict[str, Any]]) -> None:
        if id(made) in self._made:
            made.__defaults__, made.__kwdefaults__ = state[1]["__defaults__"], state[1]["__kwdefaults__"]
            for ours, theirs in zip(made.__closure__ or (), state[1]["__closure__"] or (), strict=True):
                if "empty" not in repr(theirs):
                    ours.cell_contents = theirs.cell_contents

    def _is_safe_argument(self, value: object) -> bool:
        """Some makers call the class or the function that they are given."""
        if type(value) is functools.partial:
            return self._is_safe_argument(value.func)
        is_own = type(value) is FunctionType and self._is_own(value.__module__)
        return not issubclass(type(value), type | FunctionType) or self._may_call(value) or is_own

    def _call(self, maker: Any, arguments: tuple[Any, ...]) -> Any:
        if isinstance(maker, _StandIn):
            return maker
        if maker in self._substitutes.values() or maker in (_Code, self._member, self._rebuild):
            return maker(*arguments)
        if stand_ins := [one for one in arguments if isinstance(one, _StandIn)]:
            return stand_ins[0]
        name = getattr(maker, "__qualname__", type(maker).__name__)
        is_enum_maker = isinstance(maker, enum.EnumType) and len(arguments) > 1
        if not (self._may_call(maker) or maker is functools.partial) or is_enum_maker:
            return self._stand_in(f"a call of {name}")
        if not all(map(self._is_safe_argument, arguments)):
            return self._stand_in(f"a call of {name} with a class")
        if name == "_CPPInstance__expand__" and (
            found := _COMPILES.search(arguments[0] + b"\0" + os.fsencode(arguments[1]))
        ):
            return self._stand_in(f"an object of ROOT's with code in it ({found[0].decode().strip(chr(0))})")
        return maker(*arguments)

    def _new(self, kind: Any, arguments: tuple[Any, ...], options: dict[str, Any]) -> Any:
        if isinstance(kind, _StandIn):
            return kind
        may_take = self._may_call(kind) or issubclass(kind, tuple) or not (arguments or options)
        if not may_take or not all(map(self._is_safe_argument, arguments)):
            return self._stand_in(f"an object of {kind.__module__}.{kind.__qualname__}")
        return kind.__new__(kind, *arguments, **options)

    def _load_reduce(self) -> None:
        arguments = tuple(self.stack.pop())
        self.stack[-1] = self._call(self.stack[-1], arguments)

    def _load_newobj(self) -> None:
        arguments = tuple(self.stack.pop())
        self.stack[-1] = self._new(self.stack[-1], arguments, {})

    def _load_newobj_ex(self) -> None:
        options, arguments = self.stack.pop(), tuple(self.stack.pop())
        self.stack[-1] = self._new(self.stack[-1], arguments, options)

    def _load_build(self) -> None:
        target, state = self.stack[-2:]
        if issubclass(type(target), type | FunctionType | ModuleType | enum.Enum) or self._may_call(target):
            raise NoData("what a job returned would change a class or a function of this session")
        if type(target) is functools.partial and not self._is_safe_argument(state[0]):
            raise NoData("what a job returned would call a class that is no data")
        if isinstance(target, _StandIn):
            self.stack.pop()
        else:
            vars(pickle._Unpickler)["load_build"](self)

    def _refuse(self) -> None:
        raise NoData("what a job returned is a pickle of a kind that no job writes")

    dispatch[pickle.REDUCE[0]], dispatch[pickle.BUILD[0]] = _load_reduce, _load_build
    dispatch[pickle.NEWOBJ[0]], dispatch[pickle.NEWOBJ_EX[0]] = _load_newobj, _load_newobj_ex
    dispatch.update(dict.fromkeys(pickle.INST + pickle.OBJ + pickle.EXT1 + pickle.EXT2 + pickle.EXT4, _refuse))
