"""The default reduce adds or joins, and refuses what could be meant either way."""

import collections
import functools
import pickle

import awkward as ak
import numpy as np
import pytest

from tess import adding, parcel


class Pair(tuple):
    def __add__(self, other):
        return Pair(a + b for a, b in zip(self, other, strict=True))


@pytest.mark.parametrize(
    ("a", "b", "joined"),
    [
        (1, 2.5, 3.5),
        ([1], [2], [1, 2]),
        ({1}, {2}, {1, 2}),
        (None, 2, 2),
        (Pair([1, 2]), Pair([3, 4]), Pair([4, 6])),
        ({"a": {"n": 1, "x": [1]}}, {"a": {"x": [2], "n": 2}, "b": 1}, {"a": {"n": 3, "x": [1, 2]}, "b": 1}),
        (collections.Counter(a=1, b=-2), collections.Counter(a=-1, c=-1), collections.Counter(a=0, b=-2, c=-1)),
        (collections.defaultdict(int, a=1), {"a": 1}, collections.defaultdict(int, a=2)),
    ],
)
def test_what_is_joined(a, b, joined):
    before = repr(a)
    assert list(adding.shapes(a)) == []
    assert repr(adding.add(a, b)) == repr(joined) or (type(joined) is dict and adding.add(a, b) == joined)
    assert repr(a) == before


def test_arrays_of_one_shape_are_added():
    assert adding.add({"h": np.ones(2)}, {"h": np.ones(2)})["h"].tolist() == [2, 2]


@pytest.mark.parametrize(
    ("a", "b"), [(np.ones(1), np.ones(3)), (ak.Array([1]), ak.Array([1, 2])), ([1.0], np.ones(1)), (np.ones(2), [])]
)
def test_arrays_are_never_stretched_to_fit(a, b):
    with pytest.raises(TypeError, match=r"cannot join result\['x'\], a"):
        adding.add({"x": a}, {"x": b})


@pytest.mark.parametrize(
    ("value", "said"),
    [
        (np.histogram([1]), "result, a tuple"),
        ({"sample": "ttbar"}, r"result\['sample'\], a text"),
        ({"a": {"b": object()}}, r"result\['a'\]\['b'\], a object, which has no \+"),
    ],
)
def test_one_range_is_enough_to_refuse(value, said):
    with pytest.raises(TypeError, match=said):
        list(adding.shapes(value))


@pytest.mark.parametrize("kind", [np.array, ak.Array])
def test_edges_are_refused_wherever_their_counts_are(kind):
    counts, edges = kind([5, 1, 2]), kind([0.0, 1, 2, 3])
    for result in ({"counts": counts, "edges": edges}, {"counts": {"up": counts}, "edges": edges}):
        with pytest.raises(TypeError, match=r"result\['edges'\], the edges"):
            adding.add(result, result)


@pytest.mark.parametrize("kind", [ak.Array, lambda values: ak.Array(values).to_numpy()])
def test_a_missing_number_is_left_out(kind):
    assert adding.add(kind([1, None, 3, None]), kind([1, 2, None, None])).tolist() == [2, 2, 3, None]
    assert adding.add(kind([1, 2]), kind([1, None])).tolist() == [2, 2]
    assert adding.add(np.ma.masked, 2.0) == adding.add(2.0, np.ma.masked) == 2


@pytest.mark.parametrize(
    "value", [True, np.True_, np.ones(2, bool), ak.Array([True]), np.array(["a"]), np.array([1, "a"], object)]
)
def test_booleans_and_texts_are_not_added(value):
    with pytest.raises(TypeError, match=r"result\['x'\], (a boolean|an array with texts).*reduce="):
        adding.add({"x": value}, {"x": value})


def test_a_narrow_integer_does_not_wrap_round():
    assert adding.add(np.full(2, 200, "u1"), np.full(2, 100, "u1")).tolist() == [300, 300]
    assert adding.add(np.int32(2**31 - 1), np.int32(1)) == 2**31
    assert adding.add(np.ones(2, "i4"), np.ones(2, "i4")).dtype == "i4"
    assert adding.add(np.uint8(200), 100) == adding.add(100, np.uint8(200)) == 300


def test_keys_that_are_not_numbers_are_one_key():
    assert list(adding.add({float("nan"): 1, 2.0: 1}, {np.float32("nan"): 2, 10**400: 5}).values()) == [3, 1, 5]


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
    joined = functools.reduce(adding.add, parts)
    assert [joined.GetBinContent(joined.GetXaxis().FindFixBin(era)) for era in means] == contents


@pytest.mark.parametrize("kind", ["TList", "TObjArray"])
def test_a_collection_is_joined_by_name(root, kind):
    parts = [getattr(root, kind)() for _ in range(3)]
    members = [[filled(root.TH1D(name, "", 2, 0, 2), [1]) for name in names] for names in ("ab", "ba", "ac")]
    for part, histograms in zip(parts, members, strict=True):
        for histogram in histograms:
            part.Add(histogram)
    joined = pickle.loads(pickle.dumps(functools.reduce(adding.add, parts)))
    assert {one.GetName(): one.GetEntries() for one in joined} == {"a": 3, "b": 2, "c": 1}


