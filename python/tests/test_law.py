import json
import os
import sqlite3
import subprocess
import sys

import pytest

from tess import lawfiles

pytest.importorskip("law")
pytestmark = pytest.mark.usefixtures("grid")

TASKS = """
import os
import law, luigi, uproot
from tess.law import TessWorkflow

class Gain(law.Task):
    def output(self):
        return law.LocalFileTarget("$STORE/gain.json")
    def run(self):
        self.output().dump({"gain": 3})

class Count(TessWorkflow, law.LocalWorkflow):
    offset = luigi.IntParameter()
    broken = luigi.IntParameter(default=-1, significant=False)

    def create_branch_map(self):
        return [f"tree/part {i}.root" for i in (0, 2, int(os.environ.get("LAST", 3)))]
    def tess_options(self):
        return {} if os.environ.get("FORGET") else {"env": {"STORE": os.environ["STORE"]}}
    def tess_inputs(self):
        return [self.branch_data]
    def requires(self):
        return Gain()
    def output(self):
        return {"count": law.LocalFileTarget(f"$STORE/out/{self.branch}.json"),
                "notes": law.LocalDirectoryTarget(f"$STORE/notes/{self.branch}")}
    def run(self):
        entries = uproot.open({self.tess_files[0]: "Events"}).num_entries
        self.output()["count"].dump(entries * self.input().load()["gain"] + self.offset)
        assert self.branch != self.broken, "no muons"
        self.output()["notes"].child("job.json", type="f").dump(os.environ["TESS_TASK"])

class Size(Count):
    def requires(self):
        return []
    def output(self):
        return law.LocalFileTarget(f"$STORE/{type(self).__name__}{self.branch}.json")
    def run(self):
        self.output().dump(sum(uproot.open({file: "Events"}).num_entries for file in self.tess_files))

class Twice(Size):
    def requires(self):
        return {"size": Size.req(self)}
    def run(self):
        self.output().dump(2 * self.input()["size"].load())

class Cuts(luigi.Config):
    flag, laws, luigis = (luigi.IntParameter(default=0) for _ in range(3))

def configured(option):
    return law.config.get_expanded("analysis", option, "none")

def at_import(value=configured("era")):
    return value

class Configured(Size):
    def run(self):
        self.output().dump([Cuts().flag, Cuts().laws, Cuts().luigis, configured("era"), configured("x"), at_import()])

class Names(law.Task):
    def output(self):
        return law.LocalFileTarget("$STORE/names.json")
    def run(self):
        self.output().dump(["a", "bb"])

class Listed(Size):
    def tess_inputs(self):
        return []
    def workflow_requires(self):
        return {"names": Names()}
    @law.dynamic_workflow_condition
    def workflow_condition(self):
        return self.as_workflow().input()["names"].exists()
    @workflow_condition.create_branch_map
    def create_branch_map(self):
        return self.input()["names"].load()
    @workflow_condition.requires
    def requires(self):
        return Gain()
    @workflow_condition.output
    def output(self):
        return law.LocalFileTarget(f"$STORE/{self.branch_data}.json")
    def run(self):
        self.output().dump(len(self.branch_data) * self.input().load()["gain"])

class Chunks(Size):
    def output(self):
        return [law.LocalDirectoryTarget(f"$STORE/all/{self.branch}"), law.LocalDirectoryTarget("$STORE/all"),
                law.LocalFileTarget(f"$STORE/rare{self.branch}", optional=True), super().output()]
    def run(self):
        chunks, _, rare, summary = self.output()
        for old in (rare, *(chunks.child(f"{i}.json", type="f") for i in range(2))):
            old.remove()
        chunks.child("0.json", type="f").dump(1), summary.dump(1)

class Cleared(Chunks):
    def run(self):
        self.output()[1].remove()
        super().run()

class Linked(Chunks):
    def run(self):
        super().run()
        os.symlink("../../card", self.output()[0].abspath + "/card")

class Beside(Size):
    def requires(self):
        return Gain()
    def output(self):
        assert self.branch != 2, "not known yet"
        return law.LocalDirectoryTarget("$STORE"), super().output()
    def run(self):
        self.output()[1].dump(1)

class Appends(Size):
    def output(self):
        return law.LocalDirectoryTarget("$STORE/all"), super().output()
    def run(self):
        (folder := self.output()[0]).touch()
        for name, mode in {"yields": "a", "last": "w", "anew": "a" if self.branch else "w"}.items():
            with open(f"{folder.abspath}/{name}", mode) as file:
                file.write(str(self.branch))
        self.output()[1].dump(1)

class Counts(Appends):
    def run(self):
        (folder := self.output()[0]).touch()
        total = folder.child("total", type="f")
        total.dump(str(1000 + int(total.load(formatter="text") if total.exists() else 0)), formatter="text")
        self.output()[1].dump(1)

class Unnamed(Size):
    def workflow_requires(self):
        return {"gain": Gain()}
    def run(self):
        self.output().dump(Gain().output().load())

class Plain(luigi.Task):
    def output(self):
        return luigi.LocalTarget(os.environ["STORE"] + "/raw/a")

class Relinked(Size):
    def workflow_requires(self):
        return {"gain": Gain()}
    def requires(self):
        return Plain()
    def output(self):
        return law.LocalDirectoryTarget(f"$STORE/own{self.branch}"), super().output()
    def run(self):
        os.mkdir((top := self.output()[0].abspath) + "/run2")
        os.remove(top + "/latest"), os.symlink("run2", top + "/latest"), os.symlink("../raw", top + "/raw")
        self.output()[1].dump([self.input().open().read(), self.workflow_input()["gain"].load()])
    def on_success(self):
        if self.is_branch():
            self.output()[0].child("done", type="f").touch()

class Started(Size):
    scale = 1
    def run(self):
        self.output().dump([self.scale, len(self.branch_map)])

class AfterStarted(Size):
    def requires(self):
        return Started.req(self)
    def run(self):
        self.output().dump(0)

@Started.event_handler(luigi.Event.START)
def start(task):
    task.scale = 5
    open(os.environ["STORE"] + "/logs/started", "a").close()

class Calibrated(Size):
    way = luigi.Parameter()
    def output(self):
        return law.LocalFileTarget(f"$STORE/work/{self.branch}.json"), law.LocalDirectoryTarget("$STORE/work")
    def run(self):
        os.makedirs(folder := self.output()[1].abspath, exist_ok=True)
        found = "fit" in os.listdir(folder) if self.way == "list" else os.path.exists(f"{folder}/{self.way}")
        self.output()[0].dump(found)

class Workspace(law.ExternalTask):
    def output(self):
        return law.LocalDirectoryTarget("$STORE/work")

class Fitted(Size):
    writes = luigi.Parameter()
    def requires(self):
        return Workspace()
    def run(self):
        with open(f"{self.input().abspath}/{self.writes}", "a") as file:
            file.write("more")
        self.output().dump(0)

class Queried(Size):
    query = luigi.Parameter()
    def requires(self):
        return Workspace()
    def run(self):
        import sqlite3
        open(f"{self.input().abspath}/c.db.lock", "w").close()
        self.db = sqlite3.connect(f"{self.input().abspath}/c.db")
        self.output().dump(self.db.execute(self.query).fetchall())

class Sum(law.Task):
    def requires(self):
        return Count(offset=1, workflow="tess")
    def output(self):
        return law.LocalFileTarget("$STORE/sum.json")
    def run(self):
        self.output().dump(sum(one["count"].load() for one in self.input()["collection"].targets.values()))
"""


