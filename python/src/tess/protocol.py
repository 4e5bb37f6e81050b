"""The program's side of `tess submit --stay-up`."""

import ctypes
import os
import re
import select
import sys
from collections.abc import Callable, Generator

STEP = "TESS_STEP"


def steps() -> Generator[list[str], None, None]:
    """Yield the program's arguments, without its name, once for each step, and set `sys.argv` to match.

    A step is finished when the loop comes round, so its outputs must be written and closed by then.
    Without --stay-up, or outside tess, there is one step: the arguments as they are.
    """
    return steps_while(lambda: True)


def steps_while(fit: Callable[[], bool]) -> Generator[list[str], None, None]:
    """Like steps, but end without taking a step that comes when the program is no longer fit for it."""
    name, *arguments = sys.argv
    if "TESS_ASK" not in os.environ:
        yield arguments
        return
    names = os.environ.get("TESS_VALUES", "")
    with open(os.environ["TESS_ASK"], "wb", buffering=0) as ask, open(os.environ[STEP], "rb") as answers:
        while True:
            flush()
            ask.write(os.fsencode(names) + b"\n")
            waiting = select.poll()
            waiting.register(answers, select.POLLIN)
            waiting.poll()
            if not fit():
                return
            line = os.fsdecode(answers.readline()).removesuffix("\n")
            if not line:
                return
            step = dict(zip(["job", "slice", "first", "last", "input"], line.split(" ", 4), strict=True))
            if (job := step.pop("job")) != "-1":  # or it is withheld
                os.environ["TESS_JOB"] = job
            step |= {value: os.fsdecode(answers.readline()).removesuffix("\n") for value in names.split()}
            sys.argv[:] = [name, *(_fill(word, step) for word in arguments)]
            yield sys.argv[1:]


def _fill(word: str, step: dict[str, str]) -> str:
    return re.sub(r"\{([\w.]+)\}", lambda match: step.get(match[1], match[0]), word)


def flush() -> None:
    """Put what the step printed in its log, also if C or C++ printed it."""
    sys.stdout.flush()
    sys.stderr.flush()
    ctypes.CDLL(None).fflush(None)
