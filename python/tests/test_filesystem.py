import os
import pickle
import random
import signal
import subprocess

import fsspec
import pytest
import uproot
from conftest import SIZES

import tess
from tess import filesystem


def upload(name, file, data):
    file.write_bytes(data)
    subprocess.run(["tess", "dataset", "upload", name, file], check=True)


def test_uproot_reads_trees_and_rntuples(grid):
    for name in ("tree", "rntuple"):
        with uproot.open(f"tess://{name}/{name}/part 2.root") as file:
            assert file["Events"]["number"].array().tolist() == list(range(1000, 3500))
    assert len(uproot.concatenate({"tess://tree/tree/*.root": "Events"}, ["number"])) == sum(SIZES)


def test_ranges_are_those_of_the_file(grid, archive):
    fs, whole, draw = fsspec.filesystem("tess"), (archive / "wide/a.root").read_bytes(), random.Random(1)
    assert len(whole) > 3 * filesystem._PIECE
    offsets = [None, 0, -5, len(whole), len(whole) + 9, *(draw.randrange(len(whole)) for _ in range(3))]
    for start in offsets:
        got = fs.cat_ranges(["tess://wide/wide/a.root"] * len(offsets), start, offsets)
        assert [data == whole[start:end] for data, end in zip(got, offsets, strict=True)] == [True] * len(offsets)
    with fs.open("wide/wide/a.root") as file:
        file.seek(-100, os.SEEK_END)
        assert file.read() == whole[-100:]


def test_listings(grid, archive):
    fs = fsspec.filesystem("tess")
    assert {"tree", "wide"} <= set(fs.ls("", detail=False))
    assert fs.ls("tree") == [{"name": "tree/tree", "size": 0, "type": "directory"}]
    assert fs.du("tree", total=False) == {f"tree/tree/{f.name}": f.stat().st_size for f in (archive / "tree").iterdir()}
    assert (fs.isdir("tree/tree"), fs.exists("tree/tree/absent"), fs.exists("absent")) == (True, False, False)
    with pytest.raises(FileNotFoundError, match="has no file"):
        fs.cat_file("tree/absent")
    with pytest.raises(OSError, match="never changes"):
        fs.open("tree/new", "wb")


def test_an_open_file_keeps_its_version_and_a_new_one_gets_the_newest(grid, tmp_path):
    name = "a&b=c #?%20.txt"
    upload("changing", tmp_path / name, b"old bytes")
    old = fsspec.filesystem("tess")
    assert old.cat_file(f"changing/{name}", 0, 3) == b"old"
    upload("changing", tmp_path / name, b"new words")
    assert (
        old.cat_file(f"changing/{name}", 4)
        == pickle.loads(pickle.dumps(old)).cat_file(f"changing/{name}", 4)
        == b"bytes"
    )
    assert fsspec.filesystem("tess").cat_file(f"changing/{name}") == b"new words"
    assert fsspec.filesystem("tess").ukey(f"changing/{name}") != old.ukey(f"changing/{name}")
    assert fsspec.filesystem("tess").cat_file(f"changing@1/{name}") == b"old bytes"


def test_a_helper_that_was_killed_is_replaced(grid):
    fs = fsspec.filesystem("tess")
    assert fs.cat_file("broken/broken/b.root") == b"not ROOT"
    helper = filesystem._helpers[os.environ["TESS_CONFIG"]]._process
    helper.send_signal(signal.SIGTERM)
    helper.wait()
    assert fs.cat_file("broken/broken/b.root") == b"not ROOT"


def test_another_users_upload_is_not_shown(grid, tmp_path, monkeypatch):
    upload("secret", tmp_path / "x", b"mine")
    other = tmp_path / "bob.yaml"
    subprocess.run(["tess", "admin", "token", "issue", "user", "bob", f"--save={other}"], check=True)
    monkeypatch.setenv("TESS_CONFIG", str(other))
    fs = fsspec.filesystem("tess")
    assert fs.cat_file("broken/broken/b.root") == b"not ROOT"
    with pytest.raises((FileNotFoundError, tess.Error), match="secret"):
        fs.cat_file("secret/x")


def test_a_mistyped_region_is_not_taken_for_an_absent_file(grid):
    with pytest.raises(tess.Error, match="no region"):
        fsspec.filesystem("tess", region="nowhere").exists("broken/broken/b.root")


def test_a_failure_is_never_taken_for_an_absent_file(monkeypatch, tmp_path):
    monkeypatch.setenv("TESS_CONFIG", str(tmp_path / "none.yaml"))
    fs = fsspec.filesystem("tess")
    for ask in (fs.glob, fs.exists, fs.isfile, fs.find):
        with pytest.raises(tess.Error, match="no grid is configured"):
            ask("tree/tree/*.root")
    with pytest.raises(tess.Error):
        fs.cat_ranges(["tree/tree/part 0.root"], [0], [9])


def test_a_loop_over_a_pattern_keeps_to_one_version(grid, tmp_path):
    def add(value):
        for name in "ab":
            with uproot.recreate(tmp_path / f"{name}.root") as file:
                file.mktree("Events", {"x": "int64"}).extend({"x": [value]})
        subprocess.run(["tess", "dataset", "upload", "looped", *tmp_path.glob("*.root")], check=True)

    add(1)
    for events in uproot.iterate({"tess://looped/*.root": "Events"}):
        assert events.x.tolist() == [1]
        add(2)
