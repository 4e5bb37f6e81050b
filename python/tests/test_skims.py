"""tess.map(write=), and maps over Parquet."""

import collections
import contextlib
import io
import itertools
import json
import os
import signal
import socket
import subprocess

import awkward as ak
import numpy as np
import pytest
import uproot
from conftest import SIZES, running

import tess
from tess import parquet, schemas, skims
from tess.command import Refusal

pq = pytest.importorskip("pyarrow.parquet")
both = pytest.mark.parametrize("name", ["skim.parquet", "skim.root"])
TOTAL = sum(SIZES)
NESTED = ak.Array(
    [
        {"number": i, "Jet": [{"pt": i / 2, "tag": j == 1} for j in range(i % 3)], "w": i if i % 5 else None}
        for i in range(60_000)
    ]
)


def rows(events):
    """tolist() fails at some missing values in awkward 2.6 with numpy 2.5."""
    return events.layout._to_list(None, None)


def load(path):
    return (
        ak.Array(pq.read_table(path).to_pylist()) if ".parquet" in path.name else uproot.open(path)["Events"].arrays()
    )


def written(folder, name, *answers, counters=dict):
    parts = [folder / f"part{i}" for i in range(len(answers))]
    for part, answer in zip(parts, answers, strict=True):
        with part.open("wb") as file:
            skims.spool(file, counters, skims.split(answer, 1, name)[0])
    skims.write(folder / name, parts, "Events")
    return load(*folder.glob(name + "*"))


@both
def test_ranges_of_other_types_get_a_common_one(tmp_path, name):
    got = written(
        tmp_path,
        name,
        {"id": np.array([]), "x": [], "jets": []},  # whose float64 must not round the numbers
        {"id": np.array([2**60 + 1]), "x": np.array([1], "i4"), "jets": [[]]},
        None,
        [],
        {"jets": [[1.5, 2]], "x": [0.5], "id": np.array([3], "i4")},
    )
    assert got[["id", "x", "jets"]].tolist() == [
        {"id": 2**60 + 1, "x": 1, "jets": []},
        {"id": 3, "x": 0.5, "jets": [1.5, 2]},
    ]


@both
@pytest.mark.parametrize(
    ("answers", "cause"),
    [
        ([{"x": [1]}, {"x": [1], "y": [2]}], "only some ranges of this job return y"),
        ([{"x": [1]}, {"x": [[1]]}], "x is int64 in one range and var"),
        ([{"x": [True]}, {"x": [2]}], "x is bool in one range"),
        ([{"x": [2**60 + 1]}, {"x": [0.5]}], "would round"),
        ([{"x": np.array([2**63 + 1], "u8")}, {"x": [-1]}], "would round"),
        ([{"j": [{"a": 1}]}, {"j": [{"b": 1}]}], "j is .* in one range"),
        ([{"x": [1, 2], "y": [1]}], "no table of events"),
        ([{"x": [1, 2], "y": 1.5}], "'y' must be"),
        ([{"x": [1, 2], "y": "ab"}], "'y' must be"),
        ([{"x": [1, "a"]}], "give all its values one type"),
        ([np.arange(3)], "named columns"),
        ([NESTED.Jet], "named columns"),
        ([tess.Sum(3)], "named columns"),
        ([ak.mask(NESTED[:3], [True, False, True])], "are None"),
        ([({"x": [1]}, {"read": 1})], "a pair must be"),
    ],
)
def test_what_a_file_cannot_hold_is_refused(tmp_path, name, answers, cause):
    with pytest.raises(Refusal, match=cause):
        written(tmp_path, name, *answers)


def test_parquet_keeps_nested_and_missing_values(tmp_path):
    some = ak.with_field(NESTED[:50], ak.firsts(NESTED.Jet[:50]), "lead")
    some = ak.with_field(some, ak.with_name(some.Jet, "Momentum4D"), "Jet")
    some = ak.with_field(some, ak.combinations(some.Jet.pt, 2, fields=["a", "b"]), "pairs")
    some = ak.with_field(ak.with_field(some, np.ones((50, 3), "f4"), "cov"), ["a", "bc"] * 25, "text")
    full = ak.with_field(some[1:3], [7, 8], "w")
    written(tmp_path, "skim.parquet", full, some[some.number % 2 == 0], some[:0])
    got = (table := pq.read_table(tmp_path / "skim.parquet")).to_pylist()
    assert rows(parquet.from_arrow(table[3:])) == got[3:]
    assert got == rows(full) + rows(some[::2])


