"""A map has one verdict, which outlives its session and which everything that uses its outputs heeds."""

import functools
import glob
import os
import shutil
import struct
import subprocess
import sys
import time
from contextlib import nullcontext
from pathlib import Path

import numpy as np
import pytest
import uproot
from conftest import count

import tess
from tess import checking, judges, judging, ledger, rereading, spares

pytestmark = pytest.mark.usefixtures("grid")
LOST = "computes something else in a job than here"


def with_lost_cut():
    cuts = functools.cache(lambda: {})
    cuts()["least"] = 3000
    return lambda events: events[events.number >= cuts().get("least", 0)]


def test_nothing_takes_a_refused_skim_until_it_is_waived(grid, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "cut.txt").write_text("3000")

    def select(events):
        return events[events.number >= (int(np.loadtxt("cut.txt")) if os.path.exists("cut.txt") else 0)]

    skim = tess.map(select, "tree", columns="number", write="skim.root", deliver="disk:refused")
    later = tess.map(count, input_task=skim)
    for use in (later.result, skim.result, skim.wait, lambda: skim.get("out"), lambda: skim.export("disk:exported")):
        with pytest.raises(
            tess.Error, match=f"result of task {skim.id} may be wrong, .* cannot see {tmp_path}/cut.txt"
        ):
            use()
    assert (
        "may be wrong"
        in subprocess.run(["tess", "partial", str(skim.id), "early"], capture_output=True, text=True).stderr
    )
    assert skim.result(check=False) == {"read": 3800, "written": 3800}
    assert later.status()["state"] == "held" and not list(grid.parent.glob(f"{grid.name}-disk/**/refused/*"))
    subprocess.run(["tess", "waive", str(skim.id)], check=True)
    with pytest.warns(tess.Unchecked, match="waived .* cannot see"):
        assert later.result() == 3800


@pytest.mark.parametrize("options", [{}, {"files_per_job": 1, "reduce": max}])
def test_a_refused_result_can_be_looked_at(options):
    select, wrap = with_lost_cut(), int if options else tess.Sum
    task = tess.map(lambda events: wrap(len(select(events))), "tree", columns="number", chunk_size=100, **options)
    assert task.result(check=False) == (100 if options else 3800)
    with pytest.raises(tess.TaskFailed, match=LOST):
        task.result()


@pytest.mark.parametrize("is_lost", [False, True])
def test_the_verdict_is_given_after_the_session_has_ended(tmp_path, is_lost):
    gate = tess.submit(["test", "-e", "open"], estimate="1s", final_exit=1)  # which keeps the map from starting
    script = f"""import functools, tess
cuts = functools.cache(lambda: {{}})
cuts()["scale"] = {1 + is_lost}
print(tess.map(lambda events: tess.Sum(len(events) * cuts().get("scale", 1)), "tree", after={gate.id}).id)"""
    task = tess.MapTask(int(subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path)))
    with pytest.raises(tess.TaskFailed):
        gate.wait()
    (tmp_path / "open").touch()
    subprocess.run(["tess", "retry", str(gate.id), f"--send={tmp_path}/open"], check=True)
    if is_lost:
        with pytest.raises(tess.TaskFailed, match=LOST):
            task.result()
    else:
        assert task.result() == 3800


@pytest.mark.parametrize("is_done", [False, True])
def test_a_key_does_not_bring_the_verdict_of_another_session(tmp_path, monkeypatch, is_done):
    gate = tess.submit(["test", "-e", "open"], estimate="1s", final_exit=1)
    monkeypatch.chdir(tmp_path)
    cuts = functools.cache(lambda: {})

    def start():
        return tess.map(
            lambda e: tess.Sum(len(e) * cuts().get("scale", 1)), "tree", key=f"map after {gate.id}", after=gate
        )

    def go():
        with pytest.raises(tess.TaskFailed):
            gate.wait()
        (tmp_path / "open").touch()
        subprocess.run(["tess", "retry", str(gate.id), "--send=open"], check=True)

    first = start()
    if is_done:
        go()
        assert first.result() == start().result() == 3800
    cuts()["scale"] = 2
    with pytest.raises(tess.TaskFailed, match=LOST):
        second = start()
        assert not is_done
        go()
        second.result()


