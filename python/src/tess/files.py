"""What the caller and a job can tell about a file by its path."""

import hashlib
import os
import sys
from contextlib import suppress

_MACHINES = "bin boot cvmfs dev etc lib lib64 nix opt proc run sbin snap sys usr var/cache var/lib var/run"
_SHARED = ("/", "/tmp", "/var/tmp")
_stat = os.stat  # which a job replaces


def exists(path: str, follow: bool = True) -> bool:
    with suppress(OSError, ValueError):
        return bool(_stat(path, follow_symlinks=follow))
    return False


def is_users(path: str) -> bool:
    """Tell an absolute path from those at which each machine has files of its own."""
    theirs = (*(f"/{name}/" for name in _MACHINES.split()), sys.prefix + "/", sys.base_prefix + "/")
    return path not in _SHARED and not (path + "/").startswith(theirs)


def is_state(path: str) -> bool:
    """Tell those of them that describe a machine or its Python, and so are not what a user could send."""
    return path in _SHARED or (path + "/").startswith(
        ("/dev/", "/proc/", "/sys/", sys.prefix + "/", sys.base_prefix + "/")
    )


def digest_near(module_file: str | None, text: str) -> str | None:
    """Return the digest of a file that a module names, in the working folder or its own."""
    places = (text, os.path.join(os.path.dirname(module_file or ""), text.lstrip("/")))
    for place in filter(os.path.isfile, places):
        with suppress(OSError), open(place, "rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()
    return None