def test_any_cutting_gives_the_same_file(tmp_path, monkeypatch):
    monkeypatch.setattr(skims, "_GROUP_BYTES", 3000)
    some = ak.with_field(NESTED[:300], ak.firsts(NESTED.Jet[:300]), "lead")
    some = ak.with_field(some, ak.pad_none(some.Jet.pt, 1), "padded")
    some = ak.with_field(some, ["", "ab", None] * 100, "text")
    for seed in range(5):
        cuts = [0, *np.sort(np.random.default_rng(seed).integers(0, 300, 40)).tolist(), 300]
        written(tmp_path, "s.parquet", *(some[a:b] for a, b in itertools.pairwise(cuts)))
        assert pq.read_table(tmp_path / "s.parquet").to_pylist() == rows(some)
        assert 1 < pq.read_metadata(tmp_path / "s.parquet").num_row_groups < 20


def test_root_has_the_branches_of_nanoaod(tmp_path):
    some = ak.with_field(NESTED[:9][["number", "Jet"]], ak.num(NESTED.Jet[:9]), "nJet")
    some = ak.with_field(ak.with_field(some, np.ones((9, 3), "f4"), "cov"), ["a", "bc", ""] * 3, "text")
    got = written(tmp_path, "skim.root", some[:4], some[4:])
    assert sorted(got.fields) == ["Jet_pt", "Jet_tag", "cov", "nJet", "number", "text"]
    assert [got[c].tolist() for c in ("Jet_pt", "cov", "text")] == [
        c.tolist() for c in (some.Jet.pt, some.cov, some.text)
    ]
    flat = {"Jet_pt": some.Jet.pt, "Jet_tag": some.Jet.tag, "Jet_hard": some.Jet.pt[some.Jet.pt > 2]}
    got = written(tmp_path, "skim.root", flat)
    assert sorted(got.fields) == ["Jet_hard", "Jet_pt", "Jet_tag", "nJet_hard", "nJet_pt", "nJet_tag"]
    assert got[list(flat)].tolist() == ak.Array(flat).tolist()
    odd = {"good_jets": some.Jet, "_x": some.Jet.pt, "a_b": some.Jet.pt, "na": some.cov}
    want = ["_x", "a_b", "good_jets_pt", "good_jets_tag", "n_x", "na", "na_b", "ngood_jets"]
    assert sorted(written(tmp_path, "skim.root", odd).fields) == want
    assert written(tmp_path, "skim.root", {"top": ak.max(some.Jet.pt[1:3], axis=1)}).top.tolist() == [0.5, 1]
    for answer, cause in [
        ({"x": [[1]], "nx": [2]}, "nx is not the length"),
        (ak.with_field(some, some.number, "Jet_pt"), "both be the branch Jet_pt"),
        (NESTED[:9], "fill_none"),
        ({"x": [[[1]]]}, "flatten"),
    ]:
        with pytest.raises(Refusal, match=cause):
            written(tmp_path, "skim.root", answer)


@both
def test_other_tables(tmp_path, name):
    want = [{"a": 1, "b": 0.5}, {"a": 2, "b": 1.5}]
    for table in (
        want,
        np.array([(1, 0.5), (2, 1.5)], "i4,f8").view([("a", "i4"), ("b", "f8")]),
        ak.to_arrow_table(ak.Array(want), extensionarray=False),
    ):
        assert written(tmp_path, name, table).tolist() == want


@both
def test_a_data_frame(tmp_path, name):
    pd = pytest.importorskip("pandas")
    table = pd.DataFrame({"a": [1, 2, 3], "s": ["x", "y", "z"], "j": [[1.5], [], [2.5]]}).rename_axis("entry")
    got = written(tmp_path, name, table[1:], table[:0])[["entry", "a", "s", "j"]]
    assert got.tolist() == [{"entry": 1, "a": 2, "s": "y", "j": []}, {"entry": 2, "a": 3, "s": "z", "j": [2.5]}]


@pytest.fixture(scope="module")
def grid(tmp_path_factory, archive):
    own = tmp_path_factory.mktemp("archive")
    for name in ("tree", "rntuple"):
        subprocess.run(["cp", "-r", archive / name, own], check=True)
    (own / "table").mkdir()
    ak.to_parquet(NESTED[:45_000], own / "table/a.parquet", row_group_size=20_000)
    ak.to_parquet(NESTED[:0], own / "table/b.parquet")
    pq.write_table(
        ak.to_arrow_table(NESTED[45_000:], extensionarray=False), own / "table/c.parquet", row_group_size=999
    )
    (own / "gaps").mkdir()
    jets = [None if i % 5 == 0 else [{"pt": 1.0}] * (i % 3) for i in range(3000)]
    pq.write_table(pytest.importorskip("pyarrow").table({"Jet": jets}), own / "gaps/a.parquet", row_group_size=701)
    with running(tmp_path_factory.mktemp("grid"), own) as folder:
        yield folder


