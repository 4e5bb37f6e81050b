"""Bounds the memory of the copies of sessions that only wait for a retry, which most failed maps never get.

They find each other by their processes' name. The oldest give way, and a retry of their maps is then held as unchecked.
"""

import os
import re
from contextlib import suppress
from pathlib import Path

MOST_BYTES = 2 << 30  # that they may hold by themselves, for one user on one machine; the newest may hold any
NAME, _AT_WORK = "tess-spare", "tess-judge"


def mark(is_spare: bool) -> None:
    with suppress(OSError):  # it then stays
        Path("/proc/self/comm").write_text(NAME if is_spare else _AT_WORK)


def _of(process: Path) -> tuple[int, int, int] | None:
    """Return when one of this user's began, its number, and the bytes that its end would free."""
    with suppress(OSError):  # it has just ended
        if (process / "comm").read_text(errors="replace") == NAME + "\n" and process.stat().st_uid == os.getuid():
            began = (process / "stat").read_text().rpartition(") ")[2].split()[19]
            held = re.search(r"Private_Dirty: +(\d+)", (process / "smaps_rollup").read_text())
            return int(began), int(process.name), 1024 * int(held[1] if held else 0)
    return None


def must_give_way() -> bool:
    if not (own := _of(Path("/proc", str(os.getpid())))):
        return False
    newer = [one for one in map(_of, Path("/proc").glob("[0-9]*")) if one and one[:2] > own[:2]]
    return bool(newer) and sum(held for _, _, held in (own, *newer)) > MOST_BYTES
