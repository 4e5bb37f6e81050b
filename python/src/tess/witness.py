"""The calls that a job tells of, with their answers: a small one, and those that reach new code or numbers.

Whoever may see a task can fetch its outputs, so a witness says where its events are, and holds none of them.
"""

import atexit
import dis
import functools
import math
import pickle
import platform
import sys
import zlib
from collections.abc import Callable, Container
from contextlib import suppress
from dataclasses import dataclass, field
from types import CodeType, FrameType
from typing import Any, NamedTuple

from tess import loading
from tess.comparing import Probes
from tess.ledger import Lack

SMALL, _MOST_BYTES = 4 << 20, 64 << 20  # of a range in memory, and of all answers in a record, compressed
MOST_RARE = 4  # ranges that go home only because they fill a number that no other does
_TOOL = 4  # of sys.monitoring; debuggers, coverage and profilers have the lower ones
_TRACED = 600_000  # calls and instructions in Python 3.11, which can only watch code by slowing it down


class Witness(NamedTuple):
    """One call in a job, with all that is needed to repeat it at home."""

    where: str
    entries: int
    size: int  # of what it was given, in bytes
    answer: bytes  # a compressed pickle
    reached: frozenset[int]
    probes: Probes
    seconds: float
    machine: str
    filled: frozenset[str] = frozenset()  # the ways to its answer's numbers that are not 0
    entropy: tuple[bytes, ...] = ()  # the seeds that it took from the system
    about: Any = None  # the fields of its chunk
    trees: Any = None  # by friend
    mark: int = 0  # of its events
    job: int = 0  # these two are known only at home
    files: tuple[str, ...] = ()  # the URLs of a call's inputs


