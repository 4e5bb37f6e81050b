"""Settings of any installed package that the session's source plainly makes. A job gets the values that they now have.

A statement only says where to look, so it does not matter whether it has run.
"""

import ast
import builtins
import dis
import functools
import importlib
import linecache
import re
import sys
import warnings
from collections.abc import Iterator
from contextlib import suppress
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from tess import effects, modules
from tess.reach import Reach, is_constant, is_plain, leaves

_OF_ONE_PROCESS = effects.ASIDE | {"ROOT", "cppyy", "gc", "law", "luigi", "multiprocessing", "tempfile", "tess"}
_STAYS_HOME = re.compile(
    effects.IDLE + r"|/|device|workers|jobs|cores|[cg]pu|cuda|key(?![a-z])|token|passw|secret|auth|credential",
    re.IGNORECASE,
)
_SETTER = re.compile(r"set|use|config|update|enable|disable", re.IGNORECASE)
_MOST_CHARACTERS = 1 << 16


class Setting(NamedTuple):
    module: str
    path: tuple[str, ...]  # the attributes that lead from there to the value, or to its setter
    value: Any
    arguments: tuple[object, ...] | None = None  # for a setter, those before the value


class _Change(NamedTuple):
    dotted: str  # what is assigned to, or into, or called for an effect
    within: frozenset[str]  # the functions that the statement is in
    is_call: bool = False
    fixed: tuple[object, ...] | None = None  # a call's arguments but for the last, if they are literals


def _nodes(tree: ast.AST) -> Iterator[tuple[ast.AST, frozenset[str]]]:
    waiting = [(tree, frozenset[str]())]
    for node, within in waiting:  # it grows
        yield node, within
        inner = within | {node.name} if isinstance(node, ast.FunctionDef) else within
        waiting += [(child, inner) for child in ast.iter_child_nodes(node)]


def _dotted(node: ast.AST) -> str:
    while isinstance(node, ast.Subscript):
        node = node.value
    return name if re.fullmatch(r"[\w.]+", name := ast.unparse(node)) else ""


@functools.lru_cache(4096)
def _read(text: str) -> tuple[dict[str, str], set[_Change]]:
    """Return what the imported names stand for, and the statements that may change a package."""
    imports, changes = dict[str, str](), set[_Change]()
    with suppress(SyntaxError, RecursionError), warnings.catch_warnings(action="ignore"):  # as in a notebook's cell
        for node, within in _nodes(ast.parse(text)):
            match node:
                case ast.Import(names=names):
                    imports |= {a.asname: a.name for a in names if a.asname}
                    imports |= {(top := a.name.partition(".")[0]): top for a in names if not a.asname}
                case ast.ImportFrom(module=module, names=names, level=0):
                    imports |= {a.asname or a.name: f"{module}.{a.name}" for a in names}
                case ast.Attribute(ctx=ast.Store()) | ast.Subscript(ctx=ast.Store() | ast.Del()):
                    changes.add(_Change(_dotted(node), within))
                case ast.Call(
                    func=ast.Name(id="setattr") | ast.Attribute(attr="setattr"),
                    args=[owner, ast.Constant(value=str(name)), *_],
                ):
                    changes.add(_Change(f"{_dotted(owner)}.{name}", within))
                case ast.Expr(value=ast.Call(func=function, args=given, keywords=named)):
                    fixed = tuple(one.value for one in given[:-1] if isinstance(one, ast.Constant))
                    is_fixed = len(fixed) == len(given) - 1 and not named
                    changes.add(_Change(_dotted(function), within, True, fixed if is_fixed else None))
    return imports, changes


def _follow(value: Any, path: tuple[str, ...]) -> Any:
    for name in path:
        value = vars(value)[name] if isinstance(value, ModuleType) else getattr(value, name)
    return value


def _globals_set_by(function: FunctionType) -> list[str]:
    """Return those that a function may change, if that is all it can do."""
    values, steps = function.__globals__, list(dis.get_instructions(function))
    stored = {step.argval for step in steps if step.opname == "STORE_GLOBAL"}
    named = {step.argval for step in steps if step.opname.endswith("_GLOBAL")} - (vars(builtins).keys() - values.keys())
    if function.__closure__ or any(step.opname == "IMPORT_NAME" for step in steps):
        return []
    if any(step.opname == "LOAD_GLOBAL" and step.argval in stored for step in steps):  # it may act only once
        return []
    is_simple = all(is_plain(values.get(name, ...)) for name in named)
    return [name for name in named if is_simple and (name in stored or not is_constant(values[name]))]


