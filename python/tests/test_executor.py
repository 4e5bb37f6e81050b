import collections
import concurrent.futures
import functools
import json
import os
import random
import signal
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest

import tess.executor
from tess.command import run

pytestmark = pytest.mark.usefixtures("grid")
SCALE = 1


@dataclass
class Fit:
    mass: float


def scaled(x):
    return Fit(SCALE * x), os.environ["TESS_TASK"]


@pytest.mark.filterwarnings("ignore:.*TESS_TASK:tess.Unchecked")
def test_calls_share_a_task_and_have_the_values_of_their_moment(monkeypatch):
    with tess.Executor() as grid:
        futures = []
        for scale in range(1, 9):
            monkeypatch.setitem(globals(), "SCALE", scale)
            futures.append(grid.submit(scaled, x=10))
        assert list(grid.map(pow, [2, 3], [5, 2])) == [32, 9]
    assert [future.result(0)[0] for future in futures] == [Fit(10 * scale) for scale in range(1, 9)]
    with pytest.raises(RuntimeError, match="shut down"):
        grid.submit(print)


@pytest.mark.filterwarnings("ignore:.*TESS_TASK:tess.Unchecked")
def test_a_task_takes_only_so_many_calls(monkeypatch):
    monkeypatch.setattr(tess.executor, "MOST_CALLS", 2)
    monkeypatch.setattr(tess.executor, "GAP", 5)
    with tess.Executor() as grid:
        tasks = [task for _, task in grid.map(scaled, range(3))]
    assert tasks[0] == tasks[1] != tasks[2]


class Odd(Exception):
    def __init__(self, first, second):
        super().__init__(f"{first} and {second}")


def test_each_failure_is_its_own_futures():
    def odd():
        raise Odd(1, 2)

    with tess.Executor() as grid:
        raised, unsendable, crashed, sound = [
            grid.submit(*call) for call in ((int, "x"), (odd,), (os._exit, 3), (int, "4"))
        ]
    assert isinstance(error := raised.exception(), ValueError) and "Traceback" in str(error.__cause__)
    assert isinstance(error := unsendable.exception(), tess.TaskFailed) and "Odd: 1 and 2" in str(error)
    assert isinstance(error := crashed.exception(), tess.TaskFailed) and "code 3" in str(error)
    assert sound.result() == 4


def test_results_come_as_they_end_and_a_cancel_stops_the_job():
    with tess.Executor(name="sleeper") as grid:
        slow, quick = grid.submit(time.sleep, 3600), grid.submit(int, "7")
        assert next(concurrent.futures.as_completed([slow, quick])).result() == 7
        assert slow.cancel()
    tasks = [json.loads(line) for line in run("status", "--json").splitlines()]
    assert sum(task["cancelled"] for task in tasks if task["name"] == "sleeper") == 1


