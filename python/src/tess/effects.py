"""Finds what an own module's import leaves outside its globals, where the caller's values cannot replace it."""

import ast
import functools
import re
from collections import Counter
from collections.abc import Iterable, Iterator

_SETTING = "<setting>"  # takes the place of a package's name in a statement that changes the package
_COMPILERS = {_SETTING, "Declare", "ProcessLine", "ProcessLineSync", "ProcessLineFast", "LoadText", "cppdef", "cppexec"}
_ROOT = {"ROOT", "cppyy"}
# What is handed to these belongs to one process, and a job has its own.
_PER_PROCESS = {"atexit", "builtins", "logging", "os", "random", "sys", "warnings"}
# Nor do the settings with these in their names change what is computed.
_IDLE_SETTINGS = "random|thread|implicitmt|setbatch|errorignorelevel|printoptions"
_SETTERS = r"(set|load|compile).*|add.*path|statoverflows|adddirectory|include|print"
_PATH_WORDS = {"", "__file__", "os", "path", "join", "dirname", "abspath", "pathlib", "Path", "parent", "resolve"}
_BLOCKS = (ast.stmt, ast.ExceptHandler, ast.match_case)
_FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef)
_NAMING = (ast.Attribute, ast.alias)
_Function = ast.FunctionDef | ast.AsyncFunctionDef
_CONSTRUCTORS = {"__new__", "__init__", "__post_init__"}


def _words(node: ast.AST) -> set[str]:
    return {n.id if isinstance(n, ast.Name) else getattr(n, "attr", "") for n in ast.walk(node)}


def _texts(node: ast.AST) -> set[str]:
    return {n.value for n in ast.walk(node) if isinstance(n, ast.Constant) and isinstance(n.value, str)}


def _stored(node: ast.AST) -> list[str]:
    targets = (n for n in ast.walk(node) if isinstance(n, ast.Name | ast.Attribute) and isinstance(n.ctx, ast.Store))
    return [n.id if isinstance(n, ast.Name) else n.attr for n in targets]


def _parts(nodes: Iterable[ast.AST], words: set[str]) -> Iterator[ast.AST]:
    """Yield the simple statements that have one of the words, and the heads of the blocks that they are in."""
    for node in nodes:
        if _words(node) & words:
            inner = [n for n in ast.iter_child_nodes(node) if isinstance(n, _BLOCKS)]
            yield from (n for n in ast.iter_child_nodes(node) if n not in inner)
            yield from _parts(inner, words)


def _is_main_guard(node: ast.stmt) -> bool:
    return isinstance(node, ast.If) and ast.unparse(node.test) == "__name__ == '__main__'" and not node.orelse


def _imported(tree: ast.Module) -> dict[str, str]:
    """Return the modules that a source's import statements bind, by their names there."""
    aliases = (alias for node in ast.walk(tree) if isinstance(node, ast.Import) for alias in node.names)
    return {alias.asname or alias.name.partition(".")[0]: alias.name for alias in aliases}


def _aliases(nodes: Iterable[ast.AST]) -> Iterator[tuple[str, str]]:
    """Yield the other names that imports and assignments give, each with the word that it stands for."""
    for node in nodes:
        if isinstance(node, ast.ImportFrom):
            yield from ((alias.asname, alias.name) for alias in node.names if alias.asname)
        elif isinstance(node, ast.Assign) and isinstance(value := node.value, ast.Name | ast.Attribute):
            yield from ((name, value.id if isinstance(value, ast.Name) else value.attr) for name in _stored(node))


def _whole(node: ast.AST) -> ast.expr | None:
    """Return the x of vars(x) or x.__dict__."""
    if isinstance(node, ast.Call) and getattr(node.func, "id", "") == "vars" and node.args:
        return node.args[0]
    return node.value if isinstance(node, ast.Attribute) and node.attr == "__dict__" else None


def _functions(tree: ast.Module) -> Iterator[tuple[str, _Function]]:
    """Yield each function with the word that calls it, which for a constructor is its class's name."""
    for node in ast.walk(tree):
        if isinstance(node, _FUNCTIONS) and node.name not in _CONSTRUCTORS:
            yield node.name, node
        elif isinstance(node, ast.ClassDef):
            yield from ((node.name, n) for n in node.body if isinstance(n, _FUNCTIONS) and n.name in _CONSTRUCTORS)