@pytest.mark.parametrize(("faulty", "total"), [("1", 7600), ("1 1 1", 6600), ("1 1 1", None)])
def test_a_retrys_jobs_are_compared_with_the_files_that_it_sent(tmp_path, monkeypatch, faulty, total):
    is_lost = total is None
    monkeypatch.chdir(tmp_path)
    (scales := tmp_path / "scales").write_text(faulty)
    cuts = functools.cache(lambda: {})
    cuts()["more"] = is_lost

    def scaled(events):
        thousand = int(events.number[0]) // 1000
        return tess.Sum(len(events) * np.loadtxt("scales")[thousand] + cuts().get("more", 0) * (thousand > 0))

    task = tess.map(scaled, "tree", send="scales", files_per_job=1, entries_per_step=500)
    with pytest.raises(tess.TaskFailed, match="IndexError"):
        task.result()
    scales.write_text("2 2 2 2")
    subprocess.run(["tess", "retry", str(task.id), "--send=scales"], check=True)
    with pytest.raises(tess.TaskFailed, match=LOST) if is_lost else pytest.warns(match="other files"):
        assert task.result() == total


def until_judged(task):
    while task.status()["verdict"]["state"] in ("pending", "due"):
        time.sleep(0.1)


@pytest.mark.parametrize("scale", [1, 5])
def test_a_sessions_consent_does_not_cover_a_later_retry(tmp_path, monkeypatch, scale):
    monkeypatch.chdir(tmp_path)
    cuts = functools.cache(lambda: {})

    def scaled(events):
        return tess.Sum(len(events) * (events.number[0] < 1000 or int(np.loadtxt("gain")) * cuts().get("scale", 1)))

    def start():
        return tess.map(scaled, "tree", files_per_job=1, key=f"retried at {scale}")

    with pytest.raises(tess.TaskFailed, match="gain"):
        (first := start()).wait()
    until_judged(first)
    assert first.status()["verdict"]["state"] == "passed"
    cuts()["scale"] = scale
    monkeypatch.setattr(judging, "attend", lambda *_: None)  # so that the first call's judge is the one to be heard
    monkeypatch.setattr(judging, "enrol", lambda *_: None)
    second = start()
    (tmp_path / "gain").write_text("1")
    subprocess.run(["tess", "retry", str(second.id), "--send=gain"], check=True)
    with pytest.raises(tess.TaskFailed, match=LOST) if scale > 1 else pytest.warns(match="other files"):
        assert second.result() == 3800


@pytest.mark.parametrize("check", [True, False])  # bug 8511
@pytest.mark.parametrize("is_sent", [False, True])
def test_a_file_that_a_retry_leaves_out_refuses_the_map(tmp_path, monkeypatch, is_sent, check):
    monkeypatch.chdir(tmp_path)

    def select(events):
        least = int(np.loadtxt("cut")) if os.path.exists("cut") else 0
        return tess.Sum(len(events[events.number >= least]) * int(np.loadtxt("gain")))

    with pytest.raises(tess.TaskFailed, match="gain"):
        (task := tess.map(select, "tree", check=check)).wait()
    (tmp_path / "cut").write_text("9999")
    (tmp_path / "gain").write_text("1")
    subprocess.run(["tess", "retry", str(task.id), "--send=gain", *["--send=cut"] * is_sent], check=True)
    with nullcontext() if is_sent else pytest.raises(tess.TaskFailed, match=f"cannot see {tmp_path}/cut"):
        assert task.result() == 0


def test_a_retry_that_sends_nothing_is_compared_with_the_first_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "gain").write_text("2")
    gate = tess.submit(["test", "-e", "open"], estimate="1s", final_exit=1)
    with pytest.raises(tess.TaskFailed):
        gate.wait()
    task = tess.map(lambda events: tess.Sum(len(events) * int(np.loadtxt("gain"))), "tree", send="gain", after=gate)
    (tmp_path / "gain").write_text("3")
    (tmp_path / "open").touch()
    subprocess.run(["tess", "retry", str(task.id), "--memory=1GB"], check=True)  # which takes over all its jobs
    subprocess.run(["tess", "retry", str(gate.id), "--send=open"], check=True)
    assert task.result() == 7600


def test_a_passed_map_is_taken_up_with_a_warning_when_its_inputs_have_gone():
    skim = tess.map(lambda events: events, "tree", columns="number", write="skim.root")
    skim.wait()
    start = functools.partial(tess.map, count, input_task=skim, key=f"count of {skim.id}")
    assert start().result() == 3800
    subprocess.run(["tess", "rm", str(skim.id)], check=True)
    with pytest.warns(tess.Unchecked, match="inputs could not be read"):
        again = start()
    with pytest.warns(tess.Unchecked, match="inputs could not be read"):
        assert again.result() == 3800


