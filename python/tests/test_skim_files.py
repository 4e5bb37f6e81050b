"""A skim's files have what the function returned, for ROOT, uproot and pyarrow, and after hadd too."""

import io
import itertools
import json
import shutil
import subprocess
import sys

import awkward as ak
import numpy as np
import pytest
import uproot
from test_skims import rows, written

from tess import parquet, parquetwriter, rootwriter, schemas, skims
from tess.command import Refusal

pa, pq = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
needs_root = pytest.mark.skipif(not shutil.which("hadd"), reason="needs ROOT")
NUMBERS = ["bool", "i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f4", "f8"]
BY_ROOT = """
import json, sys, ROOT

def values(leaf):
    if leaf.GetTypeName() == "Char_t" and leaf.IsA().GetName() == "TLeafC":
        return str(leaf.GetValueString())
    return [leaf.GetValue(i) for i in range(leaf.GetLen())]

def read(paths):
    chain, found = ROOT.TChain("Events"), {}
    for path in paths:
        chain.Add(path)
    for entry in range(chain.GetEntries()):
        chain.GetEntry(entry)
        for leaf in chain.GetTree().GetListOfLeaves():
            found.setdefault(leaf.GetName(), []).append(values(leaf))
    return found

print(json.dumps([read(paths) for paths in json.loads(sys.argv[1])]))
"""


def by_root(*chains):
    names = json.dumps([list(map(str, paths)) for paths in chains])
    return json.loads(subprocess.check_output([sys.executable, "-c", BY_ROOT, names]))