def mark(events: Any) -> int:
    """Return a number that tells a range's events from another file's."""
    parts = sys.modules["awkward"].to_buffers(events)[2].values()
    return zlib.crc32(b"".join(part[:: len(part) // 256 + 1].tobytes() for part in parts))


def longest(witnesses: list[Witness]) -> Witness:
    """Return the one with the most entries among the small ones, or else the smallest."""
    return max(witnesses, key=lambda one: one.entries if one.size <= SMALL else -one.size)


@dataclass
class Evidence:
    """What follows a result, for the caller to join it and to check it by."""

    lacks: set[Lack] = field(default_factory=set)
    import_lacks: set[Lack] = field(default_factory=set)  # which count for less, since the caller's values are sent
    variables: set[str] = field(default_factory=set)  # those of the environment that a job lacked,
    own_variables: set[str] = field(default_factory=set)  # and those of them that own code looked for
    witnesses: list[Witness] = field(default_factory=list)
    gaps: set[str] = field(default_factory=set)
    optional: set[str] = field(default_factory=set)  # the optional columns,
    columns: set[str] = field(default_factory=set)  # and those of them that some file had
    faults: set[str] = field(default_factory=set)  # why the value is wrong
    shapes: set[Any] = field(default_factory=set)  # of a skim's ranges, as in skims.Shape
    rule: Any = None  # as in joins.Part

    def add(self, other: "Evidence") -> None:
        for name in vars(self).keys() - {"rule", "witnesses"}:
            getattr(self, name).update(getattr(other, name))
        offered, self.witnesses = [*self.witnesses, *other.witnesses], []
        best = longest(offered) if offered else None
        for witness in offered:
            if witness is best or witness.reached.difference(*(known.reached for known in self.witnesses)):
                self._keep(witness)
        most = len(self.witnesses) + MOST_RARE
        for witness in offered:
            is_rare = witness.filled.difference(*(known.filled for known in self.witnesses))
            if is_rare and len(self.witnesses) < most and witness.size <= 8 * SMALL:
                self._keep(witness)

    def _keep(self, witness: Witness) -> None:
        if not self.witnesses or sum(len(one.answer) for one in (witness, *self.witnesses)) <= _MOST_BYTES:
            self.witnesses.append(witness)

    def dumps(self) -> bytes:
        """Results outlive releases, so this names none of the package's classes."""
        return pickle.dumps(vars(self) | {"witnesses": [witness._asdict() for witness in self.witnesses]})

    @classmethod
    def loads(cls, data: bytes) -> "Evidence":
        """Only the session that sent a function can use its witnesses, so another release's are left out."""
        stored = loading.Loader(data, {}).load_unchecked()
        evidence = cls(**{name: stored[name] for name in stored.keys() & vars(cls()).keys()})
        evidence.witnesses = [Witness(**one) for one in stored["witnesses"] if one.keys() == set(Witness._fields)]
        for way, flaw in stored.get("flaws", {}).items():  # what the jobs of release 0.8 found to be no sum
            added = (one for one in stored["added"] if way.startswith((one + "[", one + ".")) or way == one)
            is_by_file = "\0" in way and any(way.replace("\0", file) in stored["added"] for file in stored["files"])
            evidence.faults |= {way + flaw} if any(added) or is_by_file or (not way and stored["ranges"] > 1) else set()
        return evidence


def machine() -> str:
    """Return what decides how numbers are rounded."""
    core = sys.modules.get("numpy._core._multiarray_umath") or sys.modules.get("numpy.core._multiarray_umath")
    features = sorted(name for name, has in getattr(core, "__cpu_features__", {}).items() if has)
    return repr(
        [platform.machine(), platform.libc_ver(), features, getattr(sys.modules.get("numpy"), "__version__", "")]
    )


def _size(value: Any, depth: int = 2) -> float:
    """Return the sum of the sizes of a value's numbers. It changes neither with their order, nor much with rounding."""
    numpy, awkward = sys.modules["numpy"], sys.modules.get("awkward")
    if type(value) in (list, tuple, dict):
        items = value.values() if type(value) is dict else value
        return sum(_size(item, depth - 1) for item in items) if depth and len(items) <= 1000 else 0
    if awkward and issubclass(type(value), awkward.Array) and not value.fields:
        value = awkward.to_numpy(awkward.flatten(value, axis=None))
    if type(value) in (int, float, numpy.ndarray) or issubclass(type(value), numpy.number):
        with numpy.errstate(all="ignore"):
            if (array := numpy.asarray(value)).dtype.kind in "biuf":
                return float(numpy.abs(array[numpy.isfinite(array)], dtype=float).sum())
    return 0


class Watcher:
    """Notes which instructions of own code have run, and what each own function holds when it first returns."""

    def __init__(self, own: Container[str]) -> None:
        self.reached, self._now = set[int](), set[int]()  # by all calls, and by the latest
        self._own, self._left = own, float(_TRACED)
        self._probes: Probes = {}
        self._returned: set[CodeType] = set()
        if sys.version_info >= (3, 12):
            events, watch = sys.monitoring.events, sys.monitoring

            def note(event: int, code: CodeType, offset: int, returned: object = None) -> object:
                if event == events.PY_START and self._is_own(sys._getframe(1)):
                    watch.set_local_events(_TOOL, code, events.INSTRUCTION | events.PY_RETURN)
                elif event != events.PY_START:
                    self._step(code, offset) if event == events.INSTRUCTION else self._end(sys._getframe(1), returned)
                return watch.DISABLE  # so that each costs only once

            watch.use_tool_id(_TOOL, "tess")
            for event in (events.PY_START, events.INSTRUCTION, events.PY_RETURN):
                watch.register_callback(_TOOL, event, functools.partial(note, event))
                atexit.register(watch.register_callback, _TOOL, event, None)
            watch.set_events(_TOOL, events.PY_START)

    def _is_own(self, frame: FrameType) -> bool:
        return frame.f_globals.get("__name__") in self._own

    def _step(self, code: CodeType, offset: int) -> None:
        self._now.add(zlib.crc32(f"{code.co_qualname} {code.co_firstlineno} {len(code.co_code)} {offset}".encode()))

    def _end(self, frame: FrameType, returned: object) -> None:
        if (code := frame.f_code) in self._returned or code.co_name in ("<module>", "<genexpr>"):
            return
        self._returned.add(code)
        steps = list(dis.get_instructions(code))
        loops = [range(step.argval, step.offset) for step in steps if "JUMP_BACKWARD" in step.opname]
        # What a loop leaves behind may depend on the order of a set.
        stores = [s.argval for s in steps if "STORE" in s.opname and any(s.offset in loop for loop in loops)]
        varying = {name for names in stores for name in (names if type(names) is tuple else [names])}
        values, count = dict(frame.f_locals), code.co_argcount + code.co_kwonlyargcount
        given = {name: values.pop(name, None) for name in code.co_varnames[:count]}
        made = {name: item for name, item in values.items() if name not in varying} | {"the answer": returned}
        with suppress(Exception):  # from an array that cannot be read
            texts = ", ".join(repr(item) for item in given.values() if type(item) in (str, bool))
            sizes = ({name: _size(item) for name, item in part.items()} for part in (given, made))
            self._probes[f"{code.co_qualname}({texts})"] = next(sizes), next(sizes)

    def _trace(self, frame: FrameType, event: str, returned: object) -> Any:
        self._left -= 1
        if self._left < 0:
            return sys.settrace(None)
        if event == "call" and not self._is_own(frame):
            return None
        frame.f_trace_lines, frame.f_trace_opcodes = False, self._left < math.inf
        self._end(frame, returned) if event == "return" else self._step(frame.f_code, frame.f_lasti)
        return self._trace

    def call(self, function: Callable[[], Any], afresh: bool = False) -> tuple[Any, frozenset[int], Probes]:
        """Return a function's answer, and the instructions and probes that are new, or `afresh` all its probes."""
        if afresh:
            self._returned, self._left = set(), math.inf
            if sys.version_info >= (3, 12):
                sys.monitoring.restart_events()
        self._now, self._probes = {0}, {}  # 0 is the call itself, which may run no own code
        if is_tracing := sys.version_info < (3, 12) and self._left > 0:
            sys.settrace(self._trace)
        try:
            answer = function()
        finally:
            if is_tracing:
                sys.settrace(None)
        self.reached |= (new := frozenset(self._now - self.reached))
        return answer, new, self._probes