def test_a_result_is_refused_if_the_job_lacked_a_file_that_is_here(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("gain.txt").write_text("2")

    def gain():
        return int(Path("gain.txt").read_text()) if os.path.exists("gain.txt") else 1

    with tess.Executor() as without, tess.Executor(send="gain.txt") as grid:
        assert grid.submit(gain).result() == 2
        with pytest.raises(tess.TaskFailed, match=r"gain\.txt.*send="):
            without.submit(gain).result()


def test_a_call_reads_the_grids_files(archive):
    names = ["tree/part 2.root", "tree/part 0.root"]
    with tess.Executor() as grid:
        sizes = grid.submit_on(lambda *paths: [path.stat().st_size for path in paths], *names)
    assert sizes.result() == [(archive / name).stat().st_size for name in names]


def test_a_refusal_reaches_the_future():
    with tess.Executor(memory="much") as grid:
        assert isinstance(grid.submit(int).exception(), tess.UsageError)
    with pytest.raises(tess.UsageError, match="max_workers"):
        tess.Executor(max_workers=4)


def test_a_call_has_the_files_of_its_moment(tmp_path, monkeypatch):
    monkeypatch.setattr(tess.executor, "GAP", 2)
    (tmp_path / "cards").mkdir()
    (card := tmp_path / "cards/current").symlink_to("mass")
    with tess.Executor(send=card.parent) as grid:
        futures = []
        for mass in (100, 200, 300):
            card.write_text(str(mass))
            futures.append(grid.submit(lambda: (int(card.read_text()), card.is_symlink())))
        card.write_text("400")
    assert [future.result() for future in futures] == [(100, True), (200, True), (300, True)]


def test_a_misspelt_input_fails_only_its_own_call(archive):
    names = ["tree/part 2.root", "tree/part 0.root", "tree/typo.root", "tree/part 3.root"]
    with tess.Executor() as grid:
        futures = {name: grid.submit_on(os.path.getsize, name) for name in names}
    assert "typo" in str(futures.pop("tree/typo.root").exception())
    assert [future.result() for future in futures.values()] == [(archive / name).stat().st_size for name in futures]


def test_an_interrupt_of_the_session_does_not_reach_a_batchs_commands(tmp_path, monkeypatch):
    script = f'#!/bin/sh\ncut -d" " -f5 /proc/self/stat >>{tmp_path}/groups\nexec {tess.command.program()} "$@"'
    (noting := tmp_path / "tess").write_text(script)
    noting.chmod(0o755)
    monkeypatch.setattr(tess.command, "program", lambda: str(noting))
    with tess.Executor() as grid:
        assert grid.submit(int, "4").result() == 4
    assert str(os.getpgrp()) not in (tmp_path / "groups").read_text().split()


def test_a_call_does_not_lack_a_packages_setting_in_silence(monkeypatch):
    def cut(scale):
        return scale * getattr(json, "unsent", 0)

    monkeypatch.setitem(vars(json), "unsent", 25)
    with tess.Executor() as grid, tess.Executor(setup=lambda: vars(json).update(unsent=25)) as prepared:
        lacking, sound = [grid.submit(cut, scale) for scale in (1, 2)], prepared.submit(cut, 1)
    assert sound.result() == 25
    for future in lacking:
        with pytest.raises(tess.TaskFailed, match=r"0 in the job, and 25 here.*setup="):
            future.result()


def test_a_childs_copy_of_a_calls_memory_does_not_count_against_its_check(monkeypatch):
    def large():
        held = b"x" * (520 << 20)
        os.waitpid(os.fork() or os._exit(0), 0)
        return getattr(json, "unsent", held[0])

    monkeypatch.setitem(vars(json), "unsent", 25)
    with tess.Executor(memory="1GB", check=600) as grid, pytest.raises(tess.TaskFailed, match="and 25 here"):
        grid.submit(large).result()


def test_a_call_that_draws_is_judged_whether_or_not_it_seeds_itself(monkeypatch):
    monkeypatch.setitem(vars(json), "unsent", 25)
    with tess.Executor() as grid:
        free = grid.submit(lambda: int(np.random.default_rng().random()) + getattr(json, "unsent", 0))
        seeded = grid.submit(lambda: random.seed(1) or random.random() + getattr(json, "unsent", 0))
    assert "than here" in str(free.exception()) and "than here" in str(seeded.exception())


def test_each_function_in_one_wrapper_is_judged_by_itself_and_not_by_its_time(monkeypatch):
    def timed(fn):
        return lambda: {"value": fn(), "at": time.perf_counter_ns() % 10**9}

    monkeypatch.setitem(vars(json), "unsent", 25)
    with tess.Executor() as grid:
        sound, lacking = (grid.submit(timed(fn)) for fn in (lambda: 1, lambda: getattr(json, "unsent", 0)))
    assert sound.result()["value"] == 1
    with pytest.raises(tess.TaskFailed, match="0 in the job, and 25 here"):
        lacking.result()


@pytest.mark.filterwarnings("ignore:.*another at each run:tess.Unchecked")
def test_a_call_may_differ_at_home_for_other_reasons_and_writes_nothing_there(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    functions = (
        os.getpid,
        os.getcwd,
        time.time,
        lambda: len(os.environ),
        lambda: (Path("new").write_text("x"), os.remove("new")),
    )
    with tess.Executor() as grid:
        futures = [grid.submit(fn) for fn in (*functions, lambda: [ord(letter) for letter in set("abcdefgh")])]
    assert all(future.result() for future in futures) and not os.listdir()


def test_a_call_on_a_file_does_not_lack_a_setting_that_no_source_shows(monkeypatch):
    monkeypatch.setitem(vars(json), "unsent", 25)
    with tess.Executor() as grid:
        future = grid.submit_on(lambda _: getattr(json, "unsent", 0), "tree/part 0.root")
    assert "0 in the job, and 25 here" in str(future.exception())


def test_a_call_on_a_file_does_not_lack_a_packages_setting_in_silence(monkeypatch):
    monkeypatch.setattr(json, "cut", 25, raising=False)
    with tess.Executor() as grid:
        future = grid.submit_on(lambda _: getattr(json, "cut", 0), "tree/part 0.root")
    assert future.result() == 25


def test_a_command_fails_even_in_a_session_that_ignores_its_children():
    earlier = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        assert "tree" in run("dataset", "list")
        with pytest.raises(tess.UsageError, match="no-such-flag"):
            run("submit", "--no-such-flag")
    finally:
        signal.signal(signal.SIGCHLD, earlier)


def test_a_call_may_spawn_workers_for_a_function_of_its_script(tmp_path):
    (tmp_path / "main.py").write_text("""\
import concurrent.futures, multiprocessing, tess
def square(x): return x * x
def work(way):
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context(way)) as pool:
        return sum(pool.map(square, range(4)))
if __name__ == "__main__":
    with tess.Executor(check=False) as grid:
        print(*grid.map(work, ["spawn", "forkserver"]))
""")
    assert subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path, text=True) == "14 14\n"


def test_a_function_that_reads_the_arguments_has_the_sessions(monkeypatch):
    monkeypatch.setattr(sys, "argv", ["scan.py", "25", "{first}"])
    mapped = tess.map(lambda events: {tuple(sys.argv[1:]): tess.Sum(len(events))}, "tree", entries_per_step=1000)
    with tess.Executor() as grid:
        assert grid.submit(lambda: sys.argv[1:]).result() == ["25", "{first}"]
    assert mapped.result() == {("25", "{first}"): 3800}


def test_a_call_does_not_lack_a_variable_in_silence(monkeypatch):
    def cut():
        return int(os.environ.get("CUT", 25))

    monkeypatch.setenv("CUT", "30")
    with tess.Executor() as grid, tess.Executor(env={"CUT": "25"}) as told:
        lacking, sound = grid.submit(cut), told.submit(cut)
    assert "lacks the variable CUT" in str(lacking.exception()) and sound.result() == 25


def test_a_job_makes_as_many_calls_as_chunksize_says():
    with tess.Executor() as grid:
        got = list(
            grid.map(
                lambda a, b: (a + b, tuple(map(os.getenv, ["TESS_TASK", "TESS_JOB"]))), range(5), range(9), chunksize=2
            )
        )
        with pytest.raises(tess.UsageError, match="chunksize"):
            grid.map(abs, [1], chunksize=0)
    assert [total for total, _ in got] == [0, 2, 4, 6, 8]
    assert list(collections.Counter(job for _, job in got).values()) == [2, 2, 1]


@pytest.mark.parametrize("chunksize", [1, 2, 4])
def test_a_call_does_not_see_what_another_did_to_an_argument(chunksize):
    class Cuts:
        pt = 20

    def vary(weights, options, cuts, shift):
        weights += shift
        options["shifts"] += [shift] * bool(shift)
        cuts.pt += shift
        return weights.tolist(), options, cuts.pt

    shared = [{"shifts": []}] * 4, [Cuts()] * 4, range(4)
    with tess.Executor() as grid:
        got = list(grid.map(functools.partial(vary, np.zeros(1)), *shared, chunksize=chunksize))
    assert got == [([shift], {"shifts": [shift] * bool(shift)}, 20 + shift) for shift in range(4)]


def test_the_calls_of_one_job_get_no_copy_of_a_generator_or_of_an_unchanged_argument():
    nominal = {"scale": 1}

    def draw(stream, options, which):
        options["drawn"] = True
        assert which is nominal
        return stream.random(), options["rng"].random()

    with tess.Executor(check=False) as grid:
        shared = [np.random.default_rng(1)] * 3, [{"rng": np.random.default_rng(2)}] * 3, [nominal] * 3
        assert len({number for pair in grid.map(draw, *shared, chunksize=3) for number in pair}) == 6


def test_the_calls_of_one_job_fill_a_histogram_each():
    def fill(histogram, x):
        histogram.Fill(x)
        return histogram

    empty = pytest.importorskip("ROOT").TH1D("shared", "", 3, 0, 3)
    with tess.Executor() as grid:
        got = list(grid.map(fill, [empty] * 3, range(3), chunksize=3))
    assert [(one.GetEntries(), one.GetMean()) for one in got] == [(1, x) for x in range(3)]


def test_a_call_may_be_submitted_while_the_first_command_loads_sysconfig(tmp_path):
    (tmp_path / "main.py").write_text("""\
import sys, threading, time, tess
loading = threading.Event()
def slowly(event, arguments):
    if event == "import" and arguments[0].startswith("_sysconfigdata"):
        loading.set()
        time.sleep(2)
sys.addaudithook(slowly)
grid = tess.Executor()
first = grid.submit(lambda: 1)
loading.wait(5)
print(grid.submit(lambda: 2).result() + first.result())
""")
    assert subprocess.check_output([sys.executable, "main.py"], cwd=tmp_path, timeout=200) == b"3\n"  # bug 8439