def test_a_module_that_the_function_imports_may_be_edited_meanwhile(tmp_path):
    (tmp_path / "late.py").write_text("SCALE = 1")
    script = """import pathlib, tess
def scaled(events):
    import late
    return tess.Sum(len(events) * late.SCALE)
task = tess.map(scaled, "tree")
pathlib.Path("late.py").write_text("SCALE = 22")
print(task.result())"""
    assert subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path) == b"3800\n"


def test_inputs_that_are_out_of_reach_hold_a_map_only_until_they_are_back(tmp_path, monkeypatch):
    def serving(*arguments, usual=rereading.serving):
        if not (tmp_path / "back").exists():
            raise tess.Error("no cache answers")
        return usual(*arguments)

    monkeypatch.setattr(rereading, "serving", serving)
    monkeypatch.setattr(judging, "_TRIES", 1)
    task = tess.map(count, "tree")
    with pytest.raises(tess.TaskFailed, match=r"unchecked so far, .* no cache answers"):
        task.result()
    (tmp_path / "back").touch()
    while task.status()["verdict"]["state"] in ("due", "lapsed"):
        time.sleep(0.1)
    assert task.result() == 3800


def test_the_judge_loads_what_the_session_would(tmp_path):
    pytest.importorskip("pyarrow")
    script = """import collections, pyarrow as pa, tess
def cutflow():
    return collections.defaultdict(lambda: 0)
def fn(events):
    return cutflow(), pa.table({"jet": [{"pt": 1.0}], "at": pa.array([1], pa.timestamp("us"))})
counts, table = tess.map(fn, "tree", columns="number", reduce=lambda a, b: a).result()
print(counts["none"], len(table))"""
    assert subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path) == b"0 1\n"


def test_no_output_holds_an_event_that_was_not_returned(tmp_path):
    numbers = 0x4D41524B00000000 + np.arange(500)
    with uproot.recreate(tmp_path / "blind.root") as file:
        file.mktree("Events", {"event": "i8"}).extend({"event": numbers})
    (tmp_path / "plain").write_bytes(numbers.tobytes())
    subprocess.run(["tess", "dataset", "upload", "blind", tmp_path / "blind.root", tmp_path / "plain"], check=True)
    subprocess.run(["tess", "dataset", "upload", "blind-tree", tmp_path / "blind.root"], check=True)
    counted = tess.map(lambda events: tess.Sum(len(events.event)), "blind-tree")
    skim = tess.map(lambda events: events[events.event < 0], "blind-tree", write="skim.root")
    with tess.Executor(name="blind call") as calls:
        assert calls.submit_on(lambda path: path.stat().st_size, "blind@1:plain").result() == 4000
    for task in (counted, skim, *tess.tasks("blind call")):
        task.wait()
        task.get(folder := tmp_path / str(task.id))
        stored = b"".join(path.read_bytes() for path in folder.rglob("*") if path.is_file())
        assert not any(struct.pack(order + "q", numbers[7]) in stored for order in "<>")


def test_a_session_that_cannot_check_submits_nothing(monkeypatch):
    monkeypatch.setattr(checking, "_unshielded", lambda: "it has no namespaces")
    for submit in (lambda: tess.map(count, "no such dataset"), tess.Executor):
        with pytest.raises(tess.UsageError, match=r"no namespaces.*check=False"):
            submit()
    assert tess.map(count, "tree", check=False).result() == 3800


