"""The fsspec file system tess://DATASET/PATH, which reads a dataset's files with your own rights and verifies them.

fsspec takes any OSError in a listing for an absent file, and goes on. So only an absent file raises one here.
"""

import hashlib
import http.client
import io
import json
import os
import socket
import subprocess
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from subprocess import PIPE, STDOUT
from typing import Any

from fsspec.spec import AbstractBufferedFile, AbstractFileSystem

from tess.command import Error, program

_PIECE = 4 << 20  # the most that the command gives at once
_AT_ONCE = 8

Info = dict[str, Any]


class _Helper:
    """A `tess serve-files`, which ends when this process and its forks have."""

    def __init__(self) -> None:
        try:
            self._process = subprocess.Popen(
                [program(), "serve-files"], stdin=PIPE, stdout=PIPE, stderr=STDOUT, text=True, process_group=0
            )
        except FileNotFoundError:
            raise Error("the tess command is not on PATH") from None
        assert self._process.stdout
        self._address = self._process.stdout.readline().strip()
        if not self._address.startswith("/"):
            said = self._address.removeprefix("tess: ")
            self._process.communicate()
            raise Error(said)

    def ask(self, what: str, query: dict[str, object]) -> tuple[int, bytes]:
        connection = http.client.HTTPConnection("tess")
        with socket.socket(socket.AF_UNIX) as connection.sock:
            connection.sock.connect(self._address)
            connection.request("GET", f"/{what}?{urllib.parse.urlencode(query, errors='surrogateescape')}")
            with connection.getresponse() as answer:
                return answer.status, answer.read()


_helpers: dict[str | None, _Helper] = {}  # by $TESS_CONFIG
_locks: dict[int, threading.Lock] = {}  # by process, since a fork may inherit one that is held


def _ask(what: str, **query: object) -> bytes:
    """Ask the helper. If it has gone, or its token is no longer good, ask a new one."""
    config, lock = os.environ.get("TESS_CONFIG"), _locks.setdefault(os.getpid(), threading.Lock())
    if "TESS_ATTEMPT" in os.environ and not config:
        raise Error("a job has no rights of yours, so it cannot open tess://; open chunk.url, or give it as with_=")
    for _ in range(2):
        with lock:
            helper = _helpers[config] = _helpers.get(config) or _Helper()
        try:
            status, answer = helper.ask(what, query)
        except (OSError, http.client.HTTPException) as error:
            status, answer = 0, f"tess serve-files gave no answer: {error!r}".encode()
        if status not in (0, 403):
            break
        with lock:
            if _helpers.get(config) is helper:
                del _helpers[config]
    if status != 200:
        raise (FileNotFoundError if status == 404 else Error)(answer.decode(errors="replace").strip())
    return answer


def _folder(name: str) -> Info:
    return {"name": name, "size": 0, "type": "directory"}


