"""The function of tess.map is given exactly its range and its columns, or the step fails."""

import runpy
from pathlib import Path

import awkward as ak
import numpy as np
import pytest
import uproot

from tess import parcel, reading, source


@pytest.fixture
def read(tmp_path, monkeypatch):
    monkeypatch.setattr(source, "StreamSource", uproot.MemmapSource)
    with uproot.recreate(tmp_path / "a.root") as file:
        columns = {name: np.arange(10) for name in ("x", "w[a]", "wa")}
        file.mktree("Events", dict.fromkeys(columns, "int64")).extend(columns)

    def read(columns, first, last):
        reader = reading.Reader(parcel.Reading("Events", columns, 4))
        return [(len(events), events.fields) for events in reader.chunks(str(tmp_path / "a.root"), first, last)]

    return read


def test_a_name_with_brackets_is_no_pattern(read):
    assert read(["x", "w[a]"], 1, 7) == [(4, ["x", "w[a]"]), (2, ["x", "w[a]"])]
    assert read(["w[a-z]"], 0, 1) == [(1, ["wa"])]


def test_a_range_that_the_tree_cannot_fill_fails(read):
    with pytest.raises(ValueError, match="read 2 entries of Events, where the range has 4"):
        read(None, 8, 12)


@pytest.mark.parametrize("make", ["mktree", "mkrntuple"])
def test_the_benchmark_counts_each_entry_of_a_range_once(tmp_path, make):
    example = runpy.run_path(Path(__file__).parents[2] / "examples/benchmark/dimuon.py")
    columns = {name: ak.unflatten(np.ones(30), [3] * 10) for name in example["COLUMNS"]} | {"MET_pt": np.ones(10)}
    with uproot.recreate(tmp_path / "a.root") as file:
        getattr(file, make)("Events", columns)
    assert example["analyse"](str(tmp_path / "a.root"), 3, 6)[0].sum() == 3
