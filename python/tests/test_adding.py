"""Each value says how it is joined, and whatever could be meant in two ways is refused."""

import collections
import functools
import pickle
from collections import deque
from fractions import Fraction

import awkward as ak
import numpy as np
import pytest

import tess
from tess import Concat, Max, Min, Same, Sum, adding, joins, parcel
from tess.command import Refusal


def joined(*answers):
    return joins.reduced([joins.split(answer, {__name__}) for answer in answers], None).value


class Pair(tuple):
    def __add__(self, other):
        return Pair(a + b for a, b in zip(self, other, strict=True))


@pytest.mark.parametrize(
    ("a", "b", "both"),
    [
        (Sum(1), Sum(2.5), 3.5),
        (Concat([1]), Concat([2]), [1, 2]),
        ({1}, {2}, {1, 2}),
        (None, Sum(2), 2),
        (Sum([1, np.ones(2)]), Sum([2, np.ones(2)]), [3, np.full(2, 2.0)]),
        (Sum((1, 2)), Sum((3, 4)), (4, 6)),
        (Sum(0), Sum(np.ones(2)), np.ones(2)),
        (Max(3), Max(2), 3),
        (Min(3), Min(None), 3),
        (Max(False), Max(True), True),
        (Max(float("nan")), Max(float("nan")), float("nan")),
        (Max(np.array([np.nan, 1])), Max(np.array([np.nan, 2])), np.array([np.nan, 2])),
        (Max(np.ma.masked), Max(float("nan")), np.float64("nan")),
        (Min(np.array([1, 5])), Min(np.array([2, 3])), np.array([1, 3])),
        (Max(np.ma.masked), Max(2.0), np.float64(2)),
        (Same({"edges": np.arange(3), "x": np.nan}), Same({"x": np.nan, "edges": np.arange(3)}), None),
        (Concat(np.arange(2)), Concat(np.arange(1)), np.array([0, 1, 0])),
        (Concat([]), Concat(np.arange(1)), np.array([0])),
        (Concat(ak.Array([[1], []])), Concat(ak.Array([[2]])), ak.Array([[1], [], [2]])),
        (Concat({"x": [1]}), Concat({"x": [2]}), {"x": [1, 2]}),
        (Pair([1, 2]), Pair([3, 4]), Pair([4, 6])),
        (
            {"a": {"n": Sum(1), "x": Max(5)}},
            {"b": Same("t"), "a": {"x": Max(2), "n": Sum(2)}},
            {"a": {"n": 3, "x": 5}, "b": "t"},
        ),
        (collections.Counter(a=1, b=-2), collections.Counter(a=-1, c=-1), collections.Counter(a=0, b=-2, c=-1)),
        (collections.defaultdict(int, a=Sum(1)), {"a": Sum(1)}, collections.defaultdict(int, a=2)),
    ],
)
def test_what_is_joined(a, b, both):
    before = repr(a)
    assert repr(joined(a, b)) == repr(tess.plain(a) if both is None else both)
    assert repr(a) == before


@pytest.mark.parametrize(
    ("a", "b", "said"),
    [
        (Same(1.0), Same(1.0 + 1e-12), "declared tess.Same, and is 1.0 in one"),
        (Same({"a": 1}), Same({"b": 1}), "declared tess.Same"),
        (Sum(1), Max(1), "declare it alike"),
        (Max(1.0), Max(float("nan")), "NaN in one range"),
        (Min(np.float32("nan")), Min(1), "NaN in one range"),
        *(
            (Min(kind([1, np.nan])), Min(kind([2.0, 3])), "NaN in one range")
            for kind in (np.array, np.ma.array, ak.Array)
        ),
        (Sum([1]), Sum([1, 2]), "use tess.Concat"),
        (Sum(1), Sum(np.ones(2)), "shape or labels differ"),
        (Max(np.ones(1)), Max(np.ones(2)), "shape or labels differ"),
        (Sum(np.histogram([1], 2, (0, 2))), Sum(np.histogram([0], 2, (0, 2))), "the edges"),
        (Concat([1]), Concat(np.ones(1)), "return one kind"),
    ],
)
def test_two_ranges_that_do_not_fit_are_refused(a, b, said):
    with pytest.raises(Refusal, match=said):
        joined(a, b)