@pytest.fixture
def law_run(tmp_path):
    (tmp_path / "work").mkdir()
    (tmp_path / "work/tasks.py").write_text(TASKS)
    (tmp_path / "README").touch()  # beside the store, and no job's business

    def run(*arguments, **env):
        path = os.pathsep.join([str(tmp_path / "work"), *sys.path])
        env = os.environ | env | {"STORE": str(tmp_path / "store"), "PYTHONPATH": path, "LAW_HOME": str(tmp_path)}
        command = [sys.executable, "-m", "law", "run", *arguments, "--local-scheduler", "--no-lock"]
        return subprocess.run(command, cwd=tmp_path / "work", env=env, text=True, capture_output=True)

    return run


def test_branches_run_on_the_grid_and_only_those_that_are_left_run_again(law_run, tmp_path):
    done = law_run("tasks.Count", "--workflow=tess", "--offset=1", "--broken=1")
    assert done.returncode != 0 and "1 of 3 branches failed" in done.stderr and "no muons" in done.stderr, done.stderr
    assert sorted(os.listdir(tmp_path / "store/out")) == ["0.json", "2.json"]
    done = law_run("tasks.Sum")
    assert done.returncode == 0, done.stderr
    assert json.loads((tmp_path / "store/sum.json").read_text()) == 3 * (1000 + 2500 + 300) + 3
    tasks = [int(json.loads((tmp_path / f"store/notes/{i}/job.json").read_text())) for i in range(3)]
    assert tasks[1] > max(tasks[0], tasks[2])


