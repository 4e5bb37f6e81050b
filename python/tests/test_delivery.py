"""Outputs go to a destination."""

import json
from pathlib import Path

import pytest
from conftest import count

import tess


def test_a_task_is_delivered_and_exported(grid):
    task = tess.submit(["sh", "-c", "echo {job} >n"], count=2, deliver="disk:first")
    task.wait()
    task.export("disk:second")
    for folder in ("first", "second"):
        assert Path(f"{grid}-disk", folder, "1/n").read_text() == "1\n"


def test_map_delivers_its_joined_result(grid):
    with pytest.raises(tess.UsageError, match="no destination"):
        tess.map(count, "tree", deliver="tape:count")
    with pytest.warns(match="expires in 30 days"):
        task = tess.map(count, "tree", files_per_job=1, deliver="disk:count", keep="30d")
    assert task.result() == 3800
    manifest = json.loads(Path(f"{grid}-disk/count/manifest.json").read_text())
    assert (manifest["task"], len(manifest["jobs"]), manifest["complete"]) == (task.final_id, 1, True)
    task.keep("forever")
    assert "expiry" not in task.status()