@pytest.mark.parametrize("seed", range(20))
def test_any_grouping_of_the_ranges_gives_the_direct_answer(seed):
    def fn(x):
        by_parity = {int(k): {"top": Max(x[x % 2 == k].max()), "all": Concat(x[x % 2 == k])} for k in np.unique(x % 2)}
        return {
            "n": Sum(len(x)),
            "low": Min(x.min() if len(x) else None),
            "by": by_parity,
            "few": Concat(x[x < 30]),
            "lumi": Same(59.7),
        }

    x = (dice := np.random.default_rng(seed)).integers(0, 99, 12)
    parts = [joins.split(fn(some), ()) for some in np.split(x, np.sort(dice.integers(0, 13, 6)))]
    while len(parts) > 1:
        at = dice.integers(len(parts) - 1)
        parts[at : at + 2] = [joins.join(*parts[at : at + 2])]
    np.testing.assert_equal(parts[0].value, tess.plain(fn(x)))


def test_arrays_of_one_shape_are_added():
    assert adding.add({"h": np.ones(2)}, {"h": np.ones(2)})["h"].tolist() == [2, 2]


@pytest.mark.parametrize(
    ("a", "b"), [(np.ones(1), np.ones(3)), (ak.Array([1]), ak.Array([1, 2])), ([1.0], np.ones(1)), (np.ones(2), [])]
)
def test_arrays_are_never_stretched_to_fit(a, b):
    with pytest.raises(Refusal, match=r"cannot join result\['x'\], a"):
        adding.add({"x": a}, {"x": b})


@pytest.mark.parametrize(
    ("value", "said"),
    [
        (np.histogram([1]), "result is a bare tuple"),
        ([np.ones(2)] * 3, r"result is a bare list.*tess.Sum\(x\).*tess.Concat\(x\)"),
        ({"n": 1}, r"result\['n'\] is a bare int.*tess.Sum\(x\)"),
        ({"sample": "ttbar"}, r"result\['sample'\] is a bare str.*tess.Same"),
        *((value, "is a bare") for value in (np.float32(1), np.ones(2), ak.Array([1]), True, Fraction(1), deque())),
        (Sum({"a": {"b": object()}}), r"result\['a'\]\['b'\], a object, which has no \+"),
        (Max((1, 2)), "takes a number"),
        (Concat(1), "takes a list"),
    ],
)
def test_one_range_is_enough_to_refuse(value, said):
    with pytest.raises(Refusal, match=said):
        joined(value)


@pytest.mark.parametrize("kind", [np.array, ak.Array])
def test_edges_are_refused_wherever_their_counts_are(kind):
    counts, edges = kind([5, 1, 2]), kind([0.0, 1, 2, 3])
    for result in ({"counts": counts, "edges": edges}, {"counts": {"up": counts}, "edges": edges}):
        with pytest.raises(Refusal, match=r"result\['edges'\], the edges"):
            joined(Sum(result), Sum(result))


@pytest.mark.parametrize("kind", [ak.Array, lambda values: ak.Array(values).to_numpy()])
def test_a_missing_number_is_left_out(kind):
    assert adding.add(kind([1, None, 3, None]), kind([1, 2, None, None])).tolist() == [2, 2, 3, None]
    assert adding.add(kind([1, 2]), kind([1, None])).tolist() == [2, 2]
    assert adding.add(np.ma.masked, 2.0) == adding.add(2.0, np.ma.masked) == 2


@pytest.mark.parametrize(
    "value", [True, np.True_, np.ones(2, bool), ak.Array([True]), np.array(["a"]), np.array([1, "a"], object)]
)
def test_booleans_and_texts_are_not_added(value):
    with pytest.raises(Refusal, match=r"result\['x'\], (a boolean|a text).*reduce="):
        joined({"x": Sum(value)})


