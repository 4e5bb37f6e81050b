"""Checks an Executor's first call of each function at home, if that was quick.

A call may return anything, such as its machine's name, so a job's differing from the session shows nothing by itself.
But if new processes here agree with the job, and the session does not, then it has something that was not sent.
"""

import copy
import importlib
import os
import pickle
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Container
from contextlib import suppress
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from tess import calls, checking, comparing, forks, opened, parcel, results, rootrandom, sending, witness
from tess.sending import Sent

_MOST_SECONDS, _MOST_BYTES = 5, 1 << 30  # that the job's call may have taken
_PATIENCE = 30  # seconds, for each run here
_MOST_REPEATS = 20  # more of them before a refusal


class Rehearsal:
    """Keeps a fork of the session as it was at the call. No run in it can write a file or reach the network."""

    def __init__(self, call: calls.Call, sent: Sent, given: Container[str]) -> None:
        """`given` has the variables of env=."""
        lost = {name for name in sent.variables if name not in given and not checking.STARTING.fullmatch(name)}
        self.verdict = ""
        self._fork: Connection | None = None
        with sending.lock, suppress(OSError, forks.Failed):
            self._fork = forks.leave(lambda output: _judge(call, sent, lost, output))

    def hold(self, output: bytes | None) -> None:
        """Compare with what the call's job has left, if anything, and let the fork go."""
        if fork := self._fork:
            self._fork = None
            with fork, suppress(forks.Failed):
                self.verdict = forks.ask(fork, (output,), 6 * _PATIENCE) if output else ""


def _differs(way: str, *sides: comparing.Flat) -> str | None:
    return comparing.difference(*({way: side[way]} if way in side else {} for side in sides))


def _states(of_root: list[Any]) -> list[object]:
    return [*witness.randomness(), *(copy.deepcopy(generator).Rndm() for generator in of_root)]


def _judge(call: calls.Call, sent: Sent, lost: set[str], output: bytes) -> str:
    def flat(pickled: bytes) -> comparing.Flat:
        return comparing.flatten(results.Reader(pickled, sent.classes).load()[0])

    def repeat() -> comparing.Flat:
        if call.setup:
            call.setup()
        return flat(results.dumps([call.fn()]))

    def in_session() -> tuple[comparing.Flat, list[object]]:
        """Also return where it has left the shared generators that it has used. As in a job, they are seeded anew."""
        forks.shield(offline=True)
        shared = rootrandom.seed_shared() if sent.plan.uses_root else []
        random.seed()
        importlib.import_module("numpy.random").seed()
        before, unseeded, answer = _states(shared), list(map(pickle.dumps, sent.unseeded)), repeat()
        if list(map(pickle.dumps, sent.unseeded)) != unseeded:
            raise forks.Failed("draws from a generator that each job seeds anew")  # so there is no verdict
        return answer, [state for state in _states(shared) if state not in before]

    def reads() -> str:
        forks.shield(offline=True)
        return opened.lacked(repeat, evidence.possible_lacks)

    def anew(seed: str) -> Any:
        def run() -> comparing.Flat:
            forks.shield(offline=True)
            application = Path(tempfile.mkdtemp(), parcel.NAME)
            application.write_bytes(parcel.application("calls", {f"call {calls.AT_HOME}": sent.data, "prelude": b""}))
            env = {"PYTHONPATH": os.pathsep.join(map(os.path.abspath, sys.path)), "PYTHONHASHSEED": seed}
            answer = application.with_name("answer")
            env = {name: text for name, text in os.environ.items() if name not in lost} | env
            subprocess.run([sys.executable, application, calls.AT_HOME, answer], env=env, check=True)
            return flat(answer.read_bytes())

        return forks.run(run, _PATIENCE)

    (value, trace), evidence = (reader := results.Reader(output, sent.classes)).load(), reader.evidence()
    if trace or evidence.needs["seconds"] > _MOST_SECONDS or evidence.needs["bytes"] > _MOST_BYTES:
        return ""
    if evidence.possible_lacks and (path := forks.run(reads, _PATIENCE)):
        return f"the job cannot see {path}, which the function reads here: put it in send="
    theirs, (ours, drawn) = comparing.flatten(value), forks.run(in_session, _PATIENCE)
    if comparing.have_same_numbers(theirs, ours):
        return ""
    again, drawn_again = forks.run(in_session, _PATIENCE)
    if drawn != drawn_again:  # so any answers may agree or differ by chance
        return ""
    numbers = (way for way, leaf in theirs.items() if type(leaf) is not str)
    ways = {way for way in numbers if _differs(way, theirs, ours) and not _differs(way, ours, again)}
    for seed in "12":
        fresh = anew(seed) if ways else {}
        if any(_differs(way, theirs, fresh) for way in ways):  # or some of many random numbers might agree by chance
            return ""
    until = time.monotonic() + _PATIENCE / 3
    for _ in range(_MOST_REPEATS):  # a toy with a generator of its own and few answers may seem steady by chance
        if ways and time.monotonic() < until:
            again = forks.run(in_session, _PATIENCE)[0]
            ways = {way for way in ways if not _differs(way, ours, again)}
    if not (what := ways and _differs(min(ways), theirs, ours)):
        return ""
    return (
        f"the function computes something else in a job than here: {what}. A job does not run your script or "
        "notebook, so make packages' settings in setup=, and give variables in env=. "
        "If the difference is meant, use check=False"
    )
