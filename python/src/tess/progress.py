"""Shows how far a task has got while it is waited for."""

import sys
import time


class Line:
    """Is redrawn in a terminal or a notebook. A log gets a new one every 2 s at first, and later every 10 minutes."""

    def __init__(self, task: int) -> None:
        self._task, self._width = task, 0
        self._began = self._shown = time.monotonic()
        self._redraws = sys.stderr.isatty() or "ipykernel" in sys.modules

    def show(self, text: str) -> None:
        text, now = f"Task {self._task}: {text.strip()}", time.monotonic()
        if self._redraws:
            print("\r" + text.ljust(self._width), end="", file=sys.stderr, flush=True)
            self._width = len(text)
        elif now - self._shown >= min(max(2, (now - self._began) / 10), 600):
            print(text, file=sys.stderr, flush=True)
            self._shown = now

    def close(self) -> None:
        if self._width:
            print("\r" + " " * self._width + "\r", end="", file=sys.stderr, flush=True)
