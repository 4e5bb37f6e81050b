import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import threading
import venv
from collections import defaultdict
from dataclasses import dataclass

import awkward as ak
import numpy as np
import pytest
import uproot
from conftest import SIZES, count

import tess

pytestmark = pytest.mark.usefixtures("grid")
EVERY = list(range(sum(SIZES)))


def numbers(events):
    return tess.Concat(events.number.tolist())


@pytest.mark.parametrize("dataset", ["tree", "rntuple"])
@pytest.mark.parametrize("options", [{}, {"files_per_job": 1, "chunk_size": 170}])
def test_every_entry_comes_once_and_in_order(dataset, options):
    assert tess.map(numbers, dataset=dataset, tree="Events", columns=["number"], **options).result() == EVERY


def test_fixed_ranges():
    task = tess.map(lambda events: tess.Concat([len(events)]), "tree", entries_per_step=900)
    assert task.result() == [900, 100, 900, 900, 700, 300]
    assert tess.MapTask(task.id, task.reduce_id).result() == task.result()


@dataclass
class Tally:
    fields: set
    jets: defaultdict


def test_own_classes_and_reduce():
    def tally(events):
        return Tally(set(events.fields), defaultdict(lambda: 0, all=int(ak.count(events.Jet_pt))))

    def join(a, b):
        a.jets["all"] += b.jets["all"]
        return Tally(a.fields | b.fields, a.jets)

    results = tess.map(tally, ["tree", "rntuple"], columns="Jet_*", reduce=join, files_per_job=2).results()
    expected = Tally({"Jet_pt"}, {"all": sum(n % 3 for n in EVERY)})
    assert results == {"tree": expected, "rntuple": expected}


def test_only_the_columns_named_are_fetched(archive):
    task = tess.map(count, "wide", columns=["x3"], entries_per_step=100_000)
    assert task.result() == 100_000
    assert re.search(r"Columns:? +x3\n", subprocess.check_output(["tess", "show", str(task.id)], text=True))
    attempts = json.loads(subprocess.check_output(["tess", "show", "--json", str(task.id)]))["jobs"][0]["attempts"]
    # The job is in as many pieces as slots came free. Each opens the file, and one has the entries.
    *others, most = sorted(attempt["usage"]["read_bytes"] for attempt in attempts)
    column = (archive / "wide/a.root").stat().st_size / 20
    assert 0 < most < 1.25 * column
    assert all(read < column / 4 for read in others)


def test_an_exception_comes_back_with_its_traceback_and_file():
    def picky(events):
        if ak.any(events.number == 2000):
            raise ValueError("too\nround")
        return tess.Sum(0)

    with pytest.raises(tess.TaskFailed, match="ValueError: too") as failure:
        tess.map(picky, "tree").result()
    assert failure.value.file == "tree/part 2.root"
    assert 'in picky\n    raise ValueError("too\\nround")' in failure.value.traceback
    assert "worker.py" not in failure.value.traceback
    assert "tree/part 2.root" in str(failure.value)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"dataset": "tree", "tree": "events"}, "it has no events, only Events"),
        ({"dataset": "tree", "columns": ["number", "Muon_*"]}, r"has no column Muon_\*"),
        ({"dataset": "broken"}, "broken/b.root.*not a ROOT file"),
        ({"fn": len, "dataset": "tree", "reduce": lambda a, b: 1 / 0, "entries_per_step": 900}, "ZeroDivisionError"),
    ],
)
def test_failures_name_their_cause(arguments, message):
    with pytest.raises(tess.TaskFailed, match=message):
        tess.map(**{"fn": count} | arguments).result()


def test_refusals():
    lock = threading.Lock()
    with pytest.raises(tess.UsageError, match="cannot be sent"):
        tess.map(lambda events: lock, "tree")
    with pytest.raises(tess.Error, match="nowhere"):
        tess.map(count, "nowhere")


def test_a_bad_file_is_left_out_only_when_asked():
    with pytest.warns(UserWarning, match=r"not complete(?s:.*)broken/b.root"):
        assert tess.map(count, "broken", skip_failed=1).result() == 100


def test_the_same_key_gives_the_same_task():
    first, second = (tess.map(numbers, "tree", key="again", files_per_job=1) for _ in range(2))
    assert first == second


def test_a_script_sends_its_own_modules(tmp_path):
    (tmp_path / "cuts.py").write_text("def odd(events): return events[events.number % 2 == 1]\n")
    (tmp_path / "main.py").write_text(
        "import cuts, tess\nprint(tess.map(lambda e: tess.Sum(len(cuts.odd(e))), 'tree').result())\n"
    )
    assert subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path, text=True) == f"{len(EVERY) // 2}\n"


def test_over_another_tasks_outputs():
    copies = tess.submit("cp {input} copy.root", dataset="tree", output="copy.root", estimate="1s")
    assert tess.map(numbers, input_task=copies, glob="*.root", columns="number").result() == EVERY


@pytest.fixture
def port():
    """An address that stays taken after its server has closed, so that no other program comes to answer there."""
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        yield holder.getsockname()


