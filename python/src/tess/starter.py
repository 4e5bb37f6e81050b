"""Imports packages once, and forks a job's programs from there. The pilot's package stayup has the protocol.

Nothing of a user's runs in this process, and nothing comes back to it from a fork but its exit status.
"""

import atexit
import ctypes
import gc
import importlib
import json
import os
import pickle
import select
import sys
import threading
import warnings
import zipimport
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from tess import fresh, generators, ledger, modules, parcel, protocol
from tess.shelf import Shelf

_RETIRED = 87  # the status of a fork that has been told that there are no more steps
_LONGEST_LEDGER = 16 << 20  # bytes; the tracer gives up at four times that


def serve(main: Callable[[], None]) -> None:
    """Run `main` in a fork for each order, with that order's arguments."""
    ctypes.CDLL(None).prctl(fresh.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)  # so that what a fork leaves running is seen
    generators.note_seeding()
    own, dates = _tops(), dict[str, int]()
    with open(os.environ["TESS_ASK"], "wb", buffering=0) as ask, open(os.environ[protocol.STEP], "rb") as orders:
        waiting = select.poll()
        waiting.register(orders, select.POLLIN)
        while not fresh.has_children() and _is_ledger_sound() and not waiting.poll(0):
            ask.write(b"+\n")
            waiting.poll()
            if any(_date(path) != date for path, date in dates.items()) or not (line := orders.readline()):
                os._exit(0)  # the pilot starts another, which imports what has been installed since
            order = json.loads(line)
            if not _prepare(own):
                os.execvp(_take(order)[0], order["args"])
            files = (getattr(sys.modules[name], "__file__", None) for name in _tops() - own - dates.keys())
            dates |= {path: _date(path) for path in files if path and path not in dates}
            Shelf.provide(order["room"] // 2)
            gc.freeze()
            with warnings.catch_warnings(action="ignore", category=DeprecationWarning):  # of the libraries' threads
                child = os.fork()
            if child == 0:
                break
            code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
            if code != (_RETIRED if order["stays"] else 0):
                fresh.end_with(code)
        else:
            os._exit(0)
    fresh.renew()
    sys.argv[:] = _take(order)[1:]
    main()
    # These are the parts of Python's exit that a program can rely on. The rest takes longer than most jobs of a pool.
    vars(threading)["_shutdown"]()
    atexit._run_exitfuncs()
    protocol.flush()
    os._exit(_RETIRED * order["stays"])


def _take(order: dict[str, Any]) -> list[str]:
    os.environ.update(order["env"])
    for name in () if order["stays"] else ("TESS_ASK", protocol.STEP, "TESS_VALUES"):
        del os.environ[name]
    return list(order["args"])


def _tops() -> set[str]:
    return {name for name in sys.modules if "." not in name}


def _date(path: str) -> int:
    with suppress(OSError):
        return os.stat(path).st_ctime_ns
    return 0


def _prepare(own: set[str]) -> bool:
    """Import what the task names. Return whether a fork can stand for a new process, which has the `own` modules."""
    vars(zipimport)["_zip_directory_cache"].clear()  # the application is another task's
    importlib.invalidate_caches()
    wanted, barred = json.loads(parcel.read(parcel.IMPORTS))
    try:
        for name in wanted:
            importlib.import_module(name)
        if "awkward" in wanted:  # it looks through all that is installed before its first pickle
            pickle.dumps(sys.modules["awkward"].Array([0]))
    except Exception:  # the program meets it itself, if it needs that module
        return False
    modules.shared.update(sys.modules.keys() - modules.own_imported().keys())
    sent = {name.partition(".")[0] for name in os.listdir()}
    return (_tops() - own).isdisjoint({*barred, *sent}) and threading.active_count() == 1


def _is_ledger_sound() -> bool:
    """Have the next fork read only its own records. Return whether the tracer will go on writing them."""
    if not (name := os.environ.get("TESS_LEDGER", "")).startswith("/"):
        return True
    with suppress(OSError), Path(name).open("rb") as file:
        file.seek(ledger.Ledger.start)
        records = file.read()
        ledger.Ledger.start += records.rfind(b"\0") + 1
        return b"\0!" not in b"\0" + records and ledger.Ledger.start < _LONGEST_LEDGER
    return False