@pytest.mark.parametrize(("env", "cause"), [({"FORGET": "1"}, "its target"), ({"LAST": "1"}, "part 3.root")])
def test_a_branch_that_differs_in_its_job_fails(law_run, tmp_path, env, cause):
    done = law_run("tasks.Count", "--workflow=tess", "--offset=1", "--branches=2", **env)
    assert done.returncode != 0 and "differs in a job" in done.stderr and cause in done.stderr, done.stderr
    assert not (tmp_path / "store/out").exists()


def test_branches_may_come_from_the_workflows_input(law_run, tmp_path):
    done = law_run("tasks.Listed", "--workflow=tess", "--offset=0")
    assert done.returncode == 0, done.stderr
    assert [(tmp_path / f"store/{name}.json").read_text() for name in ("a", "bb")] == ["3", "6"]


@pytest.mark.parametrize("workflow", ["local", "tess"])
def test_what_a_branch_removes_of_its_old_outputs_is_removed(law_run, tmp_path, workflow):
    (store := tmp_path / "store").joinpath("all/0").mkdir(parents=True)
    for name in ("all/0/0.json", "all/0/1.json", "all/0/notes", "all/other", "rare0"):
        (store / name).write_text("7")
    (store / "all/0/dangling").symlink_to("gone")
    done = law_run("tasks.Chunks", f"--workflow={workflow}", "--offset=0", "--branches=0")
    assert done.returncode == 0, done.stderr
    left = {str(path.relative_to(store)): path.read_text() for path in store.rglob("*") if path.is_file()}
    assert left == {"all/0/0.json": "1", "all/0/notes": "7", "all/other": "7", "Chunks0.json": "1"}


@pytest.mark.parametrize("workflow", ["local", "tess"])
def test_a_branch_is_started_by_its_handlers_and_knows_all_branches(law_run, tmp_path, workflow):
    (tmp_path / "store/logs").mkdir(parents=True)
    done = law_run("tasks.AfterStarted", f"--workflow={workflow}", "--offset=0", "--branches=1,2")
    assert done.returncode == 0, done.stderr
    assert json.loads((tmp_path / "store/Started2.json").read_text()) == [5, 3]


def test_a_folder_that_other_branches_share_is_neither_sent_nor_missed(law_run, tmp_path):
    (tmp_path / "store/all").mkdir(parents=True)
    with open(tmp_path / "store/all/large", "w") as file:
        file.truncate(2 << 30)
    done = law_run("tasks.Chunks", "--workflow=tess", "--offset=0", "--branches=1")
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["tasks.Calibrated", "--way=fit"], "cannot see"),  # bug 8102
        (["tasks.Calibrated", "--way=list"], "cannot see"),
        (["tasks.Calibrated", "--way=absent"], None),
        (["tasks.Fitted", "--writes=fit"], "among its inputs"),  # bug 8103
        (["tasks.Fitted", "--writes=new"], "among its inputs"),
        (["tasks.Fitted", "--writes=.lock"], None),
        (["tasks.Queried", "--query=select 1 from sqlite_master"], None),  # bug 8436
        (["tasks.Queried", "--query=create table t(a)"], "among its inputs"),
    ],
)
def test_a_branch_neither_misses_a_shared_file_nor_changes_an_input(law_run, tmp_path, arguments, cause):
    (tmp_path / "store/work").mkdir(parents=True)
    (tmp_path / "store/work/fit").write_text("5")
    (db := sqlite3.connect(tmp_path / "store/work/c.db")).execute("pragma journal_mode=wal")
    db.close()
    done = law_run(*arguments, "--workflow=tess", "--offset=0", "--branches=0")
    assert (done.returncode != 0 and cause in done.stderr) if cause else done.returncode == 0, done.stderr


def test_a_new_link_to_what_the_job_lacks_fails_its_branch(law_run):
    done = law_run("tasks.Linked", "--workflow=tess", "--offset=0", "--branches=0")
    assert done.returncode != 0 and "which the job lacks" in done.stderr, done.stderr


def test_a_branch_leaves_its_input_in_a_shared_folder_alone_and_needs_no_others_outputs(law_run, tmp_path):
    (tmp_path / "store").mkdir()
    (tmp_path / "store/gain.json").write_text("{}")
    os.link(tmp_path / "store/gain.json", tmp_path / "original")
    done = law_run("tasks.Beside", "--workflow=tess", "--offset=0", "--branches=0")
    assert done.returncode == 0, done.stderr
    assert (tmp_path / "store/gain.json").samefile(tmp_path / "original")