class FileSystem(AbstractFileSystem):  # type: ignore[misc]
    """Each instance, and so each `uproot.open`, keeps to the version of a dataset that it first saw.

    Args:
        region: The region whose caches to read through. By default the grid chooses.
    """

    protocol = "tess"
    cachable = False

    def __init__(self, region: str = "", versions: dict[str, str] | None = None, **options: Any) -> None:
        super().__init__(**options)
        self._region, self._versions = region, dict(versions or {})
        self._sizes: dict[str, int] = {}
        self._folders: dict[str, dict[str, dict[str, Info]]] = {}

    def __reduce__(self) -> tuple[type, tuple[str, dict[str, str]]]:
        return FileSystem, (self._region, self._versions)

    def _version(self, dataset: str) -> str:
        return self._versions.get(dataset) or self._versions.setdefault(
            dataset, json.loads(_ask("version", dataset=dataset))
        )

    def _ask_of(self, path: str, what: str, **query: object) -> bytes:
        dataset, _, inner = path.partition("/")
        return _ask(what, dataset=self._version(dataset), path=inner, region=self._region, **query)

    def _tree(self, dataset: str) -> dict[str, dict[str, Info]]:
        """Return the entries of each folder of a dataset."""
        if dataset not in self._folders:
            folders: dict[str, dict[str, Info]] = {dataset: {}}
            for inner, size in json.loads(_ask("files", dataset=self._version(dataset))).items():
                entry = {"name": f"{dataset}/{inner}", "size": size, "type": "file"}
                while "/" in (name := entry["name"]):
                    entry, held = _folder(name.rpartition("/")[0]), entry
                    folders.setdefault(entry["name"], {}).setdefault(name, held)
            self._folders[dataset] = folders
        return self._folders[dataset]

    def _size(self, path: str) -> int:
        if path not in self._sizes:
            self._sizes[path] = int(self._ask_of(path, "size"))
        return self._sizes[path]

    def info(self, path: str, **_: Any) -> Info:
        path = self._strip_protocol(path)
        dataset, _slash, inner = path.partition("/")
        if not inner:
            return _folder(path and self._version(dataset) and path)
        try:
            return {"name": path, "size": self._size(path), "type": "file"}
        except FileNotFoundError:
            if path in self._tree(dataset):
                return _folder(path)
            raise

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        if path := self._strip_protocol(path):
            folder = self._tree(path.partition("/")[0]).get(path)
            entries = [self.info(path)] if folder is None else [dict(entry) for entry in folder.values()]
        else:  # without versions, or a pattern would find each file once for each
            entries = [_folder(name) for name in sorted({d.rpartition("@")[0] for d in json.loads(_ask("datasets"))})]
        return entries if detail else [entry["name"] for entry in entries]

    def glob(self, path: str, maxdepth: int | None = None, **options: Any) -> Any:
        """The names have their dataset's version, since another instance may open them after a new one has come."""

        def versioned(name: str) -> str:
            dataset, slash, inner = name.partition("/")
            return self._version(dataset) + slash + inner

        found = super().glob(path, maxdepth, **options)
        if isinstance(found, dict):
            return {versioned(name): info | {"name": versioned(name)} for name, info in found.items()}
        return [versioned(name) for name in found]

    def ukey(self, path: str) -> str:
        """Differs between a dataset's versions, so that a cache can tell a new file from an old one of its size."""
        dataset, _, inner = self.info(path)["name"].partition("/")
        return hashlib.sha256(ascii((self._version(dataset), inner, self.info(path))).encode()).hexdigest()

    def checksum(self, path: str) -> int:
        return int(self.ukey(path), 16)

    def _type(self, path: str) -> str:
        try:
            return str(self.info(path)["type"])
        except FileNotFoundError:
            return ""

    def exists(self, path: str, **_: Any) -> bool:
        return bool(self._type(path))

    def isfile(self, path: str) -> bool:
        return self._type(path) == "file"

    def isdir(self, path: str) -> bool:
        return self._type(path) == "directory"

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **_: Any) -> bytes:
        return self.cat_ranges([path], [start], [end])[0]

    def cat_ranges(self, paths: list[str], starts: Any, ends: Any, *_: Any, **__: Any) -> list[bytes]:
        """Read several ranges at once. A failure is raised, and never returned in place of bytes."""
        starts, ends = (given if isinstance(given, list) else [given] * len(paths) for given in (starts, ends))
        pieces = []
        for i, (path, start, end) in enumerate(zip(map(self._strip_protocol, paths), starts, ends, strict=True)):
            first, last, _step = slice(start, end).indices(self._size(path))
            pieces += [(i, path, at, min(at + _PIECE, last)) for at in range(first, last, _PIECE)]

        def read(piece: tuple[int, str, int, int]) -> bytes:
            return self._ask_of(piece[1], "bytes", **{"from": piece[2], "to": piece[3]})

        parts: list[list[bytes]] = [[] for _ in paths]
        with ThreadPoolExecutor(_AT_ONCE) as threads:
            for piece, data in zip(pieces, (threads.map if len(pieces) > 1 else map)(read, pieces), strict=True):
                parts[piece[0]].append(data)
        return [b"".join(part) for part in parts]

    def _open(self, path: str, mode: str = "rb", block_size: int | None = None, **options: Any) -> AbstractBufferedFile:
        if mode != "rb":
            raise io.UnsupportedOperation("a dataset never changes: add files with tess dataset upload")
        return _File(self, path, mode, block_size or 1 << 20, **{"size": self._size(path)} | options)


class _File(AbstractBufferedFile):  # type: ignore[misc]
    def _fetch_range(self, start: int, end: int) -> bytes:
        return bytes(self.fs.cat_file(self.path, start, end))