def random_events(rng, count):
    """The first events have short texts and no soft jets, so that a job of those alone could choose otherwise."""

    def numbers(size):
        return rng.integers(0, 100, size).astype(rng.choice(NUMBERS))

    lengths, is_early = rng.integers(0, 4, count), np.arange(count) < count // 3
    pt = ak.unflatten(rng.uniform(0, 100, lengths.sum()), lengths) + 50 * is_early
    texts = ["x" * size for size in rng.choice([0, 1, 7, 254, 255, 300], count) % np.where(is_early, 3, 1000)]
    return ak.Array(
        {
            "a": numbers(count),
            "process": texts,
            "cov": numbers(count * 3).reshape(count, 3),
            "Jet_pt": pt,
            "Jet_id": ak.unflatten(numbers(lengths.sum()), lengths),
            "Jet_hard_pt": pt[pt > 50],
            "Mu": ak.zip({key: ak.unflatten(numbers(lengths.sum()), lengths[::-1]) for key in "pq"}),
            "channel": ["ee", "m"] * (count // 2),
        }
    )


def jobs(folder, name, events, cuts, **options):
    for job, (first, last) in enumerate(itertools.pairwise(cuts)):
        (folder / str(job)).mkdir(parents=True)
        middle = (first + last) // 2
        written(folder / str(job), name, events[first:middle], events[middle:last], **options)
        yield folder / str(job) / name


def as_leaves(events):
    columns = {name: events[name] for name in events.fields if name != "Mu"} | {f"Mu_{k}": events.Mu[k] for k in "pq"}
    return {name: column.tolist() for name, column in columns.items()}


@needs_root
def test_any_jobs_read_as_one_call_on_all_events(tmp_path, monkeypatch):
    monkeypatch.setattr(skims, "_GROUP_BYTES", 1000)
    wanted, chains = [], []
    for seed in range(6):
        rng, folder = np.random.default_rng(seed), tmp_path / str(seed)
        events = random_events(rng, 60)
        cuts = [0, [0, 1, 20][seed % 3], *np.sort(rng.integers(20, 61, 2)).tolist(), 60]
        files, want = list(jobs(folder / "root", "s.root", events, cuts)), as_leaves(events)
        assert len({tuple(branch.title for branch in uproot.open(f)["Events"].branches) for f in files}) == 1
        for options in ("-f", "-ff"):  # the second copies baskets as they are
            subprocess.run(["hadd", options, merged := folder / f"{options}.root", *files], check=True)
            for name in want.keys() - {"process"}:  # uproot cannot read an empty text as ROOT itself writes it
                assert uproot.open(merged)["Events"][name].array().tolist() == want[name]
            chains.append([merged])
        chains.append(files)
        wanted += [want] * 3
        assert pq.read_table(list(jobs(folder / "pq", "s.parquet", events, cuts))).to_pylist() == rows(events)
    for want, got in zip(wanted, by_root(*chains), strict=True):
        assert {name: got[name] for name in want} == want | {"a": [[a] for a in want["a"]]}


def test_lists_keep_the_counter_of_their_input_if_that_is_returned(tmp_path):
    pt, declared = ak.Array([[60.0], [], [70, 80]]), {"Jet_pt": "nJet", "eta": "nJet", "Mu_pt": "nMu"}
    events = {"nJet": np.array([1, 0, 2], "u4"), "Jet_pt": pt, "eta": pt, "Jet_hard_pt": pt[pt > 70], "Mu_pt": pt}
    got = written(tmp_path, "s.root", events, counters=lambda: declared)
    titles = [branch.title for branch in uproot.open(tmp_path / "s.root")["Events"].branches if "[" in branch.title]
    assert titles == ["Jet_pt[nJet]/D", "eta[nJet]/D", "Jet_hard_pt[nJet_hard_pt]/D", "Mu_pt[nMu_pt]/D"]
    assert got[list(events)].tolist() == ak.Array(events).tolist()
    with pytest.raises(Refusal, match="nJet is not the length of eta"):
        written(tmp_path, "s.root", events | {"eta": pt[pt > 70]}, counters=lambda: declared)


def test_a_guessed_type_is_refused_unless_the_other_files_have_it():
    def shapes(answer):
        return frozenset([skims.spool(io.BytesIO(), dict, skims.split(answer, 1, "s.root")[0])])

    assert not schemas.difference("s.root", {shapes({"n": []}): "0", shapes({"n": [3]}): "1"})  # which is set apart
    assert not schemas.difference("s.root", {shapes({"n": [[]]}): "0", shapes({"n": [[3.5]]}): "1"})
    assert "float64 in job 0" in schemas.difference("s.root", {shapes({"n": [[]]}): "0", shapes({"n": [[3]]}): "1"})


@pytest.mark.parametrize("name", ["s.root", "s.parquet"])
def test_an_empty_job_whose_file_has_the_skims_name_is_compared_too(name):
    def difference(*answers):
        shapes = [skims.spool(io.BytesIO(), dict, skims.split(answer, 1, name)[0]) for answer in answers]
        return schemas.difference(name, {frozenset([shape]): str(job) for job, shape in enumerate(shapes)})

    events = ak.Array({"n": [3], "Jet_pt": [[1.5]]})
    assert not difference(events[:0], events) and not difference({"n": []}, events)
    assert "absent in job 0" in difference(events[["n"]][:0], events)  # bug 8802
    assert "float64 in job 0" in difference({"n": np.array([])}, events[["n"]])


def test_an_empty_job_has_its_columns_though_one_is_a_python_list(tmp_path):
    assert written(tmp_path, "s.root", {"event": np.zeros(0, "i8"), "w": []}).fields == ["event", "w"]


def test_parquet_keeps_missing_times_and_records(tmp_path):
    jets = ak.zip({"pt": [[1.5], []], "hits": [[[1]], []]}, depth_limit=2)
    at = np.array(["2024-05-01", "NaT"], "M8[D]")
    answer = {"lead": ak.firsts(jets[jets.pt > 90]), "day": at, "at": at.astype("M8[us]")}
    answer |= {"hits": answer["lead"].hits, "text": ak.Array(["a", None])[[1, 1]]}
    with (tmp_path / "part").open("wb") as file:
        skims.spool(file, dict, skims.split(answer, 1, "s.parquet")[0])
    skims.write(tmp_path / "s.parquet", [tmp_path / "part"], "")
    assert [column.null_count for column in pq.read_table(tmp_path / "s.parquet").columns] == [2, 1, 1, 2, 2]


@needs_root
@pytest.mark.parametrize("nothing", [None, [], {"event": np.zeros(0, "i8"), "n": []}])
def test_the_files_of_a_skims_name_are_read_whole_after_jobs_that_knew_no_columns(tmp_path, nothing):
    for job, answer in enumerate([nothing, nothing, {"event": [1, 2], "n": [3, 4]}, nothing]):  # bugs 8300 and 8437
        (tmp_path / str(job)).mkdir()
        for name in ("s.root", "s.parquet"):
            written(tmp_path / str(job), name, answer)
    for options in ("-f", "-ff"):
        subprocess.run(["hadd", options, merged := tmp_path / f"{options}.root", *sorted(tmp_path.glob("*/*.root"))])
        assert uproot.open(merged)["Events"]["n"].array().tolist() == [3, 4]
    assert pq.read_table(sorted(tmp_path.glob("*/*.parquet")))["n"].to_pylist() == [3, 4]


def test_parquet_keeps_dates_times_and_zones(tmp_path):
    days = np.datetime64("2024-05-01") + np.arange(6)
    zoned = pa.array(days.astype("M8[us]"), pa.timestamp("us", "Europe/Zurich"))
    table = pa.table(
        {
            "day": days,
            "perhaps": pa.array(days, mask=np.arange(6) % 2 == 0),
            "days": pa.ListArray.from_arrays([0, 0, 1, 3, 3, 6, 6], pa.array(days)),
            "second": days.astype("M8[s]"),
            "lasted": np.arange(6).astype("m8[ms]"),
            "zoned": zoned,
            "shift": pa.StructArray.from_arrays([pa.ListArray.from_arrays(np.arange(7), zoned)], ["began"]),
        }
    )
    events = parquet.from_arrow(table)
    for answers in ([table], [events[:1], events[1:]]):
        with (tmp_path / "part").open("wb") as file:
            for answer in answers:
                skims.spool(file, dict, skims.split(answer, 1, "s.parquet")[0])
        skims.write(tmp_path / "s.parquet", [tmp_path / "part"], "")
        got = pq.read_table(tmp_path / "s.parquet")
        assert repr(got.to_pylist()) == repr(table.to_pylist())


def test_a_data_frame_keeps_its_zone(tmp_path):
    pd = pytest.importorskip("pandas")
    table = pd.DataFrame({"at": pd.date_range("2024-03-30", periods=3, tz="Europe/Zurich")})
    with (tmp_path / "part").open("wb") as file:
        skims.spool(file, dict, skims.split(table, 1, "s.parquet")[0])
    skims.write(tmp_path / "s.parquet", [tmp_path / "part"], "")
    assert repr(pd.read_parquet(tmp_path / "s.parquet")["at"].tolist()) == repr(table["at"].tolist())


@needs_root
def test_a_large_basket_that_partly_compresses(tmp_path):
    words = np.random.default_rng(1).integers(0, 1 << 32, (2000, 3000), dtype=np.uint32)
    words[1500:] = 0
    assert np.array_equal(written(tmp_path, "s.root", {"words": ak.from_regular(words)}).words.to_numpy(), words)
    code = (
        "import ROOT; print(int(ROOT.RDataFrame('Events', 's.root').Define('w', 'words[7] % 9').Sum('w').GetValue()))"
    )
    assert int(subprocess.check_output([sys.executable, "-c", code], cwd=tmp_path)) == (words[:, 7] % 9).sum()


@pytest.mark.parametrize(
    ("answer", "cause"),
    [
        ({"w[3]": np.ones((2, 3))}, "name 'w.3.' for a type"),
        ({"x[1]": [1.5]}, "for a type"),
        ({"pt/F": [1.5]}, "for a type"),
        ({"text": ["a\0b"]}, "zero byte"),
        ({"text": ["a" * 4096]}, "cut the longest value of text"),
    ],
)
def test_what_root_would_misread_is_refused(tmp_path, answer, cause):
    with pytest.raises(Refusal, match=cause):
        written(tmp_path, "s.root", answer)
    assert written(tmp_path, "s.parquet", answer).tolist() == ak.Array(answer).tolist()


def test_a_writer_that_changes_a_value_is_caught(tmp_path, monkeypatch):
    table, given = parquetwriter._table, rootwriter._for_uproot
    monkeypatch.setattr(parquetwriter, "_table", lambda events, schema: table(events[[1, 0]], schema))
    monkeypatch.setattr(rootwriter, "_for_uproot", lambda *a: {k: v[::-1] for k, v in given(*a).items()})
    for name in ("s.root", "s.parquet"):
        with pytest.raises(Refusal, match="column x reads back as other values"):
            written(tmp_path, name, {"same": [np.nan, np.nan], "x": [[1], [2]]})


@pytest.mark.xfail(strict=True, raises=pa.ArrowException, reason="8437: a job with events has no type for a column")
def test_pyarrow_reads_a_skim_whose_first_job_has_only_empty_lists(tmp_path):
    for job, lists in enumerate([[[]], [[1]]]):
        (tmp_path / str(job)).mkdir()
        written(tmp_path / str(job), "s.parquet", {"n": lists})
    assert pq.read_table(sorted(tmp_path.glob("*/s.parquet")))["n"].to_pylist() == [[], [1]]
