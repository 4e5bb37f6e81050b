"""A pool's slots are held and warm, and yet each map and call starts as in a new process."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import awkward as ak
import numpy as np
import pytest
import uproot
from conftest import count, running

import tess
from tess.shelf import Shelf

EVERY = list(range(3800))


def numbers(events):
    return {"n": tess.Concat(events.number.to_numpy().tolist()), "pt": tess.Sum(float(ak.sum(events.Jet_pt)))}


def spoil(events):
    answer = numbers(events)
    events.number.to_numpy()[:] = -1
    return answer


def bytes_read(task):
    jobs = json.loads(subprocess.check_output(["tess", "show", "--json", f"{task.id}.0"]))["jobs"]
    return sum(attempt["usage"]["read_bytes"] for attempt in jobs[0]["attempts"])


def starter():
    """Name the process that forked this one, by when it started."""
    return Path(f"/proc/{os.getppid()}/stat").read_text().rpartition(")")[2].split()[19]


def look_and_leave(mark):
    places = [Path(folder, "mark") for folder in (tempfile.gettempdir(), "/dev/shm")]
    found = [hasattr(np, "mark"), "MARK" in os.environ, *(place.exists() for place in places)]
    np.mark = os.environ["MARK"] = mark
    places[0].write_text(mark)
    return found, starter(), os.environ["TESS_TASK"]


def test_calls_are_forks_of_one_process_and_share_nothing(own_grid):
    with tess.Pool(slots=4, check=False) as pool:
        answers = [f.result() for turn in "abc" for f in [pool.submit(look_and_leave, turn) for _ in range(8)]]
    assert not any(any(found) for found, _, _ in answers)
    assert len({task for _, _, task in answers}) >= 3
    assert len({parent for _, parent, _ in answers}) <= 4


def test_a_process_that_a_call_leaves_is_gone_before_the_next(own_grid):
    def leave():
        others = [p for p in Path("/proc").glob("[0-9]*/cmdline") if p.read_bytes().startswith(b"sleep\x00987")]
        subprocess.Popen(["sleep", "987"], start_new_session=True)
        return len(others)

    with tess.Pool(slots=1, check=False) as pool:
        assert [pool.submit(leave).result() for _ in range(3)] == [0] * 3


def test_a_sent_module_takes_the_place_of_a_package_that_is_already_imported(own_grid, tmp_path):
    (tmp_path / "uproot.py").write_text("mine = True")
    with tess.Pool(slots=4) as pool:
        assert pool.map(count, "tree").result() == 3800
    with tess.Pool(slots=4, send=tmp_path / "uproot.py", check=False) as pool:
        assert pool.submit(lambda: __import__("uproot").mine).result()


def test_what_one_map_names_in_imports_does_not_reach_the_next(own_grid):
    def has_it(_events):
        return tess.Same("wave" in sys.modules)

    with tess.Pool(slots=4, check=False) as pool:
        assert [pool.map(has_it, "tree", imports=names).result() for names in ("wave", ())] == [True, False]


def test_a_new_grids_map_is_not_joined_by_the_old_ones_merge(tmp_path, archive):
    for name in ("old", "new"):
        with running(tmp_path / name, archive):
            task = tess.map(len, "tree", files_per_job=1, reduce=lambda a, b: a + b)
            if name == "new":  # which gets the number that the merge had
                tess.map(count, "wide").wait()
            assert task.result(check=False) == 3800


@pytest.mark.parametrize("dataset", ["tree", "rntuple"])
def test_kept_events_are_the_files_whatever_the_ranges_and_earlier_functions(own_grid, dataset):
    expected = {"n": EVERY, "pt": sum(n / 2 * (n % 3) for n in EVERY)}
    with tess.Pool(slots=4) as pool:
        for fn, size in [(spoil, 700), (spoil, 700), (spoil, 700), (numbers, 170), (numbers, 2000)]:
            assert pool.map(fn, dataset, chunk_size=size).result() == expected
        assert pool.map(lambda e: tess.Same(e.fields), dataset, columns="number").result() == ["number"]


def test_a_pool_reads_its_columns_only_at_first(own_grid):
    with tess.Pool(slots=1) as pool:
        tasks = []
        for pause in (0, 0, 0, 6):  # after which a worker has been stopped
            time.sleep(pause)
            tasks.append(pool.map(count, "wide", columns="x1*"))
            assert tasks[-1].result() == 100_000
    assert bytes_read(tasks[-1]) < bytes_read(tasks[0]) / 10


@pytest.mark.xfail(reason="5423: a worker keeps its events until idle has passed", raises=AssertionError, strict=True)
def test_a_pool_that_is_shut_down_leaves_no_events_on_its_pilot(own_grid):
    read = []
    for _ in range(2):
        with tess.Pool(slots=1, idle="1h") as pool:
            (task := pool.map(count, "wide", columns="x1*")).result()
        read.append(bytes_read(task))
    assert read[1] > read[0] / 2


def test_a_shelf_gives_nothing_that_is_damaged_or_incomplete(monkeypatch):
    monkeypatch.setattr(Shelf, "file", None)
    monkeypatch.setattr(Shelf, "room", 0)
    Shelf.provide(20_000)
    shelf = Shelf.open()
    for first in (0, 1000, 2000):  # the last does not fit
        shelf.put("k", first, first + 1000, np.arange(first, first + 1000))
    assert [one[a:b].tolist() for one, a, b in Shelf.open().get("k", 999, 1002)] == [[999], [1000, 1001]]
    assert Shelf.open().get("k", 1500, 2001) is None
    whole = os.pread(Shelf.file.fileno(), 20_000, 0)
    for at in (0, 5, 50, 5000):
        os.pwrite(Shelf.file.fileno(), whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :], 0)
        assert Shelf.open().get("k", 0, 10) is None


def test_nothing_is_kept_where_the_users_model_decodes_a_class(monkeypatch):
    monkeypatch.setattr(Shelf, "file", None)
    monkeypatch.setattr(Shelf, "room", 0)
    Shelf.provide(20_000)
    assert Shelf.open()
    monkeypatch.setitem(uproot.classes, "Hit", type("Model_Hit", (uproot.Model,), {}))
    assert Shelf.open() is None


def test_a_merge_does_not_wait_for_the_slots_that_its_pool_holds(own_grid):
    with tess.Pool(slots=4, idle="1h") as pool:
        tess.wait(1)
        assert pool.map(len, "tree", files_per_job=1, reduce=lambda a, b: a + b).result(60) == 3800


def test_a_dead_session_holds_its_slots_only_for_the_idle_time(own_grid):
    script = "import os, tess, time; pool = tess.Pool(slots=4, idle='8s'); tess.wait(1); os._exit(0)"
    subprocess.run([sys.executable, "-c", script], check=True)
    other = tess.submit("true", count=1, estimate="1s")
    other.wait(60)
    held, started = (json.loads(subprocess.check_output(["tess", "show", "--json", job])) for job in ("1.0", "2.0"))
    assert started["jobs"][0]["attempts"][0]["started_ms"] >= held["jobs"][0]["attempts"][0]["started_ms"] + 8000


def test_leaving_a_pool_gives_its_slots_back(own_grid):
    with tess.Pool(slots=4, idle="1h") as pool:
        tess.wait(1)
        other = tess.submit("true", count=1, estimate="1s")
        assert pool.map(count, "tree").result() == 3800
        assert other.status()["queued"] == 1
    other.wait(60)
    with pytest.raises(RuntimeError, match="shut down"):
        pool.map(count, "tree")


def test_a_map_outlives_the_machine_of_its_pool(own_grid):
    def slowly(events):
        time.sleep(0.2)
        return numbers(events)

    pilot = next(p for p in json.loads((own_grid / "processes.json").read_text()) if p["role"] == "pilot")
    with tess.Pool(slots=4) as pool:
        assert pool.map(numbers, "tree").result()["n"] == EVERY
        task = pool.map(slowly, "tree", entries_per_step=200)
        os.kill(pilot["pid"], signal.SIGKILL)
        assert task.result()["n"] == EVERY
        assert pool.map(numbers, "tree").result()["n"] == EVERY


def test_what_a_pool_cannot_be_is_refused(grid):
    for wrong in ({"slots": 0}, {"slots": 1001}, {"idle": "2h"}, {"idle": "soon"}, {"key": "k"}):
        with pytest.raises(tess.UsageError):
            tess.Pool(**wrong)
    with tess.Pool(slots=1) as pool, pytest.raises(tess.UsageError, match=r"give memory to tess\.Pool"):
        pool.map(count, "tree", memory="2GB")


def test_a_map_that_is_taken_up_on_a_new_grid_has_nothing_of_the_old_ones(tmp_path, archive):
    with running(tmp_path / "old", archive):
        old = tess.map(len, "tree", reduce=max)
        assert old.result() > 0
    with running(tmp_path / "new", archive):
        script = "import tess; tess.map(len, 'tree', reduce=lambda a, b: a + b, files_per_job=1).wait()"
        subprocess.run([sys.executable, "-c", script], check=True)
        with pytest.raises(tess.Error, match="reduce"):  # and not the largest range, by the old map's max
            tess.MapTask(old.id).partial()
        assert tess.MapTask(old.id).partial(reduce=lambda a, b: a + b).value == 3800
