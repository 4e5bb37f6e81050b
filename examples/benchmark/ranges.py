"""Compare the CPU time of a PyROOT script under --entries --stay-up with that of a plain process for each file.

Needs what speed.py does, and can share its WORK.
"""

import argparse
import os
import sys
from pathlib import Path

from setting import BYTES_PER_EVENT, Dataset, grid, prepare, run
from startup import SCRIPT, counts

import tess

WHOLE = 'ROOT.RDataFrame("Events", sys.argv[1:])'
RANGE = """ROOT.RDataFrame(ROOT.RDF.Experimental.RDatasetSpec().AddSample(("", "Events", sys.argv[1]))
    .WithGlobalRange((int(sys.argv[2]), int(sys.argv[3]))))"""


def family_seconds(pid: object) -> float:
    """CPU time of a process and of all that it has started."""
    try:
        ticks = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:15]
        children = " ".join(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")).split()
    except OSError:  # it has just ended
        return 0
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") + sum(map(family_seconds, children))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work", metavar="WORK", type=Path)
    parser.add_argument("slots", metavar="SLOTS", type=int, nargs="+")
    args = parser.parse_args()
    dataset = Dataset("four", 4, int(20e6 / BYTES_PER_EVENT))
    prepare(args.work, [dataset])
    Path("range.py").write_text(SCRIPT.replace(WHOLE, RANGE))
    plain, parts = -sum(os.times()[2:4]), []
    for path in dataset.paths():
        run(sys.executable, "range.py", path, 0, dataset.events)
        parts.append(counts("hist.root"))
    plain += sum(os.times()[2:4])
    for slots in args.slots:
        with grid([dataset], 1, slots) as processes:
            used = -sum(family_seconds(process["pid"]) for process in processes)
            task = tess.submit(
                [sys.executable, "-m", "tess.stay", "range.py", "{input}", "{first}", "{last}"],
                dataset=dataset.name,
                entries="Events",
                stay_up=True,
                send=["range.py", Path(tess.__file__).parent],
                output="hist.root",
                merge="hadd {output} {parts}",
                env={"PATH": os.environ["PATH"]},
            )
            task.wait()
            used += sum(family_seconds(process["pid"]) for process in processes)
            task.get("grid/results")
            if any((counts(f"grid/results/{job}/hist.root") != part).any() for job, part in enumerate(parts)):
                sys.exit("the histograms differ")
        print(f"{slots} slots: the grid took {used:.1f} CPU-s, {used / plain:.2f} times the plain processes'")


if __name__ == "__main__":
    main()
