import json
import os
import subprocess
import sys

import pytest
from conftest import write

import tess

pytestmark = pytest.mark.usefixtures("grid")

SESSION = """
import json, sys, uuid
import tess

def ranges(events):
    return tess.Concat([(int(events.number[0]), len(events), {cut}, uuid.uuid4().hex)])

print(json.dumps(tess.map(ranges, sys.argv[1], reuse=True, files_per_job=2, **json.loads(sys.argv[2])).result()))
"""


@pytest.mark.parametrize("options", [{}, {"entries_per_step": 300}])
def test_a_later_session_runs_only_the_new_file(archive, tmp_path, options):
    dataset = f"grows{len(options)}"

    def session(files, cut):
        for number in files:
            write(archive / dataset / f"{number}.root", 1000 * number, 1000, False)
        subprocess.run(["tess", "dataset", "add", dataset, dataset + "/"], check=True)
        (script := tmp_path / "ana.py").write_text(SESSION.format(cut=cut))
        return json.loads(subprocess.check_output([sys.executable, script, dataset, json.dumps(options)]))

    first, second, edited = session([0, 2, 3], 1), session([1], 1), session([], 2)
    assert [n for start, count, *_ in second for n in range(start, start + count)] == list(range(4000))
    assert [run for run in second if run[0] // 1000 != 1] == first
    assert {cut for _, _, cut, _ in edited} == {2}


def test_a_function_that_reads_the_number_of_its_job_gets_this_tasks(archive):
    def numbers(events):
        return {os.environ["TESS_JOB"]: {int(events.number[0]) // 1000}}

    for files in ([1, 2], [0]):
        for number in files:
            write(archive / "shifts" / f"{number}.root", 1000 * number, 1000, False)
        subprocess.run(["tess", "dataset", "add", "shifts", "shifts/"], check=True)
        found = tess.map(numbers, "shifts", reuse=True, no_job_number=False, files_per_job=1, check=False).result()
    assert found == {"0": {0}, "1": {1}, "2": {2}}
    with pytest.raises(tess.Error, match="TESS_JOB"):
        tess.map(numbers, "shifts", reuse=True, check=False).result()


def test_pdb_stops_where_the_function_raised(tmp_path):
    def fussy(events):
        first = int(events.number[0])
        print("from", first)
        assert first != 1900
        return tess.Sum(1)

    task = tess.map(fussy, "tree", entries_per_step=900)
    with pytest.raises(tess.TaskFailed):
        task.wait()
    mounts = [f"--mount={path}" for path in {sys.prefix, sys.base_prefix}]
    command = ["tess", "run-local", f"{task.id}.0", "--failed-step", "--debugger=pdb", f"--dir={tmp_path}", *mounts]
    ran = subprocess.run(command, input="p first + len(events)\n", capture_output=True, text=True, check=False)
    assert (ran.returncode, ran.stdout.count("from "), "(Pdb) 2800" in ran.stdout) == (1, 1, True), ran
