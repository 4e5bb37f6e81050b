"""How uproot reads a streamed input.

Its default reader sends a request for each basket and needs aiohttp. Its HTTPSource connects anew for each
request, and after a request for a single range fetches that again and sends all later ones singly.
"""

import http.client
import queue
from collections.abc import Iterator
from typing import Any
from urllib.parse import urlsplit

import uproot
from uproot.source.chunk import Chunk

RANGES_PER_REQUEST = 2000


class StreamSource(uproot.source.chunk.Source):  # type: ignore[misc]
    """Reads over one connection to the pilot, which stalls rather than fails, so there is no timeout."""

    def __init__(self, file_path: str, **_options: Any) -> None:
        super().__init__()
        url = urlsplit(file_path)
        self._file_path, self._path = file_path, url.path
        self._connection = http.client.HTTPConnection(url.netloc)
        self._connection.request("HEAD", self._path)
        with self._connection.getresponse() as response:
            if response.status != http.client.OK:
                raise OSError(f"cannot open {file_path}: {response.status} {response.reason}")
            self.tag = response.headers["ETag"]  # which only the same bytes have
            self._num_bytes = int(response.headers["Content-Length"])

    def chunk(self, start: int, stop: int) -> Any:
        return self.chunks([(start, stop)], queue.Queue())[0]

    def chunks(self, ranges: list[tuple[int, int]], notifications: queue.Queue[Any]) -> list[Any]:
        # In the file's order, neighbouring baskets are fetched from the cache together.
        wanted = sorted({(start, stop) for start, stop in ranges if start < min(stop, self._num_bytes)})
        data: dict[tuple[int, int], bytes] = {}
        for at in range(0, len(wanted), RANGES_PER_REQUEST):
            batch = wanted[at : at + RANGES_PER_REQUEST]
            data.update(zip(batch, self._fetch(batch), strict=True))
        chunks = [Chunk.wrap(self, data.get((start, stop), b""), start) for start, stop in ranges]
        for chunk in chunks:
            notifications.put(chunk)
        return chunks

    def _fetch(self, ranges: list[tuple[int, int]]) -> Iterator[bytes]:
        asked = ",".join(f"{start}-{stop - 1}" for start, stop in ranges)
        self._connection.request("GET", self._path, headers={"Range": f"bytes={asked}"})
        with self._connection.getresponse() as response:
            for start, stop in ranges:
                length = min(stop, self._num_bytes) - start
                line = response.headers["Content-Range"] or _part_range(response)
                data = response.read(length)
                if not line.startswith(f"bytes {start}-{start + length - 1}/") or len(data) != length:
                    raise OSError(f"cannot read bytes {start} to {stop} of {self._file_path}: {response.reason}")
                yield data
            response.read()

    @property
    def closed(self) -> bool:
        return self._connection.sock is None

    def __enter__(self) -> "StreamSource":
        return self

    def __exit__(self, *_error: object) -> None:
        self._connection.close()


def _part_range(response: http.client.HTTPResponse) -> str:
    """Read up to the bytes of the next part, and return its Content-Range."""
    found = ""
    while (line := response.readline().decode("latin-1")) and not (found and line == "\r\n"):
        if line.startswith("Content-Range: "):
            found = line.removeprefix("Content-Range: ")
    return found
