"""Calls to the `tess` command, which holds the rules for retries, failover, uploads and verification."""

import re
import shutil
import subprocess
import sysconfig
import warnings


class Error(Exception):
    """A request failed."""


class UsageError(Error, ValueError):
    """A request is malformed, and repeating it will not help."""


class Unavailable(Error):
    """The grid refused, or could not be reached, for 30 s."""


def program() -> str:
    """Return the command that pip installed with this package, or else that on PATH. A notebook's PATH may lack it."""
    return shutil.which("tess", path=sysconfig.get_path("scripts")) or "tess"


def run(*arguments: str, warn: str | None = None) -> str:
    """Return what the command prints. Its notes that follow the pattern `warn` become a warning."""
    try:
        done = subprocess.run(
            [program(), *arguments], stdin=subprocess.DEVNULL, capture_output=True, encoding="utf-8", errors="replace"
        )
    except FileNotFoundError:
        raise Error("the tess command is not on PATH") from None
    notes = re.sub(r"^note: its outputs go to .*\n", "", done.stderr, flags=re.MULTILINE).strip()  # which is no caveat
    if done.returncode != 0:
        kind = {2: UsageError, 75: Unavailable}.get(done.returncode, Error)
        complaint = re.split("^tess: ", notes, maxsplit=1, flags=re.MULTILINE)[-1]  # progress may come before it
        raise kind(complaint or f"tess {arguments[0]} ended with status {done.returncode}")
    found = None if warn is None else re.search(warn, notes, flags=re.MULTILINE)
    if found and (caveat := notes[found.end() :].strip()):
        warnings.warn(caveat.removeprefix("warning: "), stacklevel=3)
    return done.stdout
