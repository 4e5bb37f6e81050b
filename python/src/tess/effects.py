"""Finds what an own module's import leaves outside its globals, where the caller's values cannot replace it."""

import ast
from collections.abc import Iterable, Iterator

_COMPILERS = {"Declare", "ProcessLine", "ProcessLineSync", "ProcessLineFast", "LoadText", "cppdef", "cppexec"}
_BLOCKS = (ast.stmt, ast.ExceptHandler, ast.match_case)
_FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef)


def _words(node: ast.AST) -> set[str]:
    return {n.id if isinstance(n, ast.Name) else getattr(n, "attr", "") for n in ast.walk(node)}


def _texts(node: ast.AST) -> set[str]:
    return {n.value for n in ast.walk(node) if isinstance(n, ast.Constant) and isinstance(n.value, str)}


def _stored(node: ast.AST) -> list[str]:
    return [n.id for n in ast.walk(node) if isinstance(n, ast.Name) and isinstance(n.ctx, ast.Store)]


def _parts(nodes: Iterable[ast.AST], words: set[str]) -> Iterator[ast.AST]:
    """Yield the simple statements that have one of the words, and the heads of the blocks that they are in."""
    for node in nodes:
        if _words(node) & words:
            inner = [n for n in ast.iter_child_nodes(node) if isinstance(n, _BLOCKS)]
            yield from (n for n in ast.iter_child_nodes(node) if n not in inner)
            yield from _parts(inner, words)


def _is_main_guard(node: ast.stmt) -> bool:
    return isinstance(node, ast.If) and ast.unparse(node.test) == "__name__ == '__main__'" and not node.orelse


class Effects:
    """What the sources of the modules that a job imports hand to ROOT's interpreter, and put in the environment."""

    def __init__(self, texts: dict[str, str]) -> None:
        self._trees = {name: ast.parse(text) for name, text in texts.items()}
        functions = [(node.name, _words(node)) for node in self._nodes() if isinstance(node, _FUNCTIONS)]
        self._compilers = set(_COMPILERS)
        while more := {name for name, words in functions if words & self._compilers} - self._compilers:
            self._compilers |= more

    def _nodes(self) -> Iterator[ast.AST]:
        return (node for tree in self._trees.values() for node in ast.walk(tree))

    def _compiling(self, module: str) -> list[ast.AST]:
        """Return the parts of a source that decide what C++ its import compiles."""
        body = [node for node in self._trees[module].body if not _is_main_guard(node)]
        functions = {node.name: node for node in body if isinstance(node, _FUNCTIONS)}
        found = list(_parts([n for n in body if not isinstance(n, (*_FUNCTIONS, ast.ClassDef))], self._compilers))
        for node in found:  # it grows
            for name in sorted(_words(node) & functions.keys()):
                function = functions.pop(name)
                found += self._compiling_in(function) if name in self._compilers else [function]
        return found

    def _compiling_in(self, function: ast.FunctionDef | ast.AsyncFunctionDef) -> list[ast.AST]:
        words = set(self._compilers)
        while True:
            found = [function.args, *_parts(function.body, words)]
            if not (more := set(_stored(function)) & {word for node in found for word in _words(node)} - words):
                return found
            words |= more

    def _fixed(self, module: str) -> set[str]:
        """Return the globals that every import of a module gives the same constant."""
        tree = self._trees[module]
        stored = _stored(tree)
        constants = [n for n in tree.body if isinstance(n, ast.Assign | ast.AnnAssign) and _is_constant(n.value)]
        return {word for node in constants for word in _words(node) if stored.count(word) == 1}

    def compiled_globals(self) -> list[tuple[str, str]]:
        """Return the names that may go into C++ at import, and that another import may give other values."""
        found: set[tuple[str, str]] = set()
        for module in self._trees:
            for node in (n for statement in self._compiling(module) for n in ast.walk(statement)):
                if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load):
                    found.add((module, node.id))
                elif isinstance(node, ast.Attribute):  # as in settings.PT
                    homes = _words(node.value)
                    found |= {(name, node.attr) for name in self._trees if name.rpartition(".")[2] in homes}
        fixed = {module: self._fixed(module) for module, _ in found}
        return sorted((module, name) for module, name in found if name not in fixed[module])

    def variables(self, named: Iterable[str]) -> set[str]:
        """Return the environment's variables that go into C++ at import, and those of `named` that a source sets."""
        compiling = (n for module in self._trees for statement in self._compiling(module) for n in ast.walk(statement))
        read = {name for node in compiling if _uses_environment(node) for name in _texts(node)}
        written = (node for node in self._nodes() if _uses_environment(node) and _is_writing(node))
        return read | {name for node in written for name in _texts(node)}.intersection(named)


def _is_constant(node: ast.expr | None) -> bool:
    return isinstance(node.operand if isinstance(node, ast.UnaryOp) else node, ast.Constant)


def _uses_environment(node: ast.AST) -> bool:
    target = node.func if isinstance(node, ast.Call) else node.value if isinstance(node, ast.Subscript) else None
    return target is not None and bool(_words(target) & {"environ", "getenv"})


def _is_writing(node: ast.AST) -> bool:
    if isinstance(node, ast.Call):
        return bool(_words(node.func) & {"setdefault", "update"})
    return isinstance(node, ast.Subscript) and isinstance(node.ctx, ast.Store)