def test_a_narrow_integer_does_not_wrap_round():
    assert adding.add(np.full(2, 200, "u1"), np.full(2, 100, "u1")).tolist() == [300, 300]
    assert adding.add(np.int32(2**31 - 1), np.int32(1)) == 2**31
    assert adding.add(np.ones(2, "i4"), np.ones(2, "i4")).dtype == "i8"
    assert adding.add(np.uint8(200), 100) == adding.add(100, np.uint8(200)) == 300


def test_keys_that_are_not_numbers_are_one_key():
    assert list(joined(Sum({float("nan"): 1, 2.0: 1}), Sum({np.float32("nan"): 2, 10**400: 5})).values()) == [3, 1, 5]


@pytest.fixture
def root():
    (root := pytest.importorskip("ROOT")).TH1.AddDirectory(False)
    yield root
    root.TH1.AddDirectory(True)


def filled(histogram, *entries):
    for entry in entries:
        histogram.Fill(*entry)
    return histogram


@pytest.mark.parametrize(("kind", "contents"), [("TProfile", [10, 20, 30, 40]), ("TH1D", [20, 20, 60, 40])])
def test_labelled_bins_are_joined_by_label(root, kind, contents):
    means = dict(zip("ABCD", (10.0, 20.0, 30.0, 40.0), strict=True))
    ranges = ("", "A", "CB", "", "DA", "C")
    parts = [filled(getattr(root, kind)("h", "", 4, 0, 4), *((era, means[era]) for era in eras)) for eras in ranges]
    both = functools.reduce(adding.add, parts)
    assert [both.GetBinContent(both.GetXaxis().FindFixBin(era)) for era in means] == contents


@pytest.mark.parametrize("kind", ["TList", "TObjArray"])
def test_a_collection_is_joined_by_name(root, kind):
    parts = [getattr(root, kind)() for _ in range(3)]
    members = [[filled(root.TH1D(name, "", 2, 0, 2), [1]) for name in names] for names in ("ab", "ba", "ac")]
    for part, histograms in zip(parts, members, strict=True):
        for histogram in histograms:
            part.Add(histogram)
    both = pickle.loads(pickle.dumps(functools.reduce(adding.add, parts)))
    assert {one.GetName(): one.GetEntries() for one in both} == {"a": 3, "b": 2, "c": 1}


def test_an_efficiency_keeps_its_weight(root):
    both = adding.add(*(filled(root.TEfficiency("e", "", 1, 0, 1), (passed, 0.5)) for passed in (True, False)))
    assert (both.GetEfficiency(1), both.GetWeight()) == (0.5, 1)


def test_other_objects_and_other_bins_of_root_are_refused(root):
    def sparse(top):
        return root.THnSparseD("s", "", 1, np.array([2], "i4"), np.zeros(1), np.array([top]))

    unlike = [filled(root.TH1D("h", "", 2, 0, top), [1]) for top in (2, 3.3)]
    for a, b in (unlike, (sparse(1.0), sparse(2.0)), (root.THStack(), root.THStack()), [root.RVecD([1])] * 2):
        with pytest.raises(Refusal, match="cannot join result, a "):
            adding.add(a, b)


def test_histograms_with_other_inner_edges_are_refused(root):
    a, b = (filled(root.TH1D("h", "", 2, np.array([0, edge, 10.0])), [5]) for edge in (1, 9))
    with pytest.raises(Refusal, match="bins differ"):
        adding.add(a, b)


def test_sums_that_rise_evenly_are_no_edges():
    a, b = ({"counts": np.full(4, n), "sums": n * np.linspace(0.9, 1.1, 5)} for n in (10, 30))
    assert adding.add(a, b)["sums"][2] == 40


def test_a_vector_of_root_is_added(root):
    assert list(adding.add(*(root.TVectorD(2, np.array([x, 1.0])) for x in (2, 3)))) == [5, 2]