@pytest.mark.parametrize("workflow", ["local", "tess"])
def test_branches_may_add_to_a_file_of_their_shared_folder(law_run, tmp_path, workflow):
    (folder := tmp_path / "store/all").mkdir(0o700, parents=True)
    for name in ("yields", "anew"):
        (folder / name).write_text("x")
    done = law_run("tasks.Appends", f"--workflow={workflow}", "--offset=0", "--branches=0,1")
    assert done.returncode == 0, done.stderr
    assert sorted((folder / "yields").read_text()) == ["0", "1", "x"]
    assert (folder / "last").read_text() in ("0", "1")
    assert (folder / "anew").read_text() == "01" and folder.stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize("workflow", ["local", "tess"])
def test_a_branch_has_all_its_inputs_and_its_links_stay_links(law_run, tmp_path, workflow):
    for name in ("raw/a", "raw/b", "own0/run1/old"):
        (tmp_path / "store" / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "store" / name).write_text("7")
    (own := tmp_path / "store/own0").joinpath("latest").symlink_to("run1")
    done = law_run("tasks.Relinked", f"--workflow={workflow}", "--offset=0", "--branches=0")
    assert done.returncode == 0, done.stderr
    assert json.loads((tmp_path / "store/Relinked0.json").read_text()) == ["7", {"gain": 3}]
    assert [os.readlink(own / name) for name in ("latest", "raw")] == ["run2", "../raw"]
    assert (own / "done").exists() and (own / "run1/old").exists()


def test_nothing_is_removed_behind_a_link(law_run, tmp_path):
    for folder in ("store/all", "published"):
        (tmp_path / folder).mkdir(parents=True)
    (tmp_path / "published/1.json").write_text("7")
    (tmp_path / "store/all/0").symlink_to(tmp_path / "published")
    done = law_run("tasks.Chunks", "--workflow=tess", "--offset=0", "--branches=0")
    assert os.listdir(tmp_path / "published") == ["1.json"]
    assert done.returncode != 0 and "behind the link" in done.stderr, done.stderr
    done = law_run("tasks.Cleared", "--workflow=tess", "--offset=0", "--branches=0")
    assert done.returncode == 0, done.stderr
    assert [os.listdir(tmp_path / folder) for folder in ("published", "store/all/0")] == [["1.json"], ["0.json"]]


def test_a_required_branch_runs_on_the_grid_and_never_without_its_files(law_run, tmp_path):
    done = law_run("tasks.Size", "--workflow=local", "--offset=0")
    assert done.returncode != 0 and "--workflow tess" in done.stderr, done.stderr
    done = law_run("tasks.Twice", "--workflow=tess", "--offset=0", "--branches=1,2")
    assert done.returncode == 0, done.stderr
    made = {path.stem: json.loads(path.read_text()) for path in (tmp_path / "store").iterdir()}
    assert made == {"Size1": 2500, "Size2": 300, "Twice1": 5000, "Twice2": 600}


@pytest.mark.parametrize("workflow", ["local", "tess"])
def test_a_branch_has_the_flags_and_the_configurations(law_run, tmp_path, workflow):
    (tmp_path / "work/law.cfg").write_text("[luigi_Cuts]\nlaws: 2\n[analysis]\nera: run$YEAR\n")
    (tmp_path / "work/luigi.cfg").write_text("[Cuts]\nluigis: 3\n")
    flags = f"--workflow={workflow}", "--offset=0", "--branches=0", "--Cuts-flag=1"
    done = law_run("tasks.Configured", *flags, YEAR="2018", LAW__analysis__x="y")
    assert done.returncode == 0, done.stderr
    assert json.loads((tmp_path / "store/Configured0.json").read_text()) == [1, 2, 3, "run2018", "y", "run2018"]


def test_an_outputs_link_to_a_folder_above_it_stays_a_link(tmp_path):
    (made := tmp_path / "job/out").mkdir(parents=True)
    (made / "up").symlink_to("..")
    lawfiles.unpack(lawfiles.pack([str(made)], sent=[str(made.parent)]), [str(tmp_path / "out")])
    assert os.readlink(tmp_path / "out/up") == ".."


@pytest.mark.xfail(reason="4806: a workflow's inputs go only if code asks for them", raises=AssertionError, strict=True)
def test_a_branch_may_read_what_its_workflow_requires_by_any_way(law_run):
    assert law_run("tasks.Unnamed", "--workflow=tess", "--offset=0", "--branches=0").returncode == 0


def test_branches_that_make_the_same_update_of_a_shared_file_all_count(law_run, tmp_path):
    (folder := tmp_path / "store/all").mkdir(parents=True)
    (folder / "total").write_text("0")
    done = law_run("tasks.Counts", "--workflow=tess", "--offset=0", "--branches=0,1")
    assert done.returncode == 0, done.stderr
    assert (folder / "total").read_text() == "2000"
