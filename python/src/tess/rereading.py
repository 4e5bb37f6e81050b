"""Reads at home, with the user's own rights, what a job's call was given. So no output has to hold any of it."""

import http.client
import json
import shutil
import subprocess
import tarfile
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from subprocess import PIPE, STDOUT
from typing import Any
from urllib.parse import unquote, urlsplit

from tess import chunk, forks, parcel, reading, witness
from tess.command import Error, program, run
from tess.witness import Witness

LONGEST = 3600  # seconds that the reading of one call's inputs may take


class Inputs:
    """Those of one task. `tess serve-inputs` streams them as a pilot does, at `port` on loopback."""

    def __init__(self, task: int, server: subprocess.Popen[str], second_inputs: str) -> None:
        self._task, self._server, self._second_inputs, self.port = task, server, second_inputs, 0

    def _urls(self, job: int, index: int, is_later: bool = False) -> dict[str, str]:
        """Return that of an input, under "", and those of its friends."""
        assert self._server.stdin and self._server.stdout
        with suppress(BrokenPipeError):  # it has said why
            print(job, index, str(is_later).lower(), file=self._server.stdin, flush=True)
        if not (line := self._server.stdout.readline()).startswith("{"):
            raise Error(line.strip().removeprefix("tess: "))
        urls: dict[str, str] = json.loads(line)
        self.port = urlsplit(urls[""]).port or 0
        return urls

    def check(self) -> None:
        """Raise what has kept a read from getting its bytes."""
        assert self._server.stdout
        with suppress(subprocess.TimeoutExpired):
            self._server.wait(0.5)
            raise Error(self._server.stdout.read().strip().removeprefix("tess: "))

    def locate(self, seen: Witness, job: Mapping[str, Any], work: parcel.Work) -> Witness:
        """Return a witness that says where its inputs are read here. `job` is as in a manifest."""
        if not work.reading:
            return seen._replace(files=tuple(self._urls(seen.job, i)[""] for i in range(len(job["inputs"]))))
        about = chunk.at_home(chunk.Chunk(**seen.about), self._second_inputs)
        folder, name = about.url.split("/")[-2:]  # the pilot numbers inputs and friends in turn, and marks a view
        index = int("".join(filter(str.isdecimal, folder))) // (1 + len(work.reading.friends))

        def at(index: int) -> Witness:
            urls = self._urls(seen.job, index, work.takes_chunk and not folder.isdecimal())
            here = replace(about, url=urls.pop(""), inputs=about.inputs | urls)
            return seen._replace(about=vars(here))

        def has_its_events(one: Witness) -> bool:
            with suppress(forks.Failed):  # it is too short
                return bool(forks.run(lambda: witness.mark(given(work, one).events) == seen.mark, LONGEST))
            return False

        if not job.get("reused"):
            return at(index)
        # The call may have been made in another task's job, which had the same bytes in another place.
        paths = job["inputs"]
        likely = sorted(
            range(len(paths)), key=lambda i: (paths[i] != about.path, Path(paths[i]).name != unquote(name), i != index)
        )
        return next(filter(has_its_events, map(at, likely)), None) or at(likely[0])


@contextmanager
def serving(task: int, has_with: bool) -> Iterator[Inputs]:
    with tempfile.TemporaryDirectory() as folder:
        if has_with:
            run("get-with", "--", str(task), folder)
        command = [program(), "serve-inputs", str(task)]
        with (
            suppress(BrokenPipeError),  # as its input is closed
            subprocess.Popen(command, stdin=PIPE, stdout=PIPE, stderr=STDOUT, text=True) as server,
        ):
            yield Inputs(task, server, folder)


@contextmanager
def sent(task: int, job: int) -> Iterator[Path]:
    """Yield a folder with the files that a job was sent."""
    with tempfile.TemporaryDirectory() as folder:
        if (fetched := Path(run("get-sent", "--", f"{task}.{job}", folder).rstrip("\n"))).is_file():
            with tarfile.open(fetched) as archive:
                archive.extractall(
                    fetched := Path(folder, "files"), (one for one in archive if one.isfile()), filter="data"
                )
        yield fetched


def given(work: parcel.Work, seen: Witness) -> parcel.Given:
    """Read what a witness that has been located was given."""
    if not work.reading:
        return parcel.Given(files=list(map(_fetched, seen.files)))
    about = chunk.Chunk(**json.loads(json.dumps(seen.about)))  # which the function may change
    friends = {name: (about.inputs[name], tree) for name, tree in seen.trees.items()}
    reader = reading.Events(work.reading._replace(starts_small=False, chunk_size=seen.entries))
    (events,) = reader.chunks(about.url, friends, about.first, about.last)
    return parcel.Given(events, replace(about, entropy=tuple(about.entropy)))


def _fetched(url: str) -> Path:
    parts, path = urlsplit(url), Path(tempfile.mkdtemp(), unquote(url.rpartition("/")[2]))
    (connection := http.client.HTTPConnection(parts.netloc)).request("GET", parts.path)
    with connection.getresponse() as response, path.open("wb") as file:
        shutil.copyfileobj(response, file)
        if response.status != http.client.OK or response.length:
            raise OSError(f"cannot read all of {path.name}: {response.reason}")
    return path
