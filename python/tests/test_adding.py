"""The default reduce adds or joins, and refuses what could be meant either way."""

import collections

import awkward as ak
import numpy as np
import pytest

from tess import adding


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