def _name_bases(tree: ast.Module) -> None:
    """Have super().__init__ name the classes whose constructor it may be."""
    for made in (node for node in ast.walk(tree) if isinstance(node, ast.ClassDef)):
        for node in ast.walk(made):
            if isinstance(node, ast.Attribute) and node.attr in _CONSTRUCTORS and "super" in _words(node.value):
                node.value = ast.Tuple(made.bases, ast.Load())


def _root(node: ast.expr) -> ast.expr:
    """Return the a of a.b(c)[d]."""
    while isinstance(node, ast.Attribute | ast.Subscript | ast.Call):
        node = node.func if isinstance(node, ast.Call) else node.value
    return node


def _changed(statement: ast.AST) -> list[ast.Name]:
    """Return the names of what a statement assigns into, or calls without using the answer."""
    match statement:
        case ast.Expr(value=ast.Call() as call):
            targets: list[ast.expr] = [call]
        case ast.Assign(targets=targets):
            pass
        case ast.AugAssign(target=target):
            targets = [target]
        case _:
            targets = []
    return [root for target in targets if isinstance(root := _root(target), ast.Name) and root is not target]


def _packages(tree: ast.Module) -> dict[str, str]:
    """Return the package that each imported name is from."""
    found = _imported(tree)
    for node in ast.walk(tree):
        if isinstance(node, ast.ImportFrom) and node.module and not node.level:
            found |= {alias.asname or alias.name: node.module for alias in node.names}
    return {word: module.partition(".")[0] for word, module in found.items()}


def _is_setting(package: str, statement: ast.AST, functions: set[str]) -> bool:
    """Tell whether a statement that changes a package gives it a value that may change what it computes."""
    words = _words(statement)
    if package in _PER_PROCESS or words & _COMPILERS or re.search(_IDLE_SETTINGS, " ".join(words).lower()):
        return False
    if re.match(r"(\w+\.)?(gROOT\.cd|SetOwnership)\(", ast.unparse(statement)):  # these say who owns an object
        return False
    nodes = list(ast.walk(statement))
    called = {word for node in nodes if isinstance(node, ast.Call) for word in _words(node.func)}
    if words & functions - called or any(isinstance(node, ast.Lambda) for node in nodes):
        return False  # code, which reads the caller's globals when it runs
    if isinstance(statement, ast.Expr) and package not in _ROOT:  # most such calls fill or check an array
        return any(word.lower().startswith(("set", "update", "use", "config")) for word in called)
    return True


def _guards(test: ast.If, compilers: set[str]) -> bool:
    """Tell an if that decides whether something is declared."""
    last = test.body[-1]
    leaves = isinstance(last, ast.Return) and (not last.value or not _words(last).isdisjoint(_ROOT))
    return leaves or not _words(test).isdisjoint(compilers)


def _rebound(function: _Function) -> set[str]:
    names = {name for node in ast.walk(function) if isinstance(node, ast.Global) for name in node.names}
    return names.intersection(_stored(function))


def _ledgers(tree: ast.Module, function: _Function, guards: list[ast.If]) -> set[str]:
    """Return the globals that one function alone has, and only tests and adds to, as a set of what it has declared."""
    nodes, flags = list(ast.walk(function)), _rebound(function)
    tested = [n for node in guards for n in ast.walk(node.test) if isinstance(n, ast.Name)]
    changed = [name for node in nodes for name in _changed(node)]
    changed += [n for n in nodes if isinstance(n, ast.Name) and n.id in flags and isinstance(n.ctx, ast.Store)]
    made = [node for node in tree.body if isinstance(node, ast.Assign | ast.AnnAssign)]
    false = {name for node in made if getattr(node.value, "value", None) is False for name in _stored(node)}
    answers = [n.value for n in nodes if isinstance(n, ast.Return) and isinstance(n.value, ast.Name)]
    uses = Counter(n.id for n in ast.walk(tree) if isinstance(n, ast.Name))
    uses.subtract(n.id for n in (*tested, *changed, *(n for n in answers if n.id in false)))
    names = {name for node in made for name in _stored(node)}
    return {name for name in names & {n.id for n in tested} & {n.id for n in changed} if uses[name] == 1}


