"""Joining the answers for ranges equals one call on all of them, or is refused."""

import collections
import dataclasses
import enum
import fractions
import itertools

import awkward as ak
import numpy as np
import pytest

import tess
from tess import Concat, Sum, batches, joins, keys, results
from tess.command import Refusal

pd = pytest.importorskip("pandas")
Region = collections.namedtuple("Region", "name cut")
Era = enum.Enum("Era", "A B")
Frozen = dataclasses.make_dataclass("Frozen", ["name"], frozen=True)


class Plain:
    pass


class Totals:
    def __init__(self, by_key):
        self.by_key = by_key

    def __add__(self, other):
        return Totals(self.by_key + other.by_key)


def as_a_job(fn, x):
    keys.check(part := joins.split(fn(x), {__name__}), {})
    return part._replace(value=results.Reader(results.dumps(part.value), {}).load())


def in_ranges(fn, x, seed):
    dice = np.random.default_rng(seed)
    parts = [as_a_job(fn, some) for some in np.split(x, np.sort(dice.integers(0, len(x) + 1, 30)))]
    while len(parts) > 1:
        at = dice.integers(len(parts) - 1)
        parts[at : at + 2] = [joins.join(*parts[at : at + 2])]
    return parts[0].value


def holders(key):
    return [
        lambda x: {key: Sum(len(x))},
        lambda x: Sum({key: len(x)}),
        lambda x: {"inner": collections.Counter({key: len(x)})},
        lambda x: Sum([{key: len(x)}]),
        lambda x: {key},
    ]


@pytest.mark.parametrize(
    "key",
    ["a", 1.5, None, (1, "a"), np.int32(3), Era.A, Region("a", 3), frozenset("ab"), fractions.Fraction(1, 3), sum],
)
def test_keys_that_equal_their_copies_are_joined(key):
    for fn in holders(key):
        assert in_ranges(fn, np.arange(50), 1) == tess.plain(fn(np.arange(50)))


@pytest.mark.parametrize("key", [lambda x: x, Region("a", lambda x: x), Plain(), (1, Plain()), (float("nan"), 1)])
def test_other_keys_are_refused(key):
    for fn in (*holders(key), lambda x: Totals(collections.Counter([key]))):
        with pytest.raises(Refusal, match="copies of it would not be equal"):
            as_a_job(fn, [1])
    with pytest.raises(Refusal, match="copies of it would not be equal"):
        keys.check(joins.Part(({key: 1}, 2), ""), {})  # for a reduce=
    assert len(in_ranges(lambda x: Concat([{key: 1}] * len(x)), np.arange(9), 1)) == 9


SUMS = {
    "array": (lambda n, kind: np.array([n, 1]).astype(kind), lambda got: got[0]),
    "number": (lambda n, kind: np.dtype(kind).type(n), lambda got: got),
    "masked": (lambda n, kind: np.ma.array([n, 1], kind, mask=[0, 1]), lambda got: got[0]),
    "ragged": (lambda n, kind: ak.values_astype(ak.Array([[n], []]), kind), lambda got: got[0, 0]),
    "series": (lambda n, kind: pd.Series({"a": n}, dtype=kind), lambda got: got["a"]),
    "groups": (lambda n, kind: pd.Series([n], pd.Index([1], name="run"), kind), lambda got: got[1]),
    "table": (lambda n, kind: pd.DataFrame({"n": np.array([n], kind), "w": 0.5}), lambda got: got.n[0]),
    "nullable": (lambda n, kind: pd.Series(pd.array(np.array([n], kind))), lambda got: got[0]),
}


@pytest.mark.parametrize(("shape", "kind"), list(itertools.product(SUMS, ["i1", "u1", "i2", "u4", "i4", "f4"])))
def test_narrow_numbers_add_up_exactly(shape, kind):
    make, look = SUMS[shape]
    most = 2**24 - 1 if kind == "f4" else np.iinfo(kind).max
    parts = [joins.split(Sum(make(most, kind)), ()) for _ in range(7)]
    assert int(look(joins.reduced(parts, None).value)) == 7 * most


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "make",
    [
        lambda x: pd.DataFrame({"met": x / 10}),
        lambda x: pd.DataFrame({"met": x / 10}, index=x),
        lambda x: pd.DataFrame({"met": x / 10, "event": x}).set_index("event"),
        lambda x: pd.DataFrame({"met": x / 10, "run": x // 90, "event": x}).set_index(["run", "event"]),
        lambda x: pd.Series(x / 10, index=pd.Index(x, name="event")).repeat(2),
    ],
)
def test_a_tables_rows_keep_their_labels(make, seed):
    x = np.arange(200)[:: -1 if seed else 1]
    assert in_ranges(lambda some: Concat(make(some)), x, seed).equals(make(x))


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    "make",
    [
        lambda x: pd.Series(x % 3).value_counts(),  # bug 8432
        lambda x: pd.Series(x).groupby(x % 3).sum(),
        lambda x: (pairs := pd.DataFrame({"x": np.repeat(x, 10)}))[pairs.x % 3 > 0],  # bug 8431
        lambda x: pd.DataFrame({"x": x}, index=x % 100 + 5000),
        lambda x: pd.DataFrame({"x": x}, index=range(len(x)) if (x < 100).all() else x),  # bug 8573
    ],
)
def test_no_label_is_changed_and_no_row_shares_its_index(make, seed):
    """Each case has a range whose table has labels, in whichever order the ranges are joined."""
    made = []
    got = in_ranges(lambda x: made.append(make(x)) or Concat(made[-1]), np.arange(200), seed)
    want = pd.concat([one for one in made if len(one)])
    assert got.index.is_unique and got.values.tolist() == want.values.tolist()
    assert got.index.get_level_values(0).tolist() == want.index.tolist()