def _of_call(module: str, path: tuple[str, ...], fixed: tuple[object, ...] | None) -> Iterator[Setting]:
    owner, name = _follow(sys.modules[module], path[:-1]), path[-1]
    if type(owner) in (dict, list, set):
        yield Setting(module, path[:-1], owner)
    elif not _SETTER.match(name):
        return
    elif type(function := _follow(owner, (name,))) is FunctionType and (changed := _globals_set_by(function)):
        yield from (Setting(function.__globals__["__name__"], (key,), function.__globals__[key]) for key in changed)
    elif name.startswith("set") and fixed is not None:
        value = _follow(owner, ("g" + name[1:],))(*fixed)
        yield from [Setting(module, path, value, fixed)] * (type(value) in (bool, int, float, str))


def _place(
    dotted: str, imports: dict[str, str], names: dict[str, Any], own: dict[str, ModuleType]
) -> tuple[str, tuple[str, ...]]:
    """Return the innermost module in a dotted name, and the rest of it."""
    first, *rest = dotted.split(".")
    start: str = (
        vars(names[first]).get("__name__", "") if type(names.get(first)) is ModuleType else imports.get(first, "")
    )
    module, *path = [*start.split("."), *rest]
    while len(path) > 1 and (inner := sys.modules.get(f"{module}.{path[0]}")):
        if getattr(sys.modules.get(module), "__dict__", {}).get(path[0]) is not inner:
            break
        module = f"{module}.{path.pop(0)}"
    if module in own and len(path) > 1 and type(vars(own[module]).get(path[0])) is ModuleType:
        return _place(".".join(path), {}, vars(own[module]), own)
    return module, tuple(path)


def _has_no_secret(setting: Setting, spelled: str) -> bool:
    """A text that neither the session's source, its arguments nor the package's source spells out may be a password."""
    texts = {text for leaf in leaves(setting.value) if type(leaf) is str and (text := leaf.lower()) not in spelled}
    for name, module in sys.modules.copy().items() if texts else ():
        if texts and name.partition(".")[0] == setting.module.partition(".")[0]:
            source = "".join(linecache.getlines(getattr(module, "__dict__", {}).get("__file__") or "")).lower()
            texts = {text for text in texts if text not in source}
    return not texts


def made(own: dict[str, ModuleType], reach: Reach) -> list[Setting]:
    """Read at home the settings of the packages that sent code uses. It imports nothing."""
    used = reach.packages - _OF_ONE_PROCESS - {"__main__", *(name.partition(".")[0] for name in own)}
    called = reach.attributes | {name for _, name in reach.globals}  # which a job does for itself
    texts = list(modules.session_texts(own)) if used else []
    sources = [(_read(text), names) for text, names in texts]
    imports: dict[int, dict[str, str]] = {}  # a notebook's cells share theirs
    for (imported, _), names in sources:
        imports.setdefault(id(names), {}).update(imported)
    found: list[list[Setting]] = []  # each statement's go together or not at all
    repeated = own.keys() & reach.modules  # a job's imports make these settings anew, and one may be a seed
    for change, names in ((change, names) for (_, changes), names in sources for change in changes):
        if not change.within and names.get("__name__") in repeated:
            continue
        module, path = _place(change.dotted, imports[id(names)], names, own)
        # What sent code sets may be a flag, at which the job would skip setting a package up.
        if module.partition(".")[0] in used and path and change.within.isdisjoint(reach.functions):
            with suppress(Exception), warnings.catch_warnings(action="ignore"):  # if the statement has not run
                if not change.is_call:
                    found.append([Setting(module, path, _follow(sys.modules[module], path))])
                elif not called.issuperset(path):
                    found.append(list(_of_call(module, path, change.fixed)))
    spelled = " ".join([*sys.argv, *(text for text, _ in texts)]).lower() if found else ""

    def may_go(one: Setting) -> bool:
        is_fit = is_plain(one.value) and len(repr(one)) < _MOST_CHARACTERS and not _STAYS_HOME.search(repr(one))
        return is_fit and _has_no_secret(one, spelled)

    going = {repr(one): one for group in found if all(map(may_go, group)) for one in group}
    return [going[text] for text in sorted(going)]


def apply(settings: list[Setting]) -> None:
    """Put them in force in a job. What its software does not have, it cannot read either."""
    for module, path, value, arguments in settings:
        try:
            owner = functools.reduce(getattr, path[:-1], importlib.import_module(module))
        except (ImportError, AttributeError):
            continue
        here: Any = getattr(owner, path[-1], ...)
        if arguments is not None:
            here(*arguments, value) if callable(here) else None
        elif type(here) is type(value) and is_plain(here) and here == value:
            continue
        elif type(here) is type(value) and type(value) in (dict, list, set):  # which the package may hold elsewhere too
            here.clear()
            here.extend(value) if type(here) is list else here.update(value)
        else:
            setattr(owner, path[-1], value)