def _guarded(function: _Function, compilers: set[str]) -> Iterator[tuple[ast.If, list[ast.stmt]]]:
    """Yield each if that decides whether a function sets a package up, with all the statements that it decides on."""
    for guard in (node for node in ast.walk(function) if isinstance(node, ast.If)):
        decided = [*guard.body, *guard.orelse]
        if isinstance(guard.body[-1], ast.Return):
            last = guard.end_lineno or 0
            decided += [node for node in ast.walk(function) if isinstance(node, ast.stmt) and node.lineno > last]
        if any(_words(node) & compilers for node in decided):
            yield guard, decided


def _only_sets_up(statement: ast.stmt, flags: set[str], packages: set[str]) -> bool:
    """Tell a statement that a job can run again, since it changes nothing that was sent and computes no answer."""
    match statement:
        case ast.Import() | ast.ImportFrom() | ast.Pass() | ast.Raise():
            return True
        case ast.Return(value=value):
            return value is None or ast.unparse(value) in ("None", "True", *flags)
        case ast.If() | ast.For():
            return all(_only_sets_up(node, flags, packages) for node in (*statement.body, *statement.orelse))
        case ast.Assign(targets=[ast.Name(id=name)]):
            return name in flags
        case ast.Expr(value=ast.Call(func=ast.Attribute(value=ast.Name(), attr="debug" | "info" | "warning"))):
            return True
        case ast.Expr(value=ast.Call() as call):  # it may change what it is given, as np.multiply(w, 2, out=w) does
            given = {n.id for a in (*call.args, *call.keywords) for n in ast.walk(a) if isinstance(n, ast.Name)}
            word = ast.unparse(call.func).rpartition(".")[2]
            is_known = word in _COMPILERS or re.fullmatch(_SETTERS, word.lower()) or _words(call.func) & flags
            if given - flags - packages and not is_known:
                return False
    roots = {name.id for name in _changed(statement)}
    return bool(roots) and roots <= {*flags, *packages, *_COMPILERS, "print"}


def _callers(words: set[str], calls: list[tuple[str, set[str]]]) -> set[str]:
    """Return the words, and the names that lead to them."""
    found = set(words)
    while more := {name for name, called in calls if called & found} - found:
        found |= more
    return found


def _last_call(tree: ast.Module, words: set[str]) -> int:
    """Return the last line at which an import may run one of the words. To put a function in a table runs nothing."""
    last, words = 0, set(words)
    for node in _top(tree):
        if _words(_as_run(node)) & words:
            is_idle = not any(isinstance(n, ast.Call) for n in ast.walk(node)) and _SETTING not in _words(node)
            if is_idle and isinstance(node, ast.Assign | ast.AnnAssign) and not _changed(node):
                words.update(_stored(node))
            else:
                last = node.end_lineno or 0
    return last


