"""Joins those of ROOT's objects whose joining is known. Their Add goes by a bin's number, or appends to a list."""

import copy
import re
import sys
from collections.abc import Callable
from typing import Any


class Unjoinable(Exception):
    """Says what the objects are, and what to return instead."""


_ODD_PLUS = re.compile(r"RVec<|TString|^TMatrixT|^(std::)?vector<")
_OTHER_BINS = "a histogram whose bins differ from one range to the next: give it fixed ones"


def is_ours(value: object) -> bool:
    name = getattr(type(value), "__cpp_name__", "")
    return bool(name) and ((hasattr(value, "Clone") and hasattr(value, "Add")) or bool(_ODD_PLUS.search(name)))


def settled(answer: Any) -> Any:
    """Replace an RDataFrame's results, which cannot be pickled, with copies of their values."""
    if getattr(type(answer), "__cpp_name__", "").startswith("ROOT::RDF::RResultPtr<"):
        return copy.deepcopy(answer.GetValue())
    if "ROOT" not in sys.modules or not (isinstance(answer, dict) or type(answer) is list):
        return answer
    items = answer.items() if isinstance(answer, dict) else enumerate(answer)
    if changed := [(key, value) for key, item in items if (value := settled(item)) is not item]:
        answer = copy.copy(answer)
    for key, value in changed:
        answer[key] = value
    return answer


def _axes(histogram: Any) -> list[Any]:
    if histogram.InheritsFrom("THnBase"):
        return list(histogram.GetListOfAxes())
    return [histogram.GetXaxis(), histogram.GetYaxis(), histogram.GetZaxis()]


def _uneven_edges(histogram: Any) -> list[list[float]]:
    """Merge would add bins by their number, whatever these are."""
    return [list(axis.GetXbins()) for axis in _axes(histogram)]


def _bins(histogram: Any) -> list[object]:
    axes = _axes(histogram)
    labels = [{label.GetUniqueID(): label.GetName() for label in axis.GetLabels() or ()} for axis in axes]
    return [labels, _uneven_edges(histogram), *((axis.GetNbins(), axis.GetXmin(), axis.GetXmax()) for axis in axes)]


def _awaits_limits(histogram: Any) -> bool:
    axes = histogram.GetXaxis(), histogram.GetYaxis(), histogram.GetZaxis()
    return any(axis.GetXmin() >= axis.GetXmax() for axis in axes[: histogram.GetDimension()])


def _by_name(collection: Any) -> dict[str, Any]:
    if len(members := {item.GetName(): item for item in collection if item}) < collection.GetEntries():
        raise Unjoinable(f"a {collection.ClassName()} with two objects of one name: return a dictionary")
    return members


def _collections(a: Any, b: Any, add: Callable[[Any, Any], Any]) -> Any:
    (joined := type(a)()).SetName(a.GetName())
    members = add(_by_name(a), _by_name(b)).values()
    joined.members = [copy.deepcopy(item) for item in members]  # which must live as long as the collection
    for item in joined.members:
        joined.Add(item)
    return joined


def join(a: Any, b: Any, add: Callable[[Any, Any], Any]) -> Any:
    """Return a new object. `add` joins two dictionaries."""

    def are(kind: str) -> bool:
        return all(hasattr(one, "InheritsFrom") and one.InheritsFrom(kind) for one in (a, b))

    if are("TSeqCollection"):
        return _collections(a, b, add)
    if any(map(are, ("TVectorT<double>", "TVectorT<float>"))) and (a.GetLwb(), a.GetUpb()) == (b.GetLwb(), b.GetUpb()):
        (joined := copy.deepcopy(a)).Add(b)
        return joined
    if not any(map(are, ("TH1", "THnBase", "TEfficiency"))):
        raise Unjoinable(f"a {type(a).__name__}: return histograms, numbers or lists")
    for unbinned, other in ((a, b), (b, a)) if are("TH1") else ():
        if _awaits_limits(unbinned):
            if unbinned.GetEntries():
                raise Unjoinable("a histogram that chooses its own limits: give it fixed ones")
            return other
    joined = copy.deepcopy(a)
    if are("TEfficiency"):
        if _bins(a.GetTotalHistogram()) != _bins(b.GetTotalHistogram()) or a.GetWeight() != b.GetWeight():
            raise Unjoinable("a TEfficiency whose bins or weight differ from one range to the next: give it fixed ones")
        joined.Add(b)
        joined.SetWeight(a.GetWeight())  # Add takes the two for different processes
    elif _bins(a) == _bins(b):
        if joined.Add(b, 1.0) is False:
            raise Unjoinable(_OTHER_BINS)
    else:
        (others := sys.modules["ROOT"].TList()).Add(b)
        is_merged = are("TH1") and _uneven_edges(a) == _uneven_edges(b) and joined.Merge(others) >= 0
        others.Clear("nodelete")
        if not is_merged:
            raise Unjoinable(_OTHER_BINS)
    return joined
