import fnmatch
import os
import shutil
import subprocess
import sys
import warnings
from pathlib import Path

import numpy as np
import pytest
from conftest import SIZES

import tess
from tess.task import flags

pytestmark = [pytest.mark.usefixtures("grid"), pytest.mark.filterwarnings("ignore:.*cannot save")]
PACKAGE = Path(tess.__file__).parent


def test_submit_wait_and_get(tmp_path):
    command = ["sh", "-c", 'echo "$GREETING" {who} >out']
    task = tess.submit(command, each={"who": ["a", 2]}, env={"GREETING": "-x, y"}, output="out", name="--odd")
    tess.wait(task.id)
    assert tess.get(task, tmp_path)["complete"]
    assert [(tmp_path / job / "out").read_text() for job in "01"] == ["-x, y a\n", "-x, y 2\n"]
    assert task.status()["committed"] == 2


def test_a_chain_is_submitted_at_once(tmp_path):
    first = tess.submit(["sh", "-c", "echo {job} >n"], count=3, output="n")
    gathered = tess.submit(["cat", "{inputs}"], input_task=first, glob="n", gather=True)
    merged = tess.merge(first, ["sh", "-c", "cat {parts} >{output}"], output="n")
    tess.submit("true", after=[gathered, merged]).wait()
    gathered.get(tmp_path / "gathered")
    merged.get(tmp_path / "merged")
    assert (tmp_path / "gathered/0/stdout").read_text() == (tmp_path / "merged/0/n").read_text() == "0\n1\n2\n"


def test_failures():
    with pytest.raises(tess.TaskFailed) as failure:
        tess.submit(["sh", "-c", "echo oops >&2; exit 3"]).wait()
    assert failure.value.traceback == "oops"
    with pytest.raises(tess.UsageError, match="--slices"):
        tess.submit("echo {input} {first} {last} {slice}", dataset="tree", entries="Events", slices=2)
    slow = tess.submit("sleep 600")
    with pytest.raises(TimeoutError):
        slow.wait(0.2)
    slow.cancel()
    with pytest.raises(tess.TaskFailed, match="cancelled"):
        slow.wait()


def test_the_warning_gives_a_command_that_saves():
    with pytest.warns(UserWarning, match="cannot save") as caught:
        tess.submit(["sh", "-c", "echo '{inputs}'"], dataset="tree", files_per_job=4, env={"A": "b c"})
    commands = [line for line in str(caught[0].message).splitlines() if line.strip().startswith("tess submit")]
    assert len(commands) == 3
    for command in commands:
        done = subprocess.run(command, shell=True, capture_output=True, text=True, check=True)
        assert done.stderr == ""
        tess.wait(int(done.stdout))


SCRIPT = """\
import os, sys
out = open("out", "w")  # never closed
print(os.getppid(), os.path.basename(sys.argv[1]), int(sys.argv[3]) - int(sys.argv[2]), file=out)
sys.exit(0)
"""


def test_an_unchanged_script_stays_up(tmp_path):
    (tmp_path / "script.py").write_text(SCRIPT)
    task = tess.submit(
        [sys.executable, "-m", "tess.stay", "script.py", "{input}", "{first}", "{last}"],
        dataset="tree",
        files_per_job=4,
        entries="Events",
        entries_per_step=100,
        stay_up=True,
        send=[tmp_path / "script.py", PACKAGE],
        output="out",
        merge="sh -c 'cat {parts} >{output}'",
    )
    task.wait()
    task.get(tmp_path / "results")
    lines = [line.split() for line in (tmp_path / "results/0/out").read_text().splitlines()]
    assert sum(int(line[-1]) for line in lines) == sum(SIZES)
    assert len({line[0] for line in lines}) <= 4


def test_outside_tess_there_is_one_step(monkeypatch):
    monkeypatch.setattr(sys, "argv", ["script.py", "a.root", "{first}"])
    assert list(tess.steps()) == [["a.root", "{first}"]]


CXX = """\
#include <ROOT/RDataFrame.hxx>
#include "tess_steps.h"

int main(int argc, char **argv) {
   for (tess::Steps steps(argc, argv); steps.Next();) {
      ROOT::RDataFrame file("Events", steps.args[0].substr(5));
      auto range = file.Range(std::stol(steps.args[1]), std::stol(steps.args[2]));
      std::cout << *range.Sum<Long64_t>("number") << "\\n";
   }
}
"""


