"""tess.Pool: slots that are held between maps and calls, with workers that have done their imports.

A pool has no state on the grid but in its tasks, which are ordinary ones. Each says how many of the slots that it
leaves are to be held, and for how long. So a session that dies holds none for longer than that.
"""

import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from typing import Any, ParamSpec, Self, TypeVar, Unpack

from tess import mapping, parcel
from tess.command import Unavailable, UsageError, run
from tess.executor import Executor
from tess.task import Needs, flags

P = ParamSpec("P")
T = TypeVar("T")

_OF_WORKERS = {"software", "python", "image", "env", "cores", "gpus", "memory", "disk", "hold_slots", "hold_for"}


class Pool:
    """Holds slots, which count against your share as running jobs do. Each map and call runs in fresh forks there.

    Args:
        software, setup, check, python, imports: As for `tess.map`, and for every map and call.
        slots: How many to hold. They come as your turn does, and work also runs on any others that are free.
        idle: How long a slot is held with nothing to do, such as "10m". The next map wins it back.
        needs: Those options of `submit` that say what a job needs, such as `memory`, `cores` and `send`.
            Each slot keeps the events that it has decoded in up to half of `disk`, which is "2GiB" by default.
    """

    def __init__(
        self,
        software: str | None = None,
        slots: int = 4,
        idle: str = "10m",
        *,
        setup: Callable[[], object] | None = None,
        check: bool | float = True,
        python: str | None = None,
        imports: str | Sequence[str] = (),
        **needs: Unpack[Needs],
    ) -> None:
        if type(slots) is not int or slots < 1:
            raise UsageError(f"slots must be 1 or more, and is {slots!r}")
        self._options: dict[str, Any] = {"disk": "2GiB", **needs, "hold_slots": slots, "hold_for": idle}
        self._code: dict[str, Any] = {"software": software, "python": python, "imports": imports}
        self._code |= {"setup": setup, "check": check}
        self._calls, self._is_shut = Executor(**self._code, **self._options), False
        python = parcel.interpreter(python, software, needs)
        with tempfile.TemporaryDirectory() as folder:
            wanted = parcel.imports([*parcel.FOR_MAPS, *parcel.paths(imports)], ())
            Path(folder, parcel.NAME).write_bytes(parcel.application(wanted))
            given = {"count": slots, "send": Path(folder, parcel.NAME), "software": software, **parcel.traced(needs)}
            given["starter"] = parcel.starter(python, imports)
            self._submit("pool opens", given, python, parcel.NAME, "ready")

    def _submit(self, name: str, given: dict[str, Any], *command: str) -> None:
        chore = {"name": name, "estimate": "1s", "keep": "1d", "discard_files": True}
        self._chore = run("submit", *flags(self._options | given | chore), "--", *command).strip()

    def map(self, fn: Callable[..., Any], *arguments: Any, **options: Any) -> mapping.MapTask[Any]:
        """This is `tess.map` on the pool's slots."""
        if self._is_shut:
            raise RuntimeError("the Pool has been shut down")
        if refused := ", ".join(sorted(options.keys() & _OF_WORKERS)):
            raise UsageError(f"a pool's workers are all alike, so give {refused} to tess.Pool")
        send = [*parcel.paths(self._options.get("send")), *parcel.paths(options.get("send"))]
        options = {"preview": False, **self._code, **self._options, **options, "send": send}
        return mapping.map(fn, *arguments, **options)

    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        """This is `tess.Executor.submit` on the pool's slots."""
        return self._calls.submit(fn, *args, **kwargs)

    def shutdown(self) -> None:
        """Wait for the calls, and give the slots back. Maps carry on."""
        if not self._is_shut:
            self._is_shut = True
            self._calls.shutdown()
            with suppress(Unavailable):  # they go back by themselves
                run("cancel", self._chore)
                self._options = {"hold_slots": 1}
                self._submit("pool closes", {"count": 1}, "true")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_error: object) -> None:
        self.shutdown()
