"""Calls to the `tess` command, which holds the rules for retries, failover, uploads and verification."""

import os
import re
import select
import shutil
import signal
import subprocess
import sys
import sysconfig
import threading
import warnings
from collections.abc import Callable
from contextlib import suppress
from subprocess import DEVNULL, PIPE
from typing import IO


class Error(Exception):
    """A request failed."""


class UsageError(Error, ValueError):
    """A request is malformed, and repeating it will not help."""


class Unavailable(Error):
    """The grid refused, or could not be reached, for 30 s."""


class Refusal(Error):
    """A function breaks one of the rules for running in jobs. Its caller gets this as a TaskFailed."""


class Unchecked(UserWarning):
    """A result differs from the session's in a way that cannot be judged, or some of its checks could not be made."""


class Background(threading.Thread):
    """A thread whose commands are spared an interrupt. Each must end soon by itself."""


def program() -> str:
    """Return the command that pip installed with this package, or else that on PATH. A notebook's PATH may lack it."""
    return shutil.which("tess", path=sysconfig.get_path("scripts")) or "tess"


def _finish(command: list[str], follow: Callable[[str], None] | None) -> subprocess.CompletedProcess[str]:
    # Ctrl-C goes to a whole group of processes, and is not meant for what runs in the background.
    group = 0 if isinstance(threading.current_thread(), Background) else None
    if is_wrapped := signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN:  # Python would take every status for 0
        command, group = ["/bin/sh", "-c", '"$@"; echo " $?" >&2', "sh", *command], 0
    with subprocess.Popen(
        command, stdin=DEVNULL, stdout=PIPE, stderr=PIPE, encoding="utf-8", errors="replace", process_group=group
    ) as child:
        try:
            assert child.stdout and child.stderr
            # Notes come only at the end, and may not fit their pipe.
            while follow and _only_first_is_ready(child.stdout, child.stderr) and (line := child.stdout.readline()):
                follow(line)
            printed, notes = child.communicate()
        except BaseException:
            with suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL) if is_wrapped else child.kill()
            raise
    if is_wrapped:
        notes, _, status = notes.rpartition(" ")
        child.returncode = int(status) if status.strip().isdecimal() else 1
    return subprocess.CompletedProcess(command, child.returncode, printed, notes)


def _only_first_is_ready(first: IO[str], second: IO[str]) -> bool:
    both = select.poll()
    both.register(first, select.POLLIN)
    both.register(second, select.POLLIN)
    return [descriptor for descriptor, _ in both.poll()] == [first.fileno()]


def run(*arguments: str, warn: str | None = None, follow: Callable[[str], None] | None = None) -> str:
    """Return what the command prints, or give each line to `follow`. Notes after the pattern `warn` are a warning."""
    try:
        done = _finish([program(), *arguments], follow)
    except FileNotFoundError:
        raise Error("the tess command is not on PATH") from None
    notes = re.sub(r"^note: its outputs go to .*\n", "", done.stderr, flags=re.MULTILINE).strip()  # which is no caveat
    if reused := re.search(r"^Reuse: .*\n?", notes, flags=re.MULTILINE):
        print(reused[0].strip(), file=sys.stderr)
        notes = notes.replace(reused[0], "", 1)
    if done.returncode != 0:
        kind = {2: UsageError, 75: Unavailable}.get(done.returncode, Error)
        complaint = re.split("^tess: ", notes, maxsplit=1, flags=re.MULTILINE)[-1]  # progress may come before it
        raise kind(complaint or f"tess {arguments[0]} ended with status {done.returncode}")
    found = None if warn is None else re.search(warn, notes, flags=re.MULTILINE)
    if found and (caveat := notes[found.end() :].strip()):
        category = Unchecked if re.search(r"the result of task \d+ is unchecked: ", caveat) else UserWarning
        warnings.warn(caveat.removeprefix("warning: "), category, stacklevel=3)
    return done.stdout