def test_rdataframe_in_cxx_stays_up(tmp_path):
    if not shutil.which("root-config"):
        pytest.skip("needs ROOT")
    compiler, *flags = subprocess.check_output(["root-config", "--cxx", "--cflags", "--libs"], text=True).split()
    (tmp_path / "sum.cxx").write_text(CXX)
    header = Path(__file__).parents[2] / "examples/rdataframe"
    subprocess.run([compiler, "sum.cxx", "-o", "sum", f"-I{header}", *flags], cwd=tmp_path, check=True)
    task = tess.submit(
        "./sum --in={input} {first} {last}",
        dataset="tree",
        files_per_job=4,
        entries="Events",
        entries_per_step=700,
        stay_up=True,
        send=tmp_path / "sum",
        env={"PATH": os.environ["PATH"]},
    )
    task.wait()
    task.get(tmp_path / "results")
    assert sum(map(int, (tmp_path / "results/0/stdout").read_text().split())) == sum(range(sum(SIZES)))


@pytest.mark.parametrize("values", [np.array([100, 200]), {"100": 0, "200": 0}.keys(), iter([100, 200]), "100,200"])
def test_each_takes_any_collection(values):
    assert list(flags({"each": {"v": values}})) == ["--each=v=100,200"]


@pytest.mark.parametrize("value", ["100,0,200", (1, 2), " up", ""])
def test_each_refuses_a_value_that_would_change(value):
    with pytest.raises(tess.UsageError, match="cannot be a value of v"):
        tess.submit("echo {v}", each={"v": [value]})


def test_wait_and_get_warn_of_what_was_left_out(tmp_path):
    task = tess.submit(["sh", "-c", "test {slice} != 1"], slices=3, skip_failed=1)
    for call in (task.wait, lambda: task.get(tmp_path)):
        with pytest.warns(UserWarning, match="not complete"):
            call()


def test_get_warns_of_a_cut_log_and_not_of_a_whole_result(tmp_path):
    cut, whole = tess.submit("seq 2000000"), tess.submit("echo {v}", each={"v": [1, 2]})
    with warnings.catch_warnings(action="error"):
        cut.wait()
        whole.wait()
        whole.get(tmp_path / "whole")
    with pytest.warns(UserWarning, match="^Cut: "):
        cut.get(tmp_path / "cut")


def test_datasets_may_come_from_an_iterator():
    with pytest.raises(tess.Error, match="absent"):
        tess.submit("true", dataset=iter(["absent"]))


def test_a_shells_operator_is_refused_unless_it_is_quoted():
    for command in ("a && b", "a|b", "a >out", "a\nb"):
        with pytest.raises(tess.UsageError, match="no shell runs"):
            tess.submit(command)
    tess.submit("""test 'a && b' \\\n != "pt>\\"20" -a x != \\;""").wait()


def test_a_name_of_digits_is_no_tasks_number():
    first = tess.submit("true", count=1, estimate="1s")
    with pytest.raises(tess.UsageError, match="named"):
        tess.tasks(str(first.id))
    with pytest.raises(tess.UsageError, match="put a letter in it"):
        tess.submit("true", count=1, estimate="1s", name=str(first.id))
    named, _ = (tess.submit("true", count=1, estimate="1s", name=f"m{first.id}{end}") for end in ("", "0"))
    assert tess.tasks(f"m{first.id}") == [named]
    with pytest.raises(tess.UsageError, match="empty"):
        tess.tasks(state=[])


def test_a_name_of_digits_from_release_09_is_matched_whole(monkeypatch):
    """The leader now refuses such names, so the command's answers are given here."""
    names = {3: "10", 2: "1", 1: "x"}

    def statuses(pattern, _state):
        fits = [int(pattern)] if pattern.isdigit() else [t for t in names if fnmatch.fnmatchcase(names[t], pattern)]
        return [{"task": task, "name": names[task]} for task in fits]

    monkeypatch.setattr(tess.campaigns, "_statuses", statuses)
    assert [task.id for task in tess.tasks("1")] == [2]
