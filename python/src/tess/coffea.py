"""Runs a coffea processor over the grid's datasets, as coffea's Runner does over files."""

import functools
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from typing import Any

import uproot
from coffea.nanoevents import NanoAODSchema, NanoEventsFactory
from coffea.processor import accumulate

from tess import mapping, parcel
from tess.anew import Mould
from tess.chunk import Chunk
from tess.command import Error, UsageError
from tess.source import StreamSource

_moulds: dict[int, tuple[Mould, object]] = {}  # by the id of the processor, which is kept so that it stays its own


@functools.lru_cache(1)
def _open(url: str) -> Any:
    return uproot.open({url: None}, handler=uproot.MemmapSource if url[:1] == "/" else StreamSource, array_cache=None)


def _process(original: Any, schema: type, about: dict[str, Any], _events: object, chunk: Chunk) -> Any:
    """As in coffea's Runner, each chunk has a processor of its own, which may so return what it keeps in itself."""
    if id(original) not in _moulds:
        _moulds[id(original)] = Mould(original), original
    processor = _moulds[id(original)][0].copy()
    file = _open(chunk.url)
    place = {
        "filename": chunk.path,
        "entrystart": chunk.first,
        "entrystop": chunk.last,
        "fileuuid": str(file.file.uuid),
    }
    factory = NanoEventsFactory.from_root(
        file,
        treepath=about["treename"],
        entry_start=chunk.first,
        entry_stop=chunk.last,
        schemaclass=schema,
        metadata=chunk.meta | place | about,
        mode="virtual",
    )
    if (out := getattr(processor, "process", processor)(factory.events())) is None:
        raise ValueError("the processor returned None, and not something to accumulate")
    return out


def _add(first: Any, second: Any) -> Any:
    return accumulate([first, second])


def _result(task: mapping.MapTask[Any]) -> list[Any]:
    """Return a sample's result, or none if `sample=` has left it no events."""
    if len(results := task.results()) > 1:
        raise Error(f"task {task.id} has a result for each of {', '.join(results)}: make each a sample of its own")
    return list(results.values())


def _samples(fileset: str | Sequence[str] | Mapping[str, Any]) -> dict[str, Mapping[str, Any]]:
    if not isinstance(fileset, Mapping):
        fileset = {name: name for name in ([fileset] if isinstance(fileset, str) else fileset)}
    samples = {name: {"dataset": sample} if isinstance(sample, str) else sample for name, sample in fileset.items()}
    for name, sample in samples.items():
        if not isinstance(sample, Mapping) or sample.keys() - {"dataset", "metadata", "treename"}:
            raise UsageError(
                f"the sample {name} takes only dataset, metadata and treename: give files to `tess dataset add`"
            )
    if not samples:
        raise UsageError("the fileset is empty")
    return samples


def run(
    processor: Any,
    fileset: str | Sequence[str] | Mapping[str, Any],
    *,
    schema: type = NanoAODSchema,
    treename: str = "Events",
    chunk_size: int | str = 100_000,
    **options: Any,
) -> Any:
    """Return the accumulated results of a processor, or of a function of events, after its `postprocess`.

    Args:
        fileset: Names of datasets; or by sample a name, or a dictionary of `dataset`, `metadata` and `treename`.
        options: Those of `tess.map`, such as `software`, `send`, `setup` and `sample`.
    """
    with ExitStack() as unfinished:
        tasks = []
        for name, sample in _samples(fileset).items():
            tree = sample.get("treename", treename)
            about = {"dataset": name, **sample.get("metadata", {}), "treename": tree}
            given = {"name": f"coffea {name}", **options, "chunk_size": chunk_size}
            given |= {"key": f"{options['key']} {name}"} if "key" in options else {}
            fn = functools.partial(_process, processor, schema, about)
            vars(fn)[parcel.READS] = True
            tasks.append(mapping.map(fn, sample.get("dataset", name), tree, [], _add, **given))
            unfinished.callback(tasks[-1].cancel)
        out = accumulate(value for task in tasks for value in _result(task))
        unfinished.pop_all()
    if out is None:
        raise Error("no file has any entries, so the processor was never called")
    after = processor.postprocess(out) if hasattr(processor, "postprocess") else None
    return out if after is None else after