def test_labels_on_one_of_two_axes_outlast_an_empty_first_range(root):
    ranges = [], [("ee", 0.5, 1)], [("mumu", 1.5, 2), ("ee", 1.5, 4)]
    both = functools.reduce(adding.add, [filled(root.TH2D("h", "", 2, 0, 2, 2, 0, 2), *one) for one in ranges])
    bins = [(both.GetXaxis().FindFixBin(label), y) for label in ("ee", "mumu") for y in (1, 2)]
    assert [both.GetBinContent(*at) for at in bins] == [1, 4, 0, 2]


def test_a_histogram_with_automatic_limits_is_refused(root):
    empty, low, high = (filled(root.TH1D("h", "", 30, 0, 0), *entries) for entries in ([], [[1], [2]], [[50], [90]]))
    assert adding.add(empty, low).GetEntries() == 2
    with pytest.raises(Refusal, match="give it fixed ones"):
        adding.add(low, high)


def test_bins_of_any_shape_are_added(root):
    def one():
        (histogram := root.TH2Poly()).AddBin(0, 0, 1, 1)
        return filled(histogram, (0.5, 0.5, 2.0))

    assert adding.add(one(), one()).GetBinContent(1) == 4


def test_roots_matrices_and_vectors_are_refused_in_words(root):
    for value in (root.TMatrixD(2, 2), root.std.vector["int"]([1])):
        with pytest.raises(Refusal, match="return histograms"):
            adding.add(value, value)


def test_a_data_frames_results_stand_for_their_values(root):
    def fn(count):
        frame = root.RDataFrame(count)
        return {"n": Sum(frame.Count()), "inner": {"h": frame.Histo1D(("h", "", 2, 0, 4), "rdfentry_")}}

    answer = parcel.Work(fn, None, True).part(parcel.Given(3), ()).value
    assert answer["n"] == 3 and type(answer["inner"]["h"]) is root.TH1D
    assert adding.add(answer, answer)["inner"]["h"].GetBinContent(1) == 4


def test_a_group_that_one_range_lacks_does_not_wipe_out_the_others():
    pd = pytest.importorskip("pandas")
    some, more = (pd.Series(seen).value_counts().reindex(range(3)) for seen in ([0], [0, 1]))
    assert adding.add(some, some[::-1])[0] == 2
    for pair in ((some, more), (more.to_frame(), some.to_frame())):
        with pytest.raises(Refusal, match="fill_value=0"):
            adding.add(*pair)


def test_tables_by_group_are_added_by_label():
    pd = pytest.importorskip("pandas")
    a, b = (pd.DataFrame({"run": runs}).groupby("run").size() for runs in ([1, 2], [2, 3]))
    assert joined(Sum(a), Sum(b)).to_dict() == {1: 1, 2: 2, 3: 1}
    assert joined(Concat(a.reset_index()), Concat(b.reset_index()))["run"].to_dict() == dict(enumerate([1, 2, 2, 3]))


def test_histograms_of_counts_keep_their_variances():
    bh = pytest.importorskip("boost_histogram")

    def filled(x, weight=None, growth=False):
        return bh.Histogram(bh.axis.Regular(2, 0, 2, growth=growth)).fill([x], weight=weight)

    assert adding.add(filled(0), filled(0)).variances().tolist() == [2, 0]
    assert adding.add(filled(0), filled(0, weight=3)).variances() is None
    with pytest.raises(Refusal, match="give it fixed ones"):
        adding.add(filled(0, growth=True), filled(7, growth=True))


def test_sparse_arrays_are_added_as_dense_ones_are():
    sparse = pytest.importorskip("scipy.sparse")
    assert adding.add(*[sparse.csr_array(np.array([[100]], "i1"))] * 2).sum() == 200
    with pytest.raises(Refusal, match="a boolean"):
        joined(Sum(sparse.csr_array([[True]])))


def test_the_extremes_of_tables_are_not_lost_to_a_range_with_no_events():
    pd = pytest.importorskip("pandas")
    full, gap = pd.Series({"e": 1.0, "mu": 5}), pd.Series({"mu": np.nan, "e": 2})
    assert joined(Max(full), Max(gap.fillna(0))).to_dict() == {"e": 2, "mu": 5}
    with pytest.raises(Refusal, match="NaN in one range"):
        joined(Max(full), Max(gap))