class Effects:
    """What the sources of the modules that a job imports hand to C++ and to packages, and put in the environment."""

    def __init__(self, texts: dict[str, str], used: set[str]) -> None:
        """`used` has the packages that sent code uses. What an import hands to another cannot matter."""
        self._trees = {name: ast.parse(text) for name, text in texts.items()}
        self._functions = [(module, *named) for module, tree in self._trees.items() for named in _functions(tree)]
        self._hooks: set[tuple[str, str, str]] = set()
        self._forget_installed_functions()
        self._own = {name.partition(".")[0] for name in texts}
        used = (used | _ROOT if used & _ROOT else used) - self._own
        for module, tree in self._trees.items():
            _name_bases(tree)
            self._mark_changes(module, used)
        calls = [(name, _words(node)) for _, name, node in self._functions]
        calls += [(n.name, _words(base)) for n in self._classes for base in n.bases]
        self._aliases = list(_aliases(self._nodes()))
        calls += [(alias, {word}) for alias, word in self._aliases]
        self._compilers, self._declarers = _callers(_COMPILERS, calls), _callers(_COMPILERS - {_SETTING}, calls)
        self.ledgers: set[tuple[str, str]] = set()
        """The globals in which a function notes what it has declared or set. They are true of one process only."""
        self.switches: set[tuple[str, str]] = set()
        """Those of them that may as well be options, which code outside their module reads."""
        self.latches: set[tuple[str, str]] = set()
        """Like ledgers, where the function does more than that. A job can neither run it again nor skip it."""
        for module, name, node in self._functions:
            if name in self._compilers:
                self._find_flags(module, node, name in self._declarers)
        needed = self._compilers if used & _ROOT else _callers({_SETTING}, calls)
        self.set_up_by = {module: _last_call(tree, needed) for module, tree in self._trees.items()}
        """By module, the last line at which its import sets up a package that is used."""
        self._forget_idle_arguments()
        self._compiled = [(importer, *part) for importer in self._trees for part in self._compiling(importer)]

    def _find_flags(self, module: str, function: _Function, declares: bool) -> None:
        tree = self._trees[module]
        guards = [node for node in ast.walk(function) if isinstance(node, ast.If) and _guards(node, self._declarers)]
        ledgers = _ledgers(tree, function, guards) if declares else set()
        guarded = list(_guarded(function, self._compilers))
        private = _ledgers(tree, function, [guard for guard, _ in guarded])
        private -= self._outside_names(module) if private else set()
        packages = {word for word, package in _packages(tree).items() if package not in self._own}
        parameters = {node.arg for node in ast.walk(function.args) if isinstance(node, ast.arg)}
        latches: set[str] = set()
        for guard, decided in guarded:
            tested = _words(guard.test)
            is_plain = all(
                _only_sets_up(node, private & tested, packages) and not _words(node) & parameters - tested
                for node in decided
            )
            latches |= tested & (_rebound(function) - private if is_plain else _rebound(function) | private)
        self.switches |= {(module, name) for name in private - latches - ledgers}
        ledgers |= private - latches
        self.ledgers |= {(module, name) for name in ledgers}
        self.latches |= {(module, name) for name in latches - ledgers}

    def _outside_names(self, module: str) -> set[str]:
        """Return the names by which the other sources may read a module's globals."""
        nodes = [node for name, tree in self._trees.items() if name != module for node in ast.walk(tree)]
        return {n.attr if isinstance(n, ast.Attribute) else n.name for n in nodes if isinstance(n, _NAMING)}

    def unordered_globals(self) -> set[str]:
        """Return the names of those that may be made from a set, so that the order of their keys is a process's own."""
        made: list[tuple[str, set[str]]] = []
        for tree in self._trees.values():
            for node in tree.body:
                has_set = any(isinstance(n, ast.Set | ast.SetComp) for n in ast.walk(node))
                names = [*_stored(node), *(name.id for n in ast.walk(node) for name in _changed(n))]
                names = [node.name] if isinstance(node, (*_FUNCTIONS, ast.ClassDef)) else names
                made += [(name, {"set"} if has_set else _words(node)) for name in names if name != _SETTING]
        return _callers({"set", "frozenset"}, made + [(alias, {word}) for alias, word in self._aliases])

    def hooks(self, attributes: set[str]) -> set[tuple[str, str]]:
        """Return the own functions, and the lambdas' globals, that imports put in those attributes of packages."""
        return {(module, word) for name, module, word in self._hooks if name in attributes}

    def _mark_changes(self, module: str, used: set[str]) -> None:
        tree = self._trees[module]
        packages = {word: package for word, package in _packages(tree).items() if package in used}
        defined = {node.name for node in tree.body if isinstance(node, (*_FUNCTIONS, ast.ClassDef))}
        functions = {name for _, name, _ in self._functions}
        for statement in ast.walk(tree):
            for root in (root for root in _changed(statement) if root.id in packages):
                if statement in tree.body and isinstance(statement, ast.Assign):
                    lambdas = (node for node in ast.walk(statement) if isinstance(node, ast.Lambda))
                    words = (_words(statement) & defined).union(*map(_words, lambdas))
                    self._hooks |= {(name, module, word) for name in _stored(statement) for word in words}
                if _is_setting(packages[root.id], statement, functions):
                    root.id = _SETTING

    def _nodes(self) -> Iterator[ast.AST]:
        return (node for tree in self._trees.values() for node in ast.walk(tree))

    def _forget_installed_functions(self) -> None:
        """json.load is not a call of an own function that is named load."""
        names = {name for _, name, _ in self._functions} - _COMPILERS - {"environ", "getenv"}
        for tree in self._trees.values():
            installed = {word for word, module in _imported(tree).items() if module not in self._trees}
            for node in ast.walk(tree):
                if (
                    isinstance(node, ast.Attribute)
                    and node.attr in names
                    and getattr(node.value, "id", "") in installed
                ):
                    node.attr = ""

    def _forget_idle_arguments(self) -> None:
        """Take out the arguments and defaults that a function which gives a package a setting uses for other ends."""
        reached: dict[str, list[tuple[list[str], set[str]]]] = {}
        for _, name, node in self._functions:
            if name in self._compilers - self._declarers:
                reached.setdefault(name, []).append(self._reaching(node))
        tops = [node.value for tree in self._trees.values() for node in tree.body if isinstance(node, ast.Assign)]
        dropped = [node.value for node in self._nodes() if isinstance(node, ast.Expr)]
        for call in (*tops, *dropped):  # an answer that is a global is compared by itself
            if not isinstance(call, ast.Call) or any(isinstance(n, ast.Starred) for n in call.args):
                continue
            word = getattr(call.func, "id", None) or getattr(call.func, "attr", "")
            if word in _COMPILERS or word not in reached or any(alias == word for alias, _ in self._aliases):
                continue
            is_method = isinstance(call.func, ast.Attribute) and any(
                n.name in _words(call.func.value) for n in self._classes
            )
            if is_method:  # its first argument may be self
                continue
            for i, argument in enumerate(call.args):
                is_idle = all(not idle.isdisjoint(names[i : i + 1]) for names, idle in reached[word])
                if is_idle and not _words(argument) & self._compilers:
                    call.args[i] = ast.Constant(None)
            call.keywords = [
                k
                for k in call.keywords
                if _words(k) & self._compilers or any(k.arg not in idle for _, idle in reached[word])
            ]

    def _reaching(self, function: _Function) -> tuple[list[str], set[str]]:
        """Return the parameters that a call fills in order, and those on which nothing that is compiled depends."""
        given = function.args
        names = [a.arg for a in (*given.posonlyargs, *given.args)]
        parts = self._compiling_in(function)[1:]
        used = {word for part in parts for word in _words(part)}
        last = max((getattr(part, "lineno", 0) for part in parts), default=0)
        leaves = (n for n in ast.walk(function) if isinstance(n, ast.Return | ast.Continue | ast.Break))
        if function.decorator_list or used & {"self", "cls", "locals", "vars"} or any(n.lineno < last for n in leaves):
            return [], set()
        idle = {*names, *(a.arg for a in given.kwonlyargs)} - used
        last_ones = names[len(names) - len(given.defaults) :]
        given.defaults = [
            ast.Constant(None) if n in idle else d for n, d in zip(last_ones, given.defaults, strict=True)
        ]
        return [name for name in names if name not in ("self", "cls")], idle

    def _compiling(self, module: str) -> list[tuple[str, ast.AST]]:
        """Return the parts of the sources, each with its module, that decide what C++ a module's import compiles."""
        found = [(module, part) for part in _parts(map(_as_run, _top(self._trees[module])), self._compilers)]
        waiting = list(self._functions)
        for _, part in found:  # it grows
            words = _words(part)
            words |= {word for alias, word in self._aliases if alias in words}
            words |= {w for n in self._classes if n.name in words for base in n.bases for w in _words(base)}
            for home, name, node in [function for function in waiting if function[1] in words]:
                waiting.remove((home, name, node))
                found += [(home, n) for n in (self._compiling_in(node) if name in self._compilers else [node])]
        return found

    @functools.cached_property
    def _classes(self) -> list[ast.ClassDef]:
        return [node for node in self._nodes() if isinstance(node, ast.ClassDef)]

    def _compiling_in(self, function: _Function) -> list[ast.AST]:
        words = set(self._compilers)
        while True:
            found = [function.args, *_parts(function.body, words)]
            if not (more := set(_stored(function)) & {word for node in found for word in _words(node)} - words):
                return found
            words |= more

    def _fixed(self, module: str) -> set[str]:
        """Return the globals that are the same constant throughout every import of a module."""
        tree = self._trees[module]
        stored = _stored(tree)
        constants = [n for n in tree.body if isinstance(n, ast.Assign | ast.AnnAssign) and _is_constant(n.value)]
        return {word for node in constants for word in _words(node) if stored.count(word) == 1}

    def compiled_globals(self) -> list[tuple[str, str]]:
        """Return the names that may go into C++ at import, and that another import may give other values."""
        found: set[tuple[str, str, str]] = set()
        renamed = [n for n in self._nodes() if isinstance(n, ast.alias) and n.asname]

        def named(node: ast.expr) -> list[str]:
            homes = _words(node)
            homes |= {n.name.rpartition(".")[2] for n in renamed if n.asname in homes}
            return [name for name in self._trees if name.rpartition(".")[2] in homes]

        for importer, module, part in self._compiled:
            for node in ast.walk(part):
                if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load):
                    found.add((importer, module, node.id))
                elif whole := _whole(node):
                    found |= {(importer, name, key) for name in named(whole) for key in _stored(self._trees[name])}
                elif isinstance(node, ast.Attribute):  # as in settings.PT
                    found |= {(importer, name, node.attr) for name in named(node.value)}
        # Another module's constant may have been changed before the import that reads it.
        fixed = {importer: self._fixed(importer) for importer in {importer for importer, _, _ in found}}
        loose = {(module, name) for importer, module, name in found if importer != module or name not in fixed[module]}
        return sorted(loose - self.ledgers)

    def joined_globals(self) -> list[tuple[str, str]]:
        """Return those of them that are made by joining texts, which may come from a set."""
        return [
            (module, name)
            for module, name in self.compiled_globals()
            for node in self._trees[module].body
            if isinstance(node, ast.Assign | ast.AnnAssign | ast.AugAssign) and name in _stored(node)
            if "join" in _words(node)
        ]

    def compiled_texts(self) -> set[tuple[str, str]]:
        """Return the texts that may name a file on which such a value depends, each with its module."""
        found = {(module, text) for _, module, part in self._compiled for text in _texts(part)}
        named = {(module, word) for _, module, part in self._compiled for word in _words(part)}
        for module, tree in self._trees.items():
            for node in (node for node in tree.body if isinstance(node, ast.Assign | ast.AnnAssign)):
                is_path = _words(node) <= {*_stored(node), *_PATH_WORDS} | {w for w in _words(node) if w.isupper()}
                if is_path and any((module, name) in named for name in _stored(node)):
                    found |= {(module, text) for text in _texts(node)}
        return found

    def compiled_attributes(self) -> set[str]:
        return {n.attr for _, _, part in self._compiled for n in ast.walk(part) if isinstance(n, ast.Attribute)}

    def compiled_variables(self) -> set[str]:
        """Return the environment's variables that an import hands over."""
        return self._spelled([n for _, _, part in self._compiled for n in ast.walk(part) if _uses_environment(n)])

    def set_variables(self) -> set[str]:
        return self._spelled([node for node in self._nodes() if _uses_environment(node) and _is_writing(node)])

    def _spelled(self, nodes: list[ast.AST]) -> set[str]:
        """Return the texts in nodes, and in what the names in them are assigned or loop over."""
        bindings = [
            (set(_stored(n.target)), n.iter) for n in self._nodes() if isinstance(n, ast.For | ast.comprehension)
        ]
        bindings += [
            (set(_stored(n)), n.value) for n in self._nodes() if isinstance(n, ast.Assign | ast.AnnAssign) and n.value
        ]
        found = list(nodes)
        for node in found:  # it grows
            words = _words(node)
            found += [value for names, value in bindings if names & words]
            bindings = [(names, value) for names, value in bindings if not names & words]
        return {text for node in found for text in _texts(node)}


def _top(tree: ast.Module) -> list[ast.stmt]:
    """Return the statements that an import runs."""
    return [node for node in tree.body if not _is_main_guard(node) and not isinstance(node, _FUNCTIONS)]


def _as_run(node: ast.stmt) -> ast.stmt:
    """Return a statement without the methods that it only defines."""
    if not isinstance(node, ast.ClassDef):
        return node
    return ast.If(ast.Constant(True), [_as_run(n) for n in node.body if not isinstance(n, _FUNCTIONS)], [])


def _is_constant(node: ast.expr | None) -> bool:
    return isinstance(node.operand if isinstance(node, ast.UnaryOp) else node, ast.Constant)


def _uses_environment(node: ast.AST) -> bool:
    target = node.func if isinstance(node, ast.Call) else node.value if isinstance(node, ast.Subscript) else None
    return target is not None and bool(_words(target) & {"environ", "getenv"})


def _is_writing(node: ast.AST) -> bool:
    if isinstance(node, ast.Call):
        return bool(_words(node.func) & {"setdefault", "update"})
    return isinstance(node, ast.Subscript) and isinstance(node.ctx, ast.Store)