def numbers(events):
    return tess.Concat(ak.to_numpy(events.number))


def thirds(events):
    return events[events.number % 3 == 2], {"seen": collections.Counter(all=len(events))}


def files(task, folder, name):
    return [load(folder / str(job["job"]) / name) for job in task.get(folder)["jobs"]]


@both
def test_a_skim_has_each_event_once_and_the_next_map_reads_it(grid, tmp_path, name):
    skim = tess.map(thirds, ["tree", "rntuple"], write=name, entries_per_step=450, chunk_size=200)
    after = tess.map(numbers, input_task=skim, entries_per_step=500)
    want = list(range(2, TOTAL, 3))
    counts = {"read": TOTAL, "written": len(want), "seen": {"all": TOTAL}}
    assert skim.results() == {"tree": counts, "rntuple": counts} == tess.MapTask(skim.id).results()
    assert {key: got.tolist() for key, got in after.results().items()} == {"tree": want, "rntuple": want}
    for events in files(skim, tmp_path, name):
        assert events.Jet_pt.tolist() == [[n / 2] * 2 for n in want]
    subprocess.run(["tess", "dataset", "add", dataset := name[5:] + "s", f"--from-task={skim.id}"], check=True)
    assert [got.tolist() for got in tess.map(numbers, dataset).results().values()] == [want, want]


@both
def test_empty_skims_are_files_that_the_next_map_passes_over(grid, tmp_path, name):
    def last(events):
        return None if events.number[0] < 1000 else events[events.number > 3700]

    skim = tess.map(last, "tree", write=name, files_per_job=1, chunk_size=5000)
    assert tess.map(numbers, input_task=skim.id).result().tolist() == list(range(3701, TOTAL))
    paths = [path for job in skim.get(tmp_path)["jobs"] for path in (tmp_path / str(job["job"])).glob(name + "*")]
    assert [path.name for path in paths] == [name + ".empty"] * 2 + [name] * 2  # bug 8300
    got = [pq.read_table(p) if name == "skim.parquet" else uproot.open(p)["Events"] for p in paths]
    shapes = [(len(one), one.column_names) if name == "skim.parquet" else (one.num_entries, one.keys()) for one in got]
    assert [(count, "number" in columns) for count, columns in shapes] == [(0, 0), (0, 0), (0, 1), (99, 1)]


@both
def test_a_friend_may_fail_on_a_file_with_no_events(grid, name):
    def added(events):
        return {"number": events.number, "back": events.number[0] - events.number}

    friend = tess.map(added, "tree", write=name, files_per_job=1)
    total = tess.map(lambda events: tess.Sum(len(events.f.back)), "tree", friend={"f": friend})
    assert total.result() == TOTAL
    named = {"f": f"task:{friend.id}:{name}"}  # which the file that is set apart answers to
    assert tess.map(lambda events: tess.Sum(len(events.f.back)), "tree", friend=named).result() == TOTAL


def test_parquet_is_read_by_range_and_by_column(grid):
    def whole(events):
        return tess.Concat(events)

    tasks = [tess.map(whole, "table", entries_per_step=17_001, chunk_size=size) for size in (7000, "50 kB")]
    narrow = tess.map(whole, "table", columns=["Jet.pt", "num*"], optional=["absent"], check=False)
    assert all(rows(task.result()) == rows(NESTED) for task in tasks)
    with pytest.warns(match="optional absent"):
        got = narrow.result()
    assert (got.fields, got.Jet.fields, got.Jet.pt.tolist()) == (["number", "Jet"], ["pt"], NESTED.Jet.pt.tolist())
    with pytest.raises(tess.TaskFailed, match="has no column Muon"):
        tess.map(whole, "table", columns="Muon").result()


def test_a_call_that_is_repeated_is_written_once(grid, tmp_path):
    cache = {}

    def noisy(events, chunk):
        cache[chunk.first] = np.random.default_rng(chunk.seed).random(len(events))
        return {"number": events.number, "smear": cache[chunk.first]}

    skim = tess.map(noisy, "tree", write="s.parquet", chunk_size=300)
    assert skim.result() == {"read": TOTAL, "written": TOTAL} == skim.partial().value
    assert files(skim, tmp_path, "s.parquet")[0].number.tolist() == list(range(TOTAL))


