"""Carries a law branch's local targets to its job and back. A pack names each file by its target's number."""

import hashlib
import io
import os
import shutil
import tarfile
import tempfile
from collections.abc import Container
from pathlib import Path
from typing import TypeAlias

from tess import places
from tess.command import UsageError

MOST_BYTES = 1 << 30  # of a branch's local inputs, and of its outputs, which pass through memory

Stamp: TypeAlias = tuple[int, int] | str | None
"""What tells a change: a file's size and time, the text of a link that travels as one, or None for a folder."""


def is_inner_link(path: Path, top: Path) -> bool:
    """Tell a link that stays within its target, and so means the same in a job."""
    if path == top or not path.is_symlink():
        return False
    named = os.path.normpath(path.parent / os.readlink(path))
    return places.is_within(named, [str(top)]) and places.is_within(os.path.realpath(path), [os.path.realpath(top)])


def stamp(path: Path, top: Path) -> Stamp:
    if is_inner_link(path, top) or not path.exists():
        return os.readlink(path)
    return None if path.is_dir() else (path.stat().st_size, path.stat().st_mtime_ns)


def stamps(paths: list[str], sent: list[str]) -> dict[str, Stamp]:
    """Return each file and folder of the sent targets by its name in a pack."""
    found = {}
    for number, top in enumerate(map(Path, paths)):
        parts = [top] if places.is_within(str(top), sent) else [p for p in map(Path, sent) if top in p.parents]
        for path in (path for part in parts for path in (part, *part.rglob("*"))):
            if path.exists() or is_inner_link(path, top):
                found[str(Path(str(number), path.relative_to(top)))] = stamp(path, top)
    return found


def pack(paths: list[str], but: Container[str] = (), sent: list[str] | None = None) -> bytes:
    """In a job, `sent` has the targets that came with it."""

    def is_partial(folder: str) -> bool:
        """Tell a folder that the job has only because something in it came along."""
        if sent is None or places.is_within(folder, map(os.path.realpath, sent)):
            return False
        return any(places.is_within(os.path.realpath(inner), [folder]) for inner in (*sent, *paths, os.getcwd()))

    def add(path: Path, name: str, top: Path) -> None:
        if name in but:
            return
        real = os.path.realpath(path)
        is_loop = sent is not None and places.is_within(os.path.realpath(path.parent), [real])  # as a link to .. is
        if is_inner_link(path, top) or (path.is_symlink() and path.is_dir() and (is_loop or is_partial(real))):
            link = tarfile.TarInfo(name)
            link.type, link.linkname = tarfile.SYMTYPE, places.at_home(os.readlink(path))
            return archive.addfile(link)
        if sent is not None and path.is_symlink() and not path.exists():
            raise UsageError(f"the output {path} is a link to {os.readlink(path)}, which the job lacks: require it")
        if not path.exists():
            return
        if packed.tell() + os.path.getsize(path) > MOST_BYTES:
            raise UsageError(f"{path} takes a branch's local targets past 1 GiB: keep such files in a dataset")
        archive.add(path, name, recursive=False)
        for inner in sorted(os.listdir(path)) if path.is_dir() else ():
            add(path / inner, f"{name}/{inner}", top)

    with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w", dereference=True) as archive:
        for number, top in enumerate(map(Path, paths)):
            add(top, str(number), top)
    return packed.getvalue()


def _move(new: Path, place: Path) -> None:
    """A folder that is there keeps its mode, and the files of others."""
    if place.is_dir() and new.is_dir() and not new.is_symlink():
        for inner in list(new.iterdir()):
            _move(inner, place / inner.name)
        return
    if new.is_symlink() and place.is_dir() and not place.is_symlink():
        place.rmdir()  # the job has removed what it held
    os.replace(new, place)


def unpack(packed: bytes, paths: list[str]) -> None:
    """Give each target its name only once it is whole, since law takes one that exists for complete."""
    with tarfile.open(fileobj=io.BytesIO(packed)) as archive:
        by_target: dict[str, list[tarfile.TarInfo]] = {}
        for entry in archive:
            by_target.setdefault(entry.name.partition("/")[0], []).append(entry)
        for number, entries in by_target.items():
            (path := Path(paths[int(number)])).parent.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory(dir=path.parent, prefix=".tess-") as beside:
                archive.extractall(beside, [entry for entry in entries if not entry.issym()], filter="data")
                for link in (entry for entry in entries if entry.issym()):
                    Path(beside, link.name).symlink_to(link.linkname)
                _move(Path(beside, number), path)


def path_of(name: str, paths: list[str]) -> Path:
    number, _, rest = name.partition("/")
    return Path(paths[int(number)], rest)


def overwritten(packed: bytes, paths: list[str], shared: Container[str], seen: dict[str, Stamp]) -> set[str]:
    """Return the files in shared targets that a pack would replace, and that its job has not `seen` as they now are."""
    with tarfile.open(fileobj=io.BytesIO(packed)) as archive:
        names = [entry.name for entry in archive if entry.isfile()]
    files = ((name, path_of(name, paths), path_of(name.partition("/")[0], paths)) for name in names)
    there = ((name, path, top) for name, path, top in files if str(top) in shared and path.is_file())
    return {str(path) for name, path, top in there if path.stat().st_size and stamp(path, top) != seen.get(name)}


def digests(packed: bytes, paths: list[str], wanted: Container[str] | None = None) -> dict[str, bytes]:
    with tarfile.open(fileobj=io.BytesIO(packed)) as archive:
        entries = {str(path_of(entry.name, paths)): entry for entry in archive if entry.isfile()}
    spans = {path: slice(e.offset_data, e.offset_data + e.size) for path, e in entries.items()}
    return {path: hashlib.sha256(packed[at]).digest() for path, at in spans.items() if wanted is None or path in wanted}


def is_as_seen(path: str, digest: bytes, seen: dict[str, Stamp]) -> bool:
    """Tell a file that has these bytes, and had them when a job was given it."""
    if not os.path.isfile(path) or stamp(Path(path), Path(path)) not in seen.values():
        return False
    return hashlib.sha256(Path(path).read_bytes()).digest() == digest


def remove(names: list[str], paths: list[str]) -> None:
    """Remove what a job has. It saw a link out as a folder, so nothing tells whether it meant the files behind one."""
    doomed = {
        path: [above for above in path.parents if places.is_within(str(above), paths)]
        for path in (path_of(name, paths) for name in names)
    }
    outermost = [path for path, above in doomed.items() if doomed.keys().isdisjoint(above)]
    for link in (above for path in outermost for above in doomed[path] if above.is_symlink()):
        raise UsageError(f"it removes old outputs behind the link {link}: remove those or the link, and run it again")
    for path in outermost:
        if path.is_dir() and not path.is_symlink():
            shutil.rmtree(path)
        else:
            path.unlink(missing_ok=True)
