"""The function of tess.map knows its chunk, and gets second inputs."""

import functools
import json
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import uproot
from conftest import count

import tess

pytestmark = pytest.mark.usefixtures("samples")
SCORE = """
import sys, uproot
x = uproot.open(sys.argv[1])["Events"]["x"].array(library="np")
with uproot.recreate("scores.root") as file:
    tree = file.mktree("Friends", {"x": "int64", "y": "int64", "event": "int64"})
    if len(x):
        tree.extend({"x": -x[int(sys.argv[2]):], "y": x[int(sys.argv[2]):], "event": x[int(sys.argv[2]):]})
"""


@pytest.fixture(scope="module")
def samples(grid, archive):
    for name, extra in {"real": [], "simulated": ["genWeight"]}.items():
        (archive / name).mkdir()
        for i, entries in enumerate([300, 0, 200]):
            with uproot.recreate(archive / name / f"{i}.root") as file:
                columns = {column: np.arange(entries) + 1000 * i for column in ["x", "event", *extra]}
                tree = file.mktree("Events", dict.fromkeys(columns, "int64"))
                if entries:
                    tree.extend(columns)
        subprocess.run(["tess", "dataset", "add", name, name, f"--meta=kind={name} {{first}}"], check=True)


def scores(lost=0):
    return tess.submit([sys.executable, "-c", SCORE, "{input}", str(lost)], dataset=["simulated", "real"])


def test_one_map_covers_data_simulation_and_variations():
    def fill(events, chunk):
        weight = events.genWeight if "genWeight" in events.fields else np.ones(len(events))
        told = chunk.dataset, chunk.meta["kind"], chunk.path, chunk.first, chunk.last
        return {"sum": tess.Sum(int(np.sum(weight)) * int(chunk.labels["scale"])), "told": tess.Concat([told])}

    task = tess.map(
        fill, ["real", "simulated"], columns="x", optional="genWeight", each={"scale": [1, 2]}, chunk_size=250
    )
    results = task.results()
    total = sum(range(300)) + sum(range(2000, 2200))
    expected = {"real scale=1": 500, "real scale=2": 1000, "simulated scale=1": total, "simulated scale=2": 2 * total}
    assert {name: result["sum"] for name, result in results.items()} == expected
    told = results["real scale=2"]["told"]
    assert {one[:2] for one in told} == {("real", "real {first}")}
    entries = [(path, i) for *_, path, first, last in told for i in range(first, last)]
    assert entries == [("real/0.root", i) for i in range(300)] + [("real/2.root", i) for i in range(200)]
    assert task.meta()["simulated"] == {"kind": "simulated {first}"}


def test_an_optional_column_that_no_file_has_is_named():
    with pytest.warns(UserWarning, match="has the optional genweight$"):
        tess.map(count, "simulated", columns="x", optional=["genweight", "gen*"]).result()


def test_seeds_differ_and_the_witness_has_the_same():
    def draw(events, *, chunk):
        return {"seeds": {chunk.seed}, "sum": tess.Sum(np.random.RandomState(chunk.seed).random(len(events)).sum())}

    tasks = [tess.map(draw, "real", chunk_size=30, entries_per_step=100) for _ in range(2)]
    assert len({seed for task in tasks for seed in task.result()["seeds"]}) == 40


def test_ranges_that_share_a_seed_have_generators_of_their_own():
    one, other = (tess.Chunk(file_seed=1, entropy=(task, 0, 0)) for task in (1, 2))
    assert one.seed == other.seed
    assert len({one.rng.random(), one.rng.random(), other.rng.random()}) == 3
    tasks = [tess.map(lambda events, chunk: {chunk.entropy}, "real", check=False) for _ in range(2)]
    assert len(tasks[0].result()) > 1 and tasks[0].result().isdisjoint(tasks[1].result())


def test_a_reused_map_has_its_chunk_and_no_seed():
    assert tess.map(lambda events, chunk: {chunk.dataset}, "real", reuse=True).result() == {"real"}
    with pytest.raises(tess.TaskFailed, match="has no seeds"):
        tess.map(lambda events, chunk: chunk.seed, "real", reuse=True).result()