def test_a_reclaim_changes_nothing(own_grid, port):
    """The function stops at one range until the pilot that runs it has been killed."""
    pilots = [p for p in json.loads((own_grid / "processes.json").read_text()) if p["role"] == "pilot"]
    with socket.create_server(port) as server:
        address = server.getsockname()

        def halting(events):
            if events.number[0] == 2000:
                with contextlib.suppress(ConnectionError), socket.create_connection(address) as connection:
                    connection.recv(1)
            return numbers(events)

        task = tess.map(halting, "tree", entries_per_step=100)
        halted = server.accept()[0]
    with halted:
        for pilot in pilots:
            os.kill(pilot["pid"], signal.SIGKILL)
        assert halted.recv(1) == b""
    others = [subprocess.Popen(pilot["argv"]) for pilot in pilots]
    try:
        assert task.result() == EVERY
        assert "lost" in subprocess.check_output(["tess", "show", f"{task.id}.0"], text=True)
    finally:
        for pilot in others:
            pilot.terminate()
            pilot.wait()


def test_software_supplies_the_interpreter_and_its_packages(tmp_path):
    venv.create(tmp_path / "env", system_site_packages=True, symlinks=True)
    next(tmp_path.glob("env/lib/*/site-packages")).joinpath("only_there.py").write_text("FACTOR = 2\n")
    subprocess.run(["tess", "software", "add", "mine", tmp_path / "env"], check=True)
    shutil.rmtree(tmp_path / "env")

    def scaled(events):
        import only_there

        return tess.Sum(only_there.FACTOR * len(events))

    task = tess.map(scaled, dataset="tree", software="mine", files_per_job=2)
    with pytest.raises(tess.TaskFailed, match=r"could not be checked.*only_there.*check=False"):
        task.result()
    assert task.result(check=False) == 2 * len(EVERY)


def test_a_scan_of_a_global_gives_each_value_its_own_result(tmp_path):
    script = """\
import tess
class Passed:
    def __init__(self, numbers): self.n = sum(n >= CUT for n in numbers)
    def __add__(self, other):
        self.n += other.n
        return self
for CUT in (0, 3000):
    passed = tess.map(lambda e: Passed(e.number.tolist()), "tree", files_per_job=2).result()
    print(type(passed) is Passed, passed.n, Passed([1]).n)
"""
    printed = subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, text=True)
    assert printed == f"True {len(EVERY)} 1\nTrue {len(EVERY) - 3000} 0\n"


def test_a_set_has_one_order_in_all_jobs():
    names = set("abcdefghijklmnop")
    assert len(tess.map(lambda _: {tuple(names)}, "tree", reduce=set.union, files_per_job=1).result()) == 1


def test_an_empty_list_of_datasets_is_refused():
    with pytest.raises(tess.UsageError, match="empty"):
        tess.submit("true", dataset=[])


@pytest.mark.filterwarnings("ignore:.*cannot save")
def test_a_map_that_waits_for_its_inputs_is_not_taken_for_one_job(tmp_path):
    copy = ["sh", "-c", "sleep 2; cp {input} copy.root"]
    copies = tess.submit(copy, dataset="tree", files_per_job=1, output="copy.root", estimate="2s")
    over = {"input_task": copies, "glob": "copy.root", "files_per_job": 1}
    reduced, passed_on = tess.map(len, reduce=lambda a, b: a + b, **over), tess.map(count, **over)
    final = passed_on.final_id
    assert reduced.result() == passed_on.result() == len(EVERY)
    assert len(tess.get(final, tmp_path)["jobs"]) == 1


def test_one_jobs_share_is_never_the_result(tmp_path):
    task = tess.map(count, "tree", files_per_job=2)
    assert task.result() == len(EVERY)
    assert task.last_id == task.id
    again = f"import tess; print(tess.MapTask({task.id}).result())"
    assert subprocess.check_output([sys.executable, "-c", again], text=True) == f"{len(EVERY)}\n"
    assert [job["job"] for job in task.get(tmp_path)["jobs"]] == [0]
    assert tess.MapTask(task.final_id).result(check=False) == len(EVERY)


@pytest.mark.parametrize("size", [-1, 0, 2.5, True])
def test_a_chunk_has_entries(size):
    with pytest.raises(tess.UsageError, match="chunk_size"):
        tess.map(count, "tree", chunk_size=size)


def test_a_tree_that_readers_would_open_differently_must_be_named(archive):
    for i, entries in enumerate((5, 3)):
        with (uproot.update if i else uproot.recreate)(archive / "twice.root") as file:
            file.mktree("Events", {"x": "int64"}).extend({"x": np.arange(entries)})
    subprocess.run(["tess", "dataset", "add", "twice", "twice.root"], check=True)
    with pytest.raises(tess.TaskFailed, match="ROOT would open cycle 1 of Events and uproot cycle 2"):
        tess.map(count, "twice").result()
    assert tess.map(count, "twice", tree="Events;2").result() == 3
    (archive / "twice.root").unlink()  # each of the archive's entries is a folder for the next grid


@pytest.mark.usefixtures("grid")
@pytest.mark.parametrize("is_in_place", [False, True])
def test_a_function_that_changes_its_events_is_repeated_on_those_of_the_file(is_in_place):
    def hundreds(events):
        if is_in_place:
            events.number.to_numpy()[:] //= 100
        else:
            events["number"] = events.number // 100
        return tess.Sum(np.count_nonzero(events.number.to_numpy() % 100 > 0))

    assert tess.map(hundreds, "tree", check=60).result() == 3700


@pytest.mark.usefixtures("grid")
def test_a_column_may_be_optional(archive):
    (path := archive / "optional/a.root").parent.mkdir()
    with uproot.recreate(path) as file:
        file.mkrntuple("Events", ak.Array({"x": [1.5, None, 2.0]}))
    subprocess.run(["tess", "dataset", "add", "optional", "optional/"], check=True)
    assert tess.map(count, "optional").result() == 3
