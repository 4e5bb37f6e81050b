"""Write four toy samples into an archive: python3 samples.py ARCHIVE [EVENTS_PER_FILE]"""

import sys
from pathlib import Path

import numpy as np
import physics

SAMPLES = {
    "data": {"kind": "data"},
    "higgs": {"kind": "signal", "xsec": "1.5"},
    "ttbar": {"kind": "background", "xsec": "18"},
    "zjets": {"kind": "background", "xsec": "40.5"},
}
# The mean and the width of the mass, and the means of pt and met.
SHAPES = {"higgs": (125, 3, 70, 30), "ttbar": (120, 40, 50, 80), "zjets": (91, 5, 25, 20)}


def generate(archive: Path, events: int) -> None:
    """Each sample's last file has no event that passes the skim, and its weights must count all the same."""
    xsecs = np.array([float(SAMPLES[name]["xsec"]) for name in SHAPES])
    for number, name in enumerate(SAMPLES):
        (archive / name).mkdir(parents=True, exist_ok=True)
        shares = xsecs / xsecs.sum() if name == "data" else [float(name == process) for process in SHAPES]
        for part, count in enumerate([events, events // 2, 3 * events // 2, 100]):
            random = np.random.default_rng([number, part])
            mass, width, pt, met = random.choice([*SHAPES.values()], count, p=shares).T
            columns = {"mass": random.normal(mass, width), "pt": random.exponential(pt), "met": random.exponential(met)}
            runs = {"run": np.array([part])}
            if part == 3:
                columns["pt"] %= 30
            if name != "data":
                columns["genWeight"] = random.choice([-0.5, 0.75, 1, 1.25], count)  # whose sums need no rounding
                runs["genEventSumw"] = columns["genWeight"].sum(keepdims=True)
            physics.write(f"{archive}/{name}/part{part}.root", {"Events": columns, "Runs": runs})


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    generate(Path(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 20_000)
