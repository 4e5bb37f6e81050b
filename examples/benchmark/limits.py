"""The least time in which this machine could bring an analysis its bytes."""

import os
import socket
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import uproot

PIECE = 128 << 20


def rate(move: Callable[[int], int]) -> float:
    """Bytes a second, with every core calling `move`, which returns how many it moved."""
    cores = len(os.sched_getaffinity(0))
    with ThreadPoolExecutor(cores) as pool:
        start = time.monotonic()
        return sum(pool.map(move, range(cores))) / (time.monotonic() - start)


def read(paths: Sequence[Path], number: int) -> int:
    turn, which = divmod(number, len(paths))
    with open(paths[which], "rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), turn * PIECE, PIECE, os.POSIX_FADV_DONTNEED)
        return len(os.pread(file.fileno(), PIECE, turn * PIECE))


def copy(_: int) -> int:
    source, target = np.ones(PIECE, np.uint8), np.ones(PIECE, np.uint8)
    for _ in range(16):
        np.copyto(target, source)
    return 16 * PIECE


def send(_: int) -> int:
    data = bytearray(1 << 20)
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname()) as near:
        far = server.accept()[0]
        with far, ThreadPoolExecutor(1) as pool:
            sink = bytearray(len(data))
            pool.submit(lambda: [far.recv_into(sink, 0, socket.MSG_WAITALL) for _ in range(512)])
            for _ in range(512):
                near.sendall(data)
    return 512 * len(data)


def describe(paths: Sequence[Path], columns: Sequence[str]) -> str:
    stored = unpacked = 0
    for path in paths:
        with uproot.open({path: "Events"}) as tree:
            stored += sum(tree[column].compressed_bytes for column in columns)
            unpacked += sum(tree[column].uncompressed_bytes for column in columns)
    os.sync()
    disk, memory, network = rate(lambda number: read(paths, number)), rate(copy), rate(send)
    return (
        f"reads {stored / 1e9:.2f} of {sum(path.stat().st_size for path in paths) / 1e9:.2f} GB; at least"
        f" {stored / disk:.2f} s by disk ({disk / 1e9:.1f} GB/s),"
        f" {(stored + unpacked) / memory:.2f} s by memory ({memory / 1e9:.0f} GB/s),"
        f" {2 * stored / network:.2f} s by two hops of loopback ({network / 1e9:.0f} GB/s)"
    )
