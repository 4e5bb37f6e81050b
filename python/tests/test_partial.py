"""Partial results, samples and progress."""

import json
import os
import signal
import subprocess
import time

import pytest
from conftest import count

import tess

ALL = 3800


def slowly(events):
    time.sleep(len(events) / 150)
    return tess.Concat(events.number.tolist())


def numbers(events):
    return tess.Concat(events.number.tolist())


def test_partial_results_have_no_entry_twice_while_a_pilot_is_killed(own_grid):
    task = tess.map(slowly, dataset="tree", columns="number", files_per_job=3)
    pilots = [p for p in json.loads((own_grid / "processes.json").read_text()) if p["role"] == "pilot"]
    counts, progress, exact = [0], [], 0
    while not task.done():
        value, share = task.partial()
        value = value or []
        assert value == sorted(set(value)) and len(value) >= counts[-1]
        assert share < 1 or len(value) == ALL
        exact += 0 < len(value) < ALL / 2 and share == pytest.approx(len(value) / ALL)
        counts.append(len(value))
        progress.append(task.status())
        if len(value) > ALL / 5 and len(pilots) == 2:
            os.kill(pilots.pop()["pid"], signal.SIGKILL)
        time.sleep(0.2)
    assert len(set(counts)) > 4 and exact
    assert any(0 < s["progress"] < 1 and s["eta_s"] and s["entries_done"] and not s["committed"] for s in progress)
    assert task.partial() == (list(range(ALL)), 1.0)
    assert (task.status()["progress"], task.status()["eta_s"], task.status()["entries_done"]) == (1, 0, ALL)


def test_a_task_that_has_not_begun_has_no_value(grid):
    task = tess.map(len, dataset=["tree", "rntuple"], reduce=max, require="nowhere")
    assert task.partials() == {"tree": (None, 0), "rntuple": (None, 0)}
    assert (task.status()["progress"], task.status()["eta_s"]) == (0, None)
    with pytest.raises(tess.Error, match="call partials"):
        task.partial()
    del tess.mapping._gleanings[task.id]  # as in another session
    with pytest.raises(tess.UsageError, match="give reduce="):
        task.partials()
    assert task.partials(reduce=max)["tree"].share == 0
    task.cancel()


def test_a_failed_task_raises(grid):
    task = tess.map(count, dataset="broken", no_hold=True)
    with pytest.raises(tess.TaskFailed):
        task.wait()
    with pytest.raises(tess.TaskFailed, match=r"b\.root"):
        task.partial()


def test_a_sample_is_fixed_and_says_that_it_is_one(grid, tmp_path):
    whole = tess.map(numbers, dataset="tree", columns="number", sample="10%")
    apart = tess.map(numbers, dataset="tree", columns="number", sample=0.1, files_per_job=1)
    with pytest.warns(UserWarning, match="it is a sample: it ran only 10%"):
        taken = whole.result()
    with pytest.warns(UserWarning, match="it is a sample"):
        assert apart.result() == taken
        manifest = apart.get(tmp_path)
        assert whole.partial() == (taken, pytest.approx(0.1))
    assert len(set(taken)) == ALL // 10
    eighths = [(number - 1000) * 8 // 2500 for number in taken]  # of the largest file, which has a stretch in each
    assert [eighths.count(i) for i in range(8)] == pytest.approx([250 / 8] * 8, abs=2)
    assert manifest["sampled"] and not manifest["complete"] and manifest["left_out"][0]["sample"] == 0.1


@pytest.mark.parametrize("sample", ["0%", "101%", 1, "nan", "few", -0.1])
def test_a_sample_must_be_a_share(grid, sample):
    with pytest.raises(tess.UsageError, match="want a share"):
        tess.map(count, dataset="tree", sample=sample)


def test_result_shows_progress(grid, capsys):
    assert len(tess.map(slowly, dataset="tree", columns="number").result()) == ALL
    shown = capsys.readouterr()
    assert "entries/s, about" in shown.err and not shown.out


def test_more_datasets_than_slots_all_have_an_early_value(own_grid):
    names = [f"copy{i}" for i in range(6)]
    for name in names:
        subprocess.run(["tess", "dataset", "add", name, "tree/"], check=True)

    def crawl(events):
        time.sleep(len(events) / 10)
        return count(events)

    task, end = tess.map(crawl, dataset=names, columns="number"), time.monotonic() + 120
    while not all(value for value, _ in task.partials().values()):
        assert time.monotonic() < end  # each job would take 380 s
        time.sleep(0.2)
    task.cancel()


def test_a_files_sample_is_the_same_beside_other_files_and_is_warned_of_once(grid):
    with pytest.warns(UserWarning, match="it is a sample") as said:
        alone, beside = (
            tess.map(numbers, names, columns="number", sample="10%").results()["tree"]
            for names in ("tree", ["tree", "rntuple"])
        )
    assert alone == beside
    assert len([one for one in said if "it is a sample" in str(one.message)]) == 2


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize("files_per_job", [1, 4])
def test_a_sample_may_have_no_entry_of_some_files_or_of_any(files_per_job):
    some, none = (
        tess.map(count, name, sample=share, files_per_job=files_per_job)
        for name, share in (("tree", "0.04%"), ("wide", "0.000001%"))
    )
    with pytest.warns(UserWarning, match="sample"):
        assert 1 <= some.result() == some.partial().value <= 3
        with pytest.raises(tess.Error, match="never called"):
            none.result()