def test_reuse_sample_delivery_and_pools(grid, tmp_path):
    want = list(range(2, TOTAL, 3))
    tess.map(thirds, "tree", write="s.parquet", reuse=True).wait()
    again = tess.map(thirds, "tree", write="s.parquet", reuse=True, deliver="disk:skim")
    sampled = tess.map(thirds, "table", write="s.parquet", sample="10%")
    again.wait()
    delivered = next(grid.with_name(grid.name + "-disk").rglob("s.parquet"))
    assert load(delivered).number.tolist() == want
    assert json.loads((delivered.parents[1] / "manifest.json").read_text())["jobs"][0]["reused"]
    with pytest.warns(match="sample"):
        counts, (got,) = sampled.result(), files(sampled, tmp_path, "s.parquet")
    assert counts["read"] < len(NESTED) / 2
    assert 0 < counts["written"] == len(got) == len(set(got.number.tolist()))
    with tess.Pool(slots=1) as pool:
        skim = pool.map(thirds, "tree", write="s.parquet")
        assert [pool.map(numbers, input_task=skim).result().tolist() for _ in range(2)] == [want, want]


@pytest.mark.filterwarnings("ignore:.*sample")
def test_a_sample_that_picks_no_entry_says_so(grid):
    with pytest.raises(tess.Error, match="no entries, in its files or its sample"):
        tess.map(thirds, "tree", write="s.parquet", sample="0.0001%").result()


def test_a_skim_keeps_its_inputs_counters(grid, tmp_path):
    def nested(events):
        return {"Jet": ak.zip({"pt": events.Jet.pt, "tag": events.Jet.tag})}

    def harder(events):
        return ak.with_field(events, events.Jet_pt[events.Jet_pt > 9], "Jet_hard_pt")

    again = tess.map(harder, input_task=tess.map(nested, "table", write="s.root"), write="s.root")
    again.result()
    assert files(again, tmp_path, "s.root")[0].fields == ["nJet", "Jet_pt", "Jet_tag", "nJet_hard_pt", "Jet_hard_pt"]


def test_a_pool_reads_missing_lists_of_records(grid):
    def total(events):
        return tess.Sum(float(ak.sum(events.Jet.pt)))

    with tess.Pool(slots=1) as pool:
        assert [pool.map(total, "gaps", chunk_size=size).result() for size in (900, 400)] == [2400, 2400]


@both
def test_jobs_whose_files_differ_are_refused(grid, name):
    def typed(events):
        return {"x": ak.values_astype(events.number, "i4" if events.number[0] else "f4")}

    def more(events):
        return {"x": events.number} | ({"y": events.number} if events.number[0] else {})

    for fn, cause in ((typed, "x is float32 in job .* and int32 in job"), (more, "y is int.* and absent in job")):
        skim = tess.map(fn, "tree", write=name, files_per_job=1, entries_per_step=5000)
        with pytest.raises(tess.TaskFailed, match=cause):
            skim.result()


def test_parquet_files_may_differ_in_what_is_missing():
    def shapes(answer):
        return frozenset([skims.spool(io.BytesIO(), dict, skims.split(answer, 1, "s.parquet")[0])])

    answers = [
        {"w": [1.5], "Jet": [[]]},
        {"w": [None, 2.5], "Jet": [[{"pt": 1.5}], None]},
        {"w": [None], "Jet": [[{"pt": None}]]},
        {"w": []},
    ]
    jobs = {shapes(answer): str(job) for job, answer in enumerate(answers)}
    assert not schemas.difference("s.parquet", jobs)
    assert "int32 in job 9" in schemas.difference("s.parquet", jobs | {shapes({"w": np.zeros(0, "i4")}): "9"})  # 8802
    assert "Jet.pt is var * float64 in job 1 and var * int64 in job 9" in schemas.difference(
        "s.parquet", jobs | {shapes({"w": [1.5], "Jet": [[{"pt": 1}]]}): "9"}
    )


@both
def test_a_skim_of_an_empty_file_has_its_columns(grid, tmp_path, name):
    first = tess.map(lambda events: events[events.number > 50_000][["number"]], "table", write=name, files_per_job=1)
    again = tess.map(lambda events: events, input_task=first, write=name, files_per_job=1)
    again.result()
    paths = [tmp_path / str(job["job"]) / name for job in again.get(tmp_path)["jobs"]]
    columns = [pq.read_schema(p).names if name == "skim.parquet" else uproot.open(p)["Events"].keys() for p in paths]
    assert columns == [["number"]] * 3