def test_labels_that_join_to_a_range_from_zero_are_not_taken_for_places():
    parts = [joins.split(Concat(pd.Series(1, range(*ends))), ()) for ends in ((0, 2), (2, 3), (0, 2))]
    assert joins.reduced(parts, None).value.index.get_level_values(0).tolist() == [0, 1, 2, 0, 1]


def test_labels_that_are_a_range_of_entries_are_kept():
    def make(x):  # the first range's index is like a new table's
        return pd.DataFrame({"met": x / 10}, index=range(x[0], x[-1] + 1) if len(x) else None)

    assert in_ranges(lambda some: Concat(make(some)), x := np.arange(200), 1).equals(make(x))  # bug 8435


def test_a_selection_of_rows_has_a_label_for_each():
    def fn(x):
        return Concat((table := pd.DataFrame({"x": x}))[table.x % 3 > 0])

    got = in_ranges(fn, np.arange(200), 1)
    assert got.x.tolist() == [x for x in range(200) if x % 3]
    assert got.index.is_unique  # bug 8314
    assert got.drop(got[got.x > 100].index).x.tolist() == [x for x in range(101) if x % 3]


@pytest.mark.parametrize(
    "make",
    [
        lambda x: ak.to_dataframe(ak.unflatten(np.repeat(x, 2), np.full(len(x), 2))),
        lambda x: ak.to_dataframe(ak.Array({"x": x})),
        lambda x: pd.DataFrame({"x": [[one, one] for one in x]}).explode("x"),
        lambda x: pd.DataFrame({"x": x}, index=pd.Index(x % 100, name="event")),  # in two files
    ],
)
def test_labels_that_start_again_in_each_range_are_refused(make):
    with pytest.raises(Refusal, match="reset_index"):
        in_ranges(lambda x: Concat(make(x)), np.arange(200), 1)


def test_an_event_of_a_rare_selection_is_not_mixed_with_another():
    index = [pd.MultiIndex.from_tuples([(3, jet)], names=["entry", "subentry"]) for jet in (0, 1)]
    with pytest.raises(Refusal, match="reset_index"):
        joins.reduced([joins.split(Concat(pd.Series([1.5], one)), ()) for one in index], None)


def test_a_key_whose_class_a_call_has_made_is_refused():
    with pytest.raises(Refusal, match="outside the function"):
        as_a_job(lambda x: {enum.Enum("Local", "A").A: Sum(1)}, [1])


class Flow(dict):
    pass


def test_an_attribute_is_not_taken_from_the_first_range_alone():
    def fn(x, attribute):
        (flow := Flow(all=Sum(len(x)))).seen = attribute(x)
        return flow

    assert in_ranges(lambda x: fn(x, type), np.arange(200), 1) == {"all": 200}
    with pytest.raises(Refusal, match="attribute seen differs"):
        in_ranges(lambda x: fn(x, len), np.arange(200), 1)
    for kind in (Flow, collections.UserDict):
        (late := kind(n=Sum(2))).seen = 1
        assert joins.reduced([joins.split(kind(n=Sum(n)), ()) for n in (1, 2)], None).value == {"n": 3}
        with pytest.raises(Refusal, match="attribute seen differs"):
            joins.reduced([joins.split(one, ()) for one in (kind(n=Sum(1)), late)], None)


def test_a_chunk_of_calls_has_its_arguments_as_they_were_yielded():
    def scan():
        point = {}
        for point["mass"] in range(3):
            yield point, shared

    shared = [1]
    calls = batches.as_taken(scan())
    assert [point["mass"] for point, _ in calls] == [0, 1, 2]
    assert all(other is shared for _, other in calls)
