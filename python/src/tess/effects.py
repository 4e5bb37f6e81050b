"""Finds the plain ways in which own modules set up packages, where the caller's values cannot replace what they did.

It goes by words alone, and is not meant to grow: whatever it misses is for the witnesses to find.
"""

import ast
import logging
import re
from collections.abc import Iterable, Iterator
from types import ModuleType
from typing import Any

_SETTING = "<setting>"  # takes the place of a package's name in a statement that changes the package
_COMPILERS = {"Declare", "ProcessLine", "ProcessLineSync", "ProcessLineFast", "LoadText", "cppdef", "cppexec"}
_ROOT = {"ROOT", "cppyy"}
# These belong to one process, or change no number, or are carried by settings.py.
ASIDE = {"atexit", "builtins", "decimal", "logging", "matplotlib", "mplhep", "os", "random", "sys", "warnings"}
IDLE = r"random|thread|implicitmt|setbatch|errorignorelevel|printoptions|groot\.cd|setownership|style|tcolor|tgaxis"
IDLE += r"|seterr$|sumw2|statoverflows|options\.setdefault"
_ROOT_IDLE = re.compile(  # calls that only show, read or write something
    r"\.(Print\w*|ls|pwd|cd|Dump|Info|Warning|Error|Draw\w*|Update|SaveAs|Close|Write|mkdir|Unlink|Sleep"
    r"|AccessPathName|ProcessEvents|(Get|Is|Has|Find)[A-Z]\w*|Get)'?$|\b(gPad|gBenchmark|RooMsgService)\b"
)
_MESSAGE_HOOKS = {"addFilter", "addHandler", "setFormatter", "setLogRecordFactory", "setLoggerClass", "basicConfig"}
_MESSAGE_HOOKS |= {"dictConfig", "showwarning", "excepthook"}
_BLOCKS = (ast.stmt, ast.ExceptHandler, ast.match_case)
_Binding = tuple[set[str], Any]


def _words(node: ast.AST) -> set[str]:
    return {n.id if isinstance(n, ast.Name) else getattr(n, "attr", "") for n in ast.walk(node)} - {""}


def _texts(nodes: Iterable[ast.AST]) -> set[str]:
    return {n.value for node in nodes for n in ast.walk(node) if isinstance(n, ast.Constant) and type(n.value) is str}


def _stored(node: ast.AST) -> list[str]:
    targets = (n for n in ast.walk(node) if isinstance(n, ast.Name | ast.Attribute) and isinstance(n.ctx, ast.Store))
    return [n.id if isinstance(n, ast.Name) else n.attr for n in targets]


def _parts(nodes: Iterable[ast.AST], words: set[str]) -> Iterator[Any]:
    """Yield the simple statements that have one of the words, and the heads of the blocks that they are in."""
    for node in nodes:
        is_main = isinstance(node, ast.If) and ast.unparse(node.test) == "__name__ == '__main__'"
        if _words(node) & words and not isinstance(node, ast.FunctionDef) and not is_main:
            inner = [n for n in ast.iter_child_nodes(node) if isinstance(n, _BLOCKS)]
            if inner or _changed(node) or any(isinstance(n, ast.Call) for n in ast.walk(node)):
                yield from (n for n in ast.iter_child_nodes(node) if n not in inner and hasattr(n, "lineno"))
            yield from _parts(inner, words)


def _changed(statement: ast.AST) -> list[tuple[ast.Name, ast.expr]]:
    """Return what a statement assigns into, or calls without using the answer, each with the name that begins it."""
    targets = [statement.target] if isinstance(statement, ast.AugAssign) else getattr(statement, "targets", [])
    if isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Call):
        targets = [statement.value]
    found = []
    for target in targets:
        root = target
        while isinstance(root, ast.Attribute | ast.Subscript | ast.Call):
            root = root.func if isinstance(root, ast.Call) else root.value
        found += [(root, getattr(target, "func", target))] if isinstance(root, ast.Name) and root is not target else []
    return found


def _bindings(node: ast.AST) -> Iterator[_Binding]:
    for n in ast.walk(node):
        if isinstance(n, ast.For | ast.comprehension):
            yield set(_stored(n.target)), n.iter
        elif isinstance(n, ast.Assign | ast.AnnAssign | ast.AugAssign) and n.value:
            yield set(_stored(n)), n.value
        elif isinstance(n, ast.alias) and n.asname:
            yield {n.asname}, ast.Name(n.name)