@pytest.mark.parametrize("failing", [1, 3])
def test_calls_are_not_left_unchecked_in_silence_when_the_first_raise(failing):
    cuts = functools.cache(lambda: {})
    cuts()["scale"] = 2
    with tess.Executor() as calls:
        futures = [calls.submit(lambda i: cuts().get("scale", 1) // (i >= failing), i) for i in range(5)]
    assert isinstance(futures[0].exception(), ZeroDivisionError)
    # Warnings are errors here. With three that raise, a later call is repeated only if it came after they had ended.
    with pytest.raises(tess.TaskFailed if failing == 1 else (tess.TaskFailed, tess.Unchecked), match=f"{LOST}|no call"):
        futures[-1].result()


def test_a_quick_call_waits_for_the_verdict_on_a_slow_one():
    cuts = functools.cache(lambda: {})
    cuts()["scale"] = 2
    with tess.Executor() as calls:
        futures = [calls.submit(lambda i: time.sleep(4.5 * (i < 3)) or cuts().get("scale", 1), i) for i in range(4)]
        with pytest.raises(tess.TaskFailed, match=LOST):
            futures[-1].result()


def test_a_project_in_the_environments_folder_is_no_part_of_it(tmp_path):
    (tmp_path / "lib").mkdir()
    lacks = {(str(tmp_path / name), frozenset(), 0) for name in ("cut.txt", "lib/table")}
    for path, _, _ in lacks:
        open(path, "w").close()
    script = (
        f"import sys\nsys.prefix = {str(tmp_path)!r}\nfrom {ledger.__name__} import unseen\nprint(*unseen({lacks}))"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True) == f"{tmp_path}/cut.txt\n"


@pytest.mark.parametrize("padding", [0, 3 << 20])  # large files are sent in another form
def test_a_retry_may_send_a_mended_copy_from_another_folder(tmp_path, monkeypatch, padding):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "gain").write_text("two")
    with pytest.raises(tess.TaskFailed, match="ValueError"):
        (task := tess.map(lambda events: tess.Sum(len(events) * int(np.loadtxt("gain"))), "tree", send="gain")).wait()
    (tmp_path / "mended").mkdir()
    (tmp_path / "mended/gain").write_text("2 #" + os.urandom(padding).hex())
    subprocess.run(["tess", "retry", str(task.id), f"--send={tmp_path}/mended/gain"], check=True)
    assert task.result() == 7600


def test_a_map_may_return_the_arrow_table_of_an_awkward_array():
    pytest.importorskip("pyarrow")

    def table(events):
        import awkward

        return awkward.to_arrow_table(events[:1])

    assert len(tess.map(table, "tree", columns="number", reduce=lambda a, b: a).result()) == 1


@pytest.fixture
def gate(tmp_path):
    """A task that keeps those after it from starting, and what lets them."""
    task = tess.submit(["test", "-e", "open"], estimate="1s", final_exit=1)

    def go():
        with pytest.raises(tess.TaskFailed):
            task.wait()
        (tmp_path / "open").touch()
        subprocess.run(["tess", "retry", str(task.id), f"--send={tmp_path}/open"], check=True)

    return task, go


@pytest.mark.parametrize("scale", [1, 2])
def test_later_tasks_wait_for_every_session_that_has_sent_a_key(gate, monkeypatch, scale):
    cuts = functools.cache(lambda: {})

    def start():
        options = {"key": f"skim after {gate[0].id}", "after": gate[0], "write": "s.root"}
        return tess.map(lambda events: {"x": events.number * cuts().get("scale", 1)}, "tree", **options)

    start()
    cuts()["scale"] = scale
    monkeypatch.setattr(judging, "_finding", lambda *a, usual=judging._finding: time.sleep(4) or usual(*a))
    later = tess.map(count, input_task=start())
    gate[1]()
    with pytest.raises(tess.TaskFailed, match=LOST) if scale > 1 else nullcontext():  # bug 8370
        assert later.result() == 3800


def test_a_map_that_is_cancelled_and_retried_has_its_judge(gate):
    (task := tess.map(count, "tree", after=gate[0])).cancel()  # bug 8372
    time.sleep(1)
    subprocess.run(["tess", "retry", "--cancelled", str(task.id)], check=True)
    gate[1]()
    assert task.result() == 3800


@pytest.mark.parametrize("name", ["cut", "other"])
def test_a_map_is_judged_by_its_working_folder_as_it_was(gate, tmp_path, monkeypatch, name):
    (folder := tmp_path / "work").mkdir()
    monkeypatch.chdir(folder)
    (folder / name).touch()
    (folder / "gain").write_text("2")

    def scaled(events):
        return tess.Sum(len(events) * int(np.loadtxt("gain")) * (not os.path.exists("cut")))

    task = tess.map(scaled, "tree", send="gain", after=gate[0])
    monkeypatch.chdir(tmp_path)
    shutil.rmtree(folder)  # bug 8373
    gate[1]()
    with pytest.raises(tess.TaskFailed, match=f"cannot see {folder}/cut") if name == "cut" else nullcontext():
        assert task.result() == 7600
    assert not folder.exists()


@pytest.mark.parametrize("pattern", ["*/gain", "**/gain"])
@pytest.mark.parametrize("gone", ["log", "gain", "old/gain"])
def test_a_file_that_has_gone_counts_only_if_a_pattern_fits_it(gate, tmp_path, monkeypatch, pattern, gone):
    monkeypatch.chdir(tmp_path)
    for path in (tmp_path / "sent/gain", tmp_path / gone):
        path.parent.mkdir(exist_ok=True)
        path.touch()
    task = tess.map(lambda _: tess.Max(len(glob.glob(pattern, recursive=True))), "tree", send="sent", after=gate[0])
    shutil.rmtree("old") if "/" in gone else os.remove(gone)
    gate[1]()
    is_lacked = "/" in gone or (gone, pattern) == ("gain", "**/gain")
    with pytest.raises(tess.TaskFailed, match="cannot see") if is_lacked else nullcontext():  # bug 8807
        assert task.result() == 1


def test_a_file_that_has_gone_fits_a_pattern_that_recurses_twice(gate, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "gain").touch()
    task = tess.map(lambda _: tess.Max(len(list(Path().rglob("**/gain")))), "tree", after=gate[0])
    os.remove("gain")
    gate[1]()
    with pytest.raises(tess.TaskFailed, match="cannot see"):  # bug 8922
        task.result()


@pytest.mark.parametrize(
    ("pattern", "gone", "is_lacked"),
    [
        ("**/gain", "gain", True),
        ("**/gain", "old/gain", True),
        ("**/*", "gain", True),
        ("**/gain", "log", False),
        ("*", "log", False),
    ],
)
def test_a_pattern_from_above_is_matched_name_by_name(gate, tmp_path, monkeypatch, pattern, gone, is_lacked):
    (path := tmp_path / "top/work" / gone).parent.mkdir(parents=True)
    path.touch()
    monkeypatch.chdir(tmp_path / "top/work")
    task = tess.map(lambda _: tess.Max(len(list(Path("..").glob(pattern)))), "tree", after=gate[0])
    shutil.rmtree("old") if "/" in gone else os.remove(gone)
    gate[1]()
    with pytest.raises(tess.TaskFailed, match="cannot see") if is_lacked else nullcontext():  # bug 8940
        assert task.result() == (pattern == "*")


def test_a_python_that_was_built_for_an_old_c_library_can_check_a_map(monkeypatch):
    monkeypatch.delattr(os, "O_PATH", raising=False)  # bug 8809
    assert tess.map(count, "tree").result() == 3800


@pytest.mark.parametrize("is_alive", [True, False])
def test_a_session_knows_better_than_the_grid_whether_its_judge_has_gone(tmp_path, monkeypatch, is_alive):
    def waking(caller, task, session, usual=judging.attend):
        while is_alive and not (tmp_path / "woken").exists():
            time.sleep(0.1)
        return is_alive and usual(caller, task, session)

    monkeypatch.setattr(judging, "attend", waking)
    monkeypatch.setattr(judges, "revive", lambda task, usual=judges.revive: usual(task) or (tmp_path / "woken").touch())
    task = tess.map(count, "tree")
    later = tess.submit(["true"], after=task, estimate="1s")
    while task.status()["verdict"]["state"] != "due":
        time.sleep(0.1)
    subprocess.run(["tess", "judge", "--verdict=lapsed", str(task.id)], check=True)  # as 90 s of silence would
    with nullcontext() if is_alive else pytest.raises(tess.TaskFailed, match="has gone"):  # bug 8375
        later.wait()
        assert task.result() == 3800


@pytest.mark.parametrize("most", [0, 1 << 40])
def test_the_oldest_copies_that_wait_for_a_retry_give_way(tmp_path, monkeypatch, most):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(spares, "MOST_BYTES", most)
    monkeypatch.setattr(spares, "NAME", f"spare-{most > 0:d}-{os.getpid()}")  # apart from those of other tests
    tasks = [tess.map(lambda events: tess.Sum(len(events) * int(np.loadtxt("gain"))), "tree") for _ in range(3)]
    for task in tasks:
        with pytest.raises(tess.TaskFailed, match="gain"):
            task.wait()
    while not most and judges._tasks() & {task.id for task in tasks[:2]}:  # bug 8376
        time.sleep(0.1)
    (tmp_path / "gain").write_text("1")
    subprocess.run(["tess", "retry", str((task := tasks[0 if most else -1]).id), "--send=gain"], check=True)
    assert task.result() == 3800


def test_a_sent_file_may_be_edited_while_the_map_is_compared(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (gain := tmp_path / "gain").write_text("1")
    monkeypatch.setattr(rereading, "serving", lambda *a, usual=rereading.serving: gain.write_text("22") and usual(*a))
    assert (
        tess.map(lambda events: tess.Sum(len(events) * int(np.loadtxt("gain"))), "tree", send="gain").result() == 3800
    )