def test_usage():
    for options in ({"write": "a/b.root"}, {"write": "skim.csv"}, {"write": "s.root", "reduce": max}):
        with pytest.raises(tess.UsageError, match="write"):
            tess.map(thirds, "tree", **options)


def test_a_reclaim_neither_loses_nor_repeats_an_event(own_grid, tmp_path):
    """The function stops in the middle of a step, with some of its ranges spooled, until its pilot has been killed."""
    pilots = [p for p in json.loads((own_grid / "processes.json").read_text()) if p["role"] == "pilot"]
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = server.getsockname()

        def halting(events):
            if events.number[0] == 2100:
                with contextlib.suppress(ConnectionError), socket.create_connection(address) as connection:
                    connection.recv(1)
            return events

        skim = tess.map(halting, "tree", write="s.root", entries_per_step=200, chunk_size=100, save_every="1s")
        halted = server.accept()[0]
    with halted:
        for pilot in pilots:
            os.kill(pilot["pid"], signal.SIGKILL)
        assert halted.recv(1) == b""
    others = [subprocess.Popen(pilot["argv"]) for pilot in pilots]
    try:
        assert skim.result() == {"read": TOTAL, "written": TOTAL}
        assert files(skim, tmp_path / "got", "s.root")[0].number.tolist() == list(range(TOTAL))
        assert "lost" in subprocess.check_output(["tess", "show", f"{skim.id}.0"], text=True)
    finally:
        for pilot in others:
            pilot.terminate()
            pilot.wait()


@pytest.mark.filterwarnings("ignore:these jobs cannot save")
def test_no_job_gets_a_file_with_no_columns_beside_another(grid, tmp_path):
    """Bugs 8800 and 8801. Of each skim's four jobs, the first two keep nothing, or all do."""

    def skim(least):
        def kept(events):
            return some if len(some := events[events.number >= least]) else None

        return tess.map(kept, "tree", write="s.root", files_per_job=1, chunk_size=5000)

    def names(**options):
        task = tess.submit(["sh", "-c", 'basename -a "$@" >names', "sh", "{inputs}"], output="names", **options)
        task.wait()
        task.get(folder := tmp_path / str(task.id))
        return sorted(name for path in folder.glob("*/names") for name in path.read_text().split())

    def dataset(*words):
        subprocess.run(["tess", "dataset", "add", "thin", *words], check=True)
        return names(dataset="thin")

    some, none = skim(3701), skim(TOTAL)
    assert (some.result()["written"], none.result()["written"]) == (TOTAL - 3701, 0)
    real, stand_ins = ["s.root"], ["s.root.empty"] * 4
    for options in ({}, {"gather": True}, {"glob": "*"}, {"glob": "s.root"}):
        assert (names(input_task=some, **options), names(input_task=none, **options)) == (real, stand_ins)
    assert names(input_task=[none, some], gather=True) == real
    assert dataset(f"--from-task={none.id}") == stand_ins
    assert dataset(f"--from-task={some.id}", "--extend", "--allow-overlap") == real
    for source, want in ((some, [TOTAL - 3701]), (none, [])):
        merge = tess.merge(source, ["cp", "{parts}", "{output}"], output="s.root", fan_in=2)
        merge.wait()
        merge.get(folder := tmp_path / str(merge.id))
        assert [len(load(path)) for path in folder.glob("*/s.root")] == want


def test_a_dataset_of_several_samples_has_no_file_with_no_columns_beside_another(grid):
    """Bug 8930. --with and tess:// take all of a dataset at once."""

    def skim(dataset, least):
        def kept(events):
            return some if len(some := events[events.number >= least]) else None

        (task := tess.map(kept, dataset, write="s.root", files_per_job=1, chunk_size=5000)).result()
        return task

    def said(*words):
        return subprocess.run(["tess", "dataset", *words], check=True, capture_output=True, text=True).stdout

    said("add", "recopied", f"--from-task={skim('tree', 0).id}")
    sources = [f"--from-task={task.id}" for task in (skim("recopied", TOTAL), skim("tree", 3701))]
    said("add", "uneven", *sources, "--allow-overlap")
    assert [os.path.basename(name) for name in said("show", "--files", "uneven").split()[::2]] == ["s.root"]
    assert tess.map(lambda events: tess.Sum(len(events)), "uneven").results() == {"tree": TOTAL - 3701}
