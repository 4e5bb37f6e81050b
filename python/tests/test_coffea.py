import awkward as ak
import numpy as np
import pytest
import uproot
from conftest import running

import tess

processor = pytest.importorskip("coffea.processor")
import hist  # noqa: E402
from coffea.nanoevents import NanoAODSchema  # noqa: E402

import tess.coffea  # noqa: E402

pytestmark = pytest.mark.filterwarnings("ignore:Missing cross-reference")


class Dimuon(processor.ProcessorABC):
    def process(self, events):
        pairs, about = events.Muon[ak.num(events.Muon) == 2], events.metadata
        mass = hist.Hist.new.Reg(30, 0, 150).Weight().fill((pairs[:, 0] + pairs[:, 1]).mass, weight=about["xsec"])
        numbers = processor.column_accumulator(events.event.to_numpy())
        entries = about["entrystop"] - about["entrystart"]
        return {about["dataset"]: {"mass": mass, "numbers": numbers}, "entries": entries, "files": {about["fileuuid"]}}

    def postprocess(self, accumulator):
        accumulator["entries"] *= -1


@pytest.fixture(scope="module")
def nano(tmp_path_factory):
    archive, rng = tmp_path_factory.mktemp("nano"), np.random.default_rng(3)
    for i, name in enumerate(["tt/a", "tt/b", "tt/c", "dy/a"]):
        counts = rng.integers(0, 4, 900 + i)
        muons = {
            k: ak.unflatten(rng.uniform(0, top, counts.sum()), counts)
            for k, top in {"pt": 60, "eta": 2, "phi": 3, "mass": 0.1, "charge": 1}.items()
        }
        columns = dict.fromkeys(["run", "luminosityBlock", "event"], np.arange(len(counts)) + 1000 * i) | {
            "Muon": ak.zip(muons)
        }
        (archive / name).parent.mkdir(exist_ok=True)
        with uproot.recreate(archive / f"{name}.root") as file:
            file.mktree("Events", columns)
    with running(tmp_path_factory.mktemp("grid"), archive):
        yield archive


def test_a_processor_gives_what_it_gives_coffeas_runner(nano):
    samples = {"TT": ("tt", 2.0), "DY": ("dy", 0.5)}
    files = {
        k: {"files": sorted(map(str, (nano / name).iterdir())), "metadata": {"xsec": x}}
        for k, (name, x) in samples.items()
    }
    want = processor.Runner(processor.IterativeExecutor(status=False), schema=NanoAODSchema)(
        files, Dimuon(), treename="Events"
    )
    datasets = {k: {"dataset": name, "metadata": {"xsec": x}} for k, (name, x) in samples.items()}
    got = tess.coffea.run(Dimuon(), datasets, chunk_size=250, entries_per_step=400, files_per_job=2)
    assert got["entries"] == want["entries"] == -3606 and got["files"] == want["files"]
    for name in samples:
        assert got[name]["mass"] == want[name]["mass"] and got[name]["mass"].sum().value > 0
        assert sorted(got[name]["numbers"].value) == sorted(want[name]["numbers"].value)


@pytest.mark.usefixtures("nano")
def test_mistakes_are_named():
    with pytest.raises(tess.UsageError, match="tess dataset add"):
        tess.coffea.run(Dimuon(), {"TT": ["a.root"]})
    with pytest.raises(tess.TaskFailed, match="returned None"):
        tess.coffea.run(lambda _events: None, ["tt", "dy"])