def test_an_efficiency_keeps_its_weight(root):
    joined = adding.add(*(filled(root.TEfficiency("e", "", 1, 0, 1), (passed, 0.5)) for passed in (True, False)))
    assert (joined.GetEfficiency(1), joined.GetWeight()) == (0.5, 1)


def test_other_objects_and_other_bins_of_root_are_refused(root):
    def sparse(top):
        return root.THnSparseD("s", "", 1, np.array([2], "i4"), np.zeros(1), np.array([top]))

    unlike = [filled(root.TH1D("h", "", 2, 0, top), [1]) for top in (2, 3.3)]
    for a, b in (unlike, (sparse(1.0), sparse(2.0)), (root.THStack(), root.THStack()), [root.RVecD([1])] * 2):
        with pytest.raises(TypeError, match="cannot join result, a "):
            adding.add(a, b)


def test_histograms_with_other_inner_edges_are_refused(root):
    a, b = (filled(root.TH1D("h", "", 2, np.array([0, edge, 10.0])), [5]) for edge in (1, 9))
    with pytest.raises(TypeError, match="bins differ"):
        adding.add(a, b)


def test_sums_that_rise_evenly_are_no_edges():
    a, b = ({"counts": np.full(4, n), "sums": n * np.linspace(0.9, 1.1, 5)} for n in (10, 30))
    assert adding.add(a, b)["sums"][2] == 40


def test_a_vector_of_root_is_added(root):
    assert list(adding.add(*(root.TVectorD(2, np.array([x, 1.0])) for x in (2, 3)))) == [5, 2]


def test_labels_on_one_of_two_axes_outlast_an_empty_first_range(root):
    ranges = [], [("ee", 0.5, 1)], [("mumu", 1.5, 2), ("ee", 1.5, 4)]
    joined = functools.reduce(adding.add, [filled(root.TH2D("h", "", 2, 0, 2, 2, 0, 2), *one) for one in ranges])
    bins = [(joined.GetXaxis().FindFixBin(label), y) for label in ("ee", "mumu") for y in (1, 2)]
    assert [joined.GetBinContent(*at) for at in bins] == [1, 4, 0, 2]


def test_a_histogram_with_automatic_limits_is_refused(root):
    empty, low, high = (filled(root.TH1D("h", "", 30, 0, 0), *entries) for entries in ([], [[1], [2]], [[50], [90]]))
    assert adding.add(empty, low).GetEntries() == 2
    with pytest.raises(TypeError, match="give it fixed ones"):
        adding.add(low, high)


def test_bins_of_any_shape_are_added(root):
    def one():
        (histogram := root.TH2Poly()).AddBin(0, 0, 1, 1)
        return filled(histogram, (0.5, 0.5, 2.0))

    assert adding.add(one(), one()).GetBinContent(1) == 4


def test_roots_matrices_and_vectors_are_refused_in_words(root):
    for value in (root.TMatrixD(2, 2), root.std.vector["int"]([1])):
        with pytest.raises(TypeError, match="return histograms"):
            adding.add(value, value)


def test_a_data_frames_results_stand_for_their_values(root):
    def fn(count):
        frame = root.RDataFrame(count)
        return {"n": frame.Count(), "inner": {"h": frame.Histo1D(("h", "", 2, 0, 4), "rdfentry_")}}

    answer = parcel.Work(fn, None, None, None, True).call(3, None)
    assert answer["n"] == 3 and type(answer["inner"]["h"]) is root.TH1D
    assert adding.add(answer, answer)["inner"]["h"].GetBinContent(1) == 4


def test_a_group_that_one_range_lacks_does_not_wipe_out_the_others():
    pd = pytest.importorskip("pandas")
    some, more = (pd.Series(seen).value_counts().reindex(range(3)) for seen in ([0], [0, 1]))
    assert adding.add(some, some[::-1])[0] == 2
    for pair in ((some, more), (more.to_frame(), some.to_frame())):
        with pytest.raises(TypeError, match="fill_value=0"):
            adding.add(*pair)


def test_histograms_of_counts_keep_their_variances():
    bh = pytest.importorskip("boost_histogram")

    def filled(x, weight=None, growth=False):
        return bh.Histogram(bh.axis.Regular(2, 0, 2, growth=growth)).fill([x], weight=weight)

    assert adding.add(filled(0), filled(0)).variances().tolist() == [2, 0]
    assert adding.add(filled(0), filled(0, weight=3)).variances() is None
    with pytest.raises(TypeError, match="give it fixed ones"):
        adding.add(filled(0, growth=True), filled(7, growth=True))


def test_sparse_arrays_are_added_as_dense_ones_are():
    sparse = pytest.importorskip("scipy.sparse")
    assert adding.add(*[sparse.csr_array(np.array([[100]], "i1"))] * 2).sum() == 200
    with pytest.raises(TypeError, match="a boolean"):
        adding.add(*[sparse.csr_array([[True]])] * 2)
