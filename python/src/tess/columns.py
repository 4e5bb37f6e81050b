"""Finds the columns that a function uses, where its source leaves no doubt. Otherwise it gets them all.

Its events, and selections of them, may only be asked for a column by name, counted with len, cut by a comparison, given
another name, or passed to a function of which the same holds. So no code can tell that the other columns are missing.
A cut by a jagged mask fails on a flat column, and may pass without. So a function that cuts always gets one.
"""

import ast
import functools
import linecache
from collections.abc import Iterator
from types import CodeType, FunctionType

import awkward

_CUT = ""  # stands among the names for a cut
_REFLECTION = {"locals", "vars", "eval", "exec", "_getframe", "currentframe", "evaluate", "breakpoint"}


class _Doubt(Exception):
    pass


def used_by(fn: object) -> tuple[str, ...] | None:
    """Return the names that a function may ask its first argument for, or None if that may be any."""
    return None if (names := _uses(fn)) is None else tuple(sorted(names - {_CUT}))


def cuts(fn: object) -> bool:
    """Return whether a function whose columns are known selects among its events."""
    return _CUT in (_uses(fn) or ())


def _uses(fn: object) -> set[str] | None:
    fn, place = (fn.func, len(fn.args)) if type(fn) is functools.partial else (fn, 0)
    try:
        return set(_asked(fn, place, depth=8))
    except (_Doubt, SyntaxError, ValueError):
        return None


def _codes(code: CodeType) -> Iterator[CodeType]:
    yield code
    yield from (inner for one in code.co_consts if isinstance(one, CodeType) for inner in _codes(one))


def _words(code: CodeType) -> list[object]:
    return [
        (c.co_firstlineno, c.co_names, c.co_varnames, [k for k in c.co_consts if type(k) is str]) for c in _codes(code)
    ]


def _definition(code: CodeType) -> ast.FunctionDef | ast.Lambda:
    """The file may have been edited since the code was compiled."""
    tree = ast.parse("".join(linecache.getlines(code.co_filename)))
    nodes = [
        n for n in ast.walk(tree) if isinstance(n, ast.FunctionDef | ast.Lambda) and n.lineno == code.co_firstlineno
    ]
    if [getattr(node, "name", "<lambda>") for node in nodes] != [code.co_name]:  # a decorator's line may have a lambda
        raise _Doubt
    if not _REFLECTION.isdisjoint(name for c in _codes(code) for name in c.co_names):
        raise _Doubt
    now = (c for c in _codes(compile(tree, "", "exec", dont_inherit=True)) if c.co_firstlineno == code.co_firstlineno)
    if _words(code) not in map(_words, now):
        raise _Doubt
    return nodes[0]


def _joins_cuts(node: ast.AST) -> bool:
    return isinstance(node, ast.AugAssign) and isinstance(node.op, ast.BitAnd | ast.BitOr)


def _asked(fn: object, place: int, depth: int) -> Iterator[str]:
    if type(fn) is not FunctionType or place >= (code := fn.__code__).co_argcount or not depth:
        raise _Doubt
    nodes = list(ast.walk(_definition(code)))
    if any(isinstance(node, ast.Global | ast.Nonlocal | ast.ClassDef) for node in nodes):
        raise _Doubt
    parents = {child: node for node in nodes for child in ast.iter_child_nodes(node)}
    local = {name for c in _codes(code) for name in (*c.co_varnames, *c.co_cellvars, *c.co_freevars)}

    def named(name: str, how: type) -> list[ast.Name]:
        return [node for node in nodes if isinstance(node, ast.Name) and node.id == name and type(node.ctx) is how]

    def is_cut(node: ast.AST | None, seen: frozenset[str] = frozenset()) -> bool:
        """Whether an index is surely no column's name."""
        match node:
            case ast.Compare() | ast.Slice() | ast.UnaryOp() | ast.BinOp(op=ast.BitAnd() | ast.BitOr()):
                return True
            case ast.Call(func=ast.Attribute(value=ast.Name(id=package), attr="all" | "any")):
                return package not in local and fn.__globals__.get(package) is awkward
            case ast.Name(id=name) if name not in seen and not any(
                isinstance(n, ast.arg) and n.arg == name for n in nodes
            ):
                made = [m for one in named(name, ast.Store) if not _joins_cuts(m := parents[one])]
                return bool(made) and all(isinstance(m, ast.Assign) and is_cut(m.value, seen | {name}) for m in made)
        return False

    names = {code.co_varnames[place]}
    for node in (events := list[ast.AST](named(code.co_varnames[place], ast.Load))):  # which grows
        match parent := parents[node]:
            case ast.Attribute(attr=name) if not hasattr(awkward.Array, name) and name[0] != "_":
                yield name
            case ast.Subscript(slice=ast.Constant(value=str(name))):
                yield name
            case ast.Subscript(slice=index, ctx=ast.Load()) if is_cut(index) and parent.value is node:
                events.append(parent)
                yield _CUT
            case ast.Assign(targets=[ast.Name(id=name)]):
                events += [] if name in names else named(name, ast.Load)
                names.add(name)
            case ast.Call(func=ast.Name(id=name), args=given) if name not in local and node in given:
                if any(isinstance(one, ast.Starred) for one in given):
                    raise _Doubt
                if name != "len" or name in fn.__globals__:
                    yield from _asked(fn.__globals__.get(name), given.index(node), depth - 1)
            case _:
                raise _Doubt
