"""How soon a map's first partial result comes on a busy grid, and what that costs: preview.py FOLDER off|on|watched"""

import statistics
import sys
import time
import warnings
from pathlib import Path
from typing import Any

import dimuon
import setting

import tess

DATASETS = [setting.Dataset(name, 6, 200_000) for name in ("data", "top", "zjets")]
TINY = setting.Dataset("tiny", 2, 1000)
NAMES = [dataset.name for dataset in DATASETS]
VARIATIONS = 20


def analyse(events: Any) -> Any:
    return tess.Sum(sum(dimuon.histograms(events) for _ in range(VARIATIONS)))


def start(**options: Any) -> tess.MapTask[Any]:
    return tess.map(analyse, dataset=NAMES, columns=dimuon.COLUMNS, chunk_size=dimuon.CHUNK, **options)


def first_looks(preview: bool) -> str:
    """Time the first partial result, and the first that has every dataset."""
    began, first, every = time.monotonic(), 0.0, 0.0
    task = start(preview=preview)
    while not every and time.monotonic() - began < 20:
        begun = [share > 0 for _, share in task.partials().values()]
        now = time.monotonic() - began
        first, every = first or now * any(begun), now * all(begun)
        time.sleep(0.1)
    task.cancel()
    return f"{first:.1f} s, every dataset {f'{every:.1f}' if every else 'over 20'} s"


def whole(watch: bool = False, **options: Any) -> str:
    began, looks, ends = time.monotonic(), [], []
    task = start(**options)
    while watch:
        asked = time.monotonic()
        for value, share in task.partials().values():
            assert value is None or abs(value[0].sum() / VARIATIONS - share * 1.2e6) < 1
        looks.append(time.monotonic() - asked)
        if left := task.status()["eta_s"]:
            ends.append(round(time.monotonic() - began + left))
        try:
            task.wait(2)
            break
        except TimeoutError:
            pass
    counts = [value[0].sum() / VARIATIONS for value in task.results(progress=False, check=False).values()]
    assert counts == [round(1.2e6 * options.get("sample", 1))] * 3
    watched = f"; a look takes {statistics.median(looks):.2f} s; forecasts of the end {ends}" if looks else ""
    return f"{time.monotonic() - began:.2f} s{watched}"


def trivial(preview: bool) -> float:
    began = time.monotonic()
    task = tess.map(lambda events: tess.Sum(len(events)), dataset="tiny", columns="MET_pt", preview=preview)
    assert task.result(progress=False) == 2000
    return time.monotonic() - began


def main(folder: str, mode: str) -> None:
    warnings.simplefilter("ignore")
    preview = mode != "off"
    setting.prepare(Path(folder), [*DATASETS, TINY])
    with setting.grid([*DATASETS, TINY], pilots=2, slots=2):
        print(f"{mode}: a trivial map {statistics.median(trivial(preview) for _ in range(3)):.2f} s")
        print(f"{mode}: all", whole(mode == "watched", preview=preview))
        print(f"{mode}: 1%", whole(sample=0.01, preview=preview))
        # Every slot is taken, and one comes free each second or so.
        tess.submit(["sh", "-c", "sleep $((2 + $0 * 3 % 5))", "{job}"], count=10_000)
        time.sleep(2.5)
        print(f"{mode}: first look on a busy grid", first_looks(preview))


if __name__ == "__main__":
    main(*sys.argv[1:])