def test_a_model_and_friends_from_tasks():
    @functools.cache
    def load(path):
        with open(path) as file:
            return json.load(file)

    def apply(events, chunk):
        return tess.Concat((events.x * load(chunk.inputs["model"]) + events.nn.x).tolist())

    model, friend = tess.submit(["sh", "-c", "echo 3 > model.json"]), {"nn": scores()}
    task = tess.map(apply, "real", columns=["x", "nn.x"], with_={"model": model}, friend=friend, entries_per_step=70)
    alone = tess.map(
        lambda events: tess.Concat(events.tolist()), "real", columns="nn.y", friend=friend, files_per_job=1
    )
    assert task.result() == [2 * x for x in (*range(300), *range(2000, 2200))]
    assert alone.result() == [{"nn": {"y": x}} for x in (*range(300), *range(2000, 2200))]


def test_a_friend_with_other_entries_fails_by_name():
    with pytest.raises(tess.TaskFailed, match=r"scores.root cannot be the friend of real/0.root .* 299 entries"):
        tess.map(count, "real", friend={"nn": scores(lost=1)}, files_per_job=1, max_jobs=1).result()


def test_a_skim_is_a_friend_only_if_it_shows_its_order():
    def use(score, name):
        friend = {"nn": tess.map(score, "real", write=name, files_per_job=1)}
        return tess.map(lambda events: tess.Sum(int(np.sum(events.nn.y != 2 * events.x))), "real", friend=friend)

    def in_folds(events):
        return {"y": 2 * np.concatenate([events.x[::2], events.x[1::2]])}

    for name in ("scores.root", "scores.parquet"):
        assert use(lambda events: {"y": 2 * events.x, "x": events.x}, name).result() == 0
        with pytest.raises(tess.TaskFailed, match="nothing shows that it has kept the input's order"):
            use(in_folds, name).result()


def test_samples_of_one_name_keep_their_own_metadata():
    skims = []
    for name, xsec in (("real", 800), ("simulated", 830)):
        subprocess.run(["tess", "dataset", "add", "yearly", name, f"--meta=xsec={xsec}"], check=True)
        skims.append(tess.map(lambda events: {"x": events.x}, "yearly", write="skim.root"))
    task = tess.map(count, input_task=skims)
    assert [task.meta()[name]["xsec"] for name in task.results()] == ["800", "830"]


@pytest.mark.usefixtures("grid")
def test_only_a_function_that_could_read_a_parquet_files_total_must_name_it(archive):
    (archive / "totals").mkdir()
    table = pa.table({"x": np.arange(100)}).replace_schema_metadata({"sumw": "12.5"})
    pq.write_table(table, archive / "totals/a.parquet")
    subprocess.run(["tess", "dataset", "add", "totals", "totals"], check=True)

    def located(events, chunk):
        return tess.Sum(len(events) * bool(chunk.url))

    assert tess.map(count, "totals", entries_per_step=30).result() == 100
    assert tess.map(located, "totals", entries_per_step=30, also_read="sumw").result() == 100
    with pytest.raises(tess.TaskFailed, match="give --also-read sumw"):
        tess.map(located, "totals", entries_per_step=30).result()


def test_reuse_follows_the_model_and_the_metadata():
    def weigh(events, chunk):
        with open(chunk.inputs["model"]) as file:
            return tess.Sum(len(events) * int(chunk.meta["xsec"]) * int(file.read()))

    def run(model, xsec):
        subprocess.run(["tess", "dataset", "add", "weighed", "simulated", f"--meta=xsec={xsec}"], check=True)
        task = tess.map(weigh, "weighed", with_={"model": model}, friend={"f": "simulated"}, reuse=True)
        return task.result(), "Reuse" in subprocess.check_output(["tess", "show", f"{task.id}.0"], text=True)

    one, two = (tess.submit(["sh", "-c", f"echo {n} > model"]) for n in (1, 2))
    runs = [run(one, 1), run(one, 1), run(two, 1), run(one, 3)]
    assert runs == [(500, False), (500, True), (1000, False), (1500, False)]


@pytest.mark.usefixtures("grid")
def test_variations_whose_names_would_look_alike_have_a_result_each():
    task = tess.map(lambda _, chunk: {chunk.labels["a"]}, "tree", each={"a": ["x", "x b=y"], "b": ["y b=z", "z"]})
    results = task.results()
    assert len(results) == 4 and results["tree a='x b=y' b='z'"] == {"x b=y"}
    assert {name: partial.value for name, partial in task.partials().items()} == results
