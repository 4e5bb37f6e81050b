"""The tests run against a grid of their own, and need the tess command on PATH."""

import contextlib
import subprocess
import sys

import awkward as ak
import numpy as np
import pytest
import uproot

import tess

SIZES = [1000, 0, 2500, 300]  # entries in each file, which are numbered on through the dataset


def count(events):
    return tess.Sum(len(events))


def pytest_configure(config):
    config.addinivalue_line("filterwarnings", "error::tess.Unchecked")


def write(path, start, entries, rntuple):
    number = np.arange(start, start + entries)
    columns = {"number": number, "Jet_pt": ak.unflatten(np.repeat(number / 2, number % 3), number % 3)}
    path.parent.mkdir(parents=True, exist_ok=True)
    with uproot.recreate(path) as file:
        if rntuple:
            file.mkrntuple("Events", columns)
        else:
            tree = file.mktree("Events", {"number": "int64", "Jet_pt": "var * float64"})
            for at in range(0, entries, 400):
                tree.extend({name: values[at : at + 400] for name, values in columns.items()})


@pytest.fixture(scope="session")
def archive(tmp_path_factory):
    archive = tmp_path_factory.mktemp("archive")
    for name in ("tree", "rntuple"):
        for i, entries in enumerate(SIZES):
            write(archive / name / f"part {i}.root", sum(SIZES[:i]), entries, name == "rntuple" and entries > 0)
    write(archive / "broken/a.root", 0, 100, False)
    (archive / "broken/b.root").write_text("not ROOT")
    (archive / "wide").mkdir()
    with uproot.recreate(archive / "wide/a.root") as file:
        columns = {f"x{i}": np.random.default_rng(i).random(100_000) for i in range(20)}
        file.mktree("Events", dict.fromkeys(columns, "float64")).extend(columns)
    return archive


@contextlib.contextmanager
def running(folder, archive):
    mounts = [f"--mount={path}" for path in {sys.prefix, sys.base_prefix}]
    shape = ["--regions=1", "--pilots=2", "--slots=2", "--lease=6s", f"--destination=disk={folder}-disk"]
    subprocess.run(["tess", "up", f"--dir={folder}", f"--archive={archive}", *mounts, *shape, "--detach"], check=True)
    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("TESS_CONFIG", f"{folder}/client.yaml")
            for dataset in archive.iterdir():
                subprocess.run(["tess", "dataset", "add", dataset.name, dataset.name + "/"], check=True)
            yield folder
    finally:
        subprocess.run(["tess", "down", f"--dir={folder}"], check=True)
        (folder / "client.yaml").unlink()  # or the judges of failed maps would wait for the grid to come back


@pytest.fixture(scope="session")
def grid(tmp_path_factory, archive):
    with running(tmp_path_factory.mktemp("grid"), archive) as folder:
        yield folder


@pytest.fixture
def own_grid(tmp_path, archive):
    with running(tmp_path / "grid", archive) as folder:
        yield folder