def _feeding(nodes: Iterable[ast.AST], bindings: list[_Binding]) -> list[ast.AST]:
    """Return the nodes, and whatever the words in them stand for."""
    found = list(nodes)
    for node in found:  # it grows
        words = _words(node)
        found += [value for names, value in bindings if names & words]
        bindings = [(names, value) for names, value in bindings if not names & words]
    return found


def _callers(words: set[str], calls: list[_Binding]) -> set[str]:
    """Return the words, and the names that lead to them."""
    found, called = set(words), [(names, _words(node)) for names, node in calls]
    while more := {name for names, inner in called if inner & found for name in names} - found:
        found |= more
    return found


def _variables(nodes: Iterable[ast.AST]) -> Iterator[ast.AST]:
    """Yield the uses of the environment's variables."""
    for n in (n for node in nodes for n in ast.walk(node) if isinstance(n, ast.Call | ast.Subscript)):
        yield from [n] if _words(n.func if isinstance(n, ast.Call) else n.value) & {"environ", "getenv"} else []


class Effects:
    def __init__(self, texts: dict[str, str], own: dict[str, ModuleType], used: set[str]) -> None:
        """`texts` has the sources by module, and `used` the packages that sent code uses: no other can matter."""
        trees = {name: ast.parse(text) for name, text in texts.items()}
        self._modules, self._own = own, {part for name in texts for part in name.split(".")}
        used = (used | _ROOT if used & _ROOT else used) - self._own
        self.hooks: set[tuple[str, str]] = set()
        """The attributes of packages in which imports put own code, each with a word that the code has."""
        nodes = [(module, node) for module, tree in trees.items() for node in ast.walk(tree)]
        functions = [(module, node) for module, node in nodes if isinstance(node, ast.FunctionDef)]
        for tree in trees.values():
            self._mark_settings(tree, used, {node.name for _, node in functions})
        bindings = [binding for tree in trees.values() for binding in _bindings(tree)]
        calls: list[_Binding] = [({node.name}, node) for _, node in functions if node.name[:2] != "__"]
        calls += [binding for binding in bindings if isinstance(binding[1], ast.Name | ast.Attribute | ast.Dict)]
        for made in (node for _, node in nodes if isinstance(node, ast.ClassDef)):
            makers = (n for n in made.body if getattr(n, "name", "") in ("__new__", "__init__", "__post_init__"))
            calls += [({made.name}, part) for part in (*makers, *made.bases)]
        definitions = [({node.name}, node) for _, node in nodes if isinstance(node, ast.FunctionDef | ast.ClassDef)]
        installs = (part for tree in trees.values() for part in _parts(tree.body, _MESSAGE_HOOKS))
        self.for_messages = set[str]().union(*map(_words, _feeding(installs, [*definitions, *bindings])))
        """The words of the hooks that imports give to logging and warnings."""
        declarers, setters = _callers(_COMPILERS, calls), _callers({*_COMPILERS, _SETTING}, calls)
        needed = setters if used & _ROOT else _callers({_SETTING}, calls)
        self.set_up_by = {m: max((p.lineno for p in _parts(trees[m].body, needed)), default=0) for m in sorted(trees)}
        """By module, the last line at which its import sets up a package that is used."""
        inner: list[_Binding] = []
        for names, node in calls:
            is_declarer = isinstance(node, ast.FunctionDef) and _words(node) & declarers
            parts = _parts(node.body, declarers) if is_declarer else [node]
            inner += [*((names, part) for part in parts), *(_bindings(node) if is_declarer else ())]
        homes = {id(node): module for module, node in nodes}
        self.handed: set[tuple[str, str]] = set()
        """By module, the names, perhaps with dots, of what an import gives to C++ or to a package."""
        for importer, tree in trees.items():
            fixed = [n for n in tree.body if isinstance(n, ast.Assign) and isinstance(n.value, ast.Constant)]
            same = {(importer, name) for n in fixed for name in _stored(n) if _stored(tree).count(name) == 1}
            for part in _feeding(_parts(tree.body, {*declarers, _SETTING}), inner):
                named = (n for n in ast.walk(part) if isinstance(getattr(n, "ctx", None), ast.Load))
                self.handed |= {(homes.get(id(n), importer), ast.unparse(n)) for n in named} - same
        tops = [node for tree in trees.values() for node in tree.body]
        given, declared = (_feeding(_parts(tops, w), inner + bindings) for w in ({*declarers, _SETTING}, declarers))
        self.file_names = {name for text in _texts(given) for name in re.split(r'[/"<>\s]', text)}
        """The words that may name a file on which that depends."""
        self.declared_variables = _texts(_feeding(_variables(declared), bindings))
        self.given_variables = _texts(_feeding(_variables(given), bindings))
        writes = (n for n in _variables(trees.values()) if re.search(r"Store|'setdefault'|'update'", ast.dump(n)))
        self.set_variables = _texts(_feeding(writes, bindings))
        self.flags: set[tuple[str, str]] = set()
        """The globals in which a function notes that it has set a package up. They are true of one process only."""
        self.latches: set[tuple[str, str]] = set()
        """Like flags, where the function does more than that. A job can neither run it again nor skip it."""
        for module, function in functions:
            self._find_flags(module, trees[module], function, setters, declarers) if module in own else None

    def _mark_settings(self, tree: ast.Module, used: set[str], functions: set[str]) -> None:
        packages = {}
        for node in (node for node in ast.walk(tree) if isinstance(node, ast.Import | ast.ImportFrom)):
            for alias in node.names:
                first = alias.name.partition(".")[0]
                packages[alias.asname or first] = (getattr(node, "module", "") or first).partition(".")[0]
        installed = {word for word, package in packages.items() if package not in self._own}
        for statement in ast.walk(tree):
            if isinstance(statement, ast.Attribute) and statement.attr in functions - _COMPILERS - {"getenv"}:
                is_installed = getattr(statement.value, "id", "") in installed  # as json.load is
                statement.attr += "'" * is_installed
            for root, target in (pair for pair in _changed(statement) if packages.get(pair[0].id) in used):
                name, value = ast.unparse(target).lower(), getattr(statement, "value", statement)
                if isinstance(value, ast.Lambda) or getattr(value, "id", "") in functions:
                    self.hooks |= {(hook, word) for hook in _stored(statement) for word in _words(value)}
                elif not (_words(statement) & _COMPILERS or re.search(IDLE, name) or packages[root.id] in ASIDE):
                    is_known = not isinstance(statement, ast.Expr) or packages[root.id] in _ROOT
                    if isinstance(statement, ast.Expr) and is_known and _ROOT_IDLE.search(ast.unparse(target)):
                        continue
                    if is_known or re.search(r"\b(set|update|use|config)", name):  # other calls fill or check an array
                        root.id = _SETTING

    def _find_flags(self, module: str, tree: ast.AST, function: Any, setters: set[str], declarers: set[str]) -> None:
        nodes, values = list(ast.walk(function)), vars(self._modules[module])
        rebound = {name for node in nodes if isinstance(node, ast.Global) for name in node.names}
        fixed = (str, int, float, ModuleType, logging.Logger)
        changeable = {name for name, item in values.items() if not (callable(item) or isinstance(item, fixed))}
        returned = {getattr(node.value, "id", "") for node in nodes if isinstance(node, ast.Return)}
        for guard in (node for node in nodes if isinstance(node, ast.If)):
            decided: list[ast.AST] = [*guard.body, *guard.orelse]
            if isinstance(guard.body[-1], ast.Return):
                decided += [n for n in nodes if isinstance(n, ast.stmt) and n.lineno > (guard.end_lineno or 0)]
            words, tested = set[str]().union(*map(_words, decided)), _words(guard.test)
            changed = {root.id for node in decided for n in ast.walk(node) for root, _ in _changed(n)}
            others = (words - tested) & {*changeable, *rebound, *(argument.arg for argument in function.args.args)}
            for name in tested & (rebound | (changed & changeable)) if words & setters else ():
                is_private = sum(n not in nodes for n in ast.walk(tree) if getattr(n, "id", "") == name) == 1
                is_table = name in returned and name in changeable
                is_flag = is_private and not is_table and (words & declarers or not others)
                (self.flags if is_flag else self.latches).add((module, name))
