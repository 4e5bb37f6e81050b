"""The analysis in examples/ gives on a grid whose pilots are killed just what it gives in one process."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import uproot
from conftest import running

EXAMPLE = Path(__file__).parents[2] / "examples/analysis"


def ask(*words):
    return subprocess.check_output(["tess", *map(str, words)], text=True)


def unsettled(task):
    """Yield the attempts of the jobs that have begun, and have not committed at their first."""
    for job in map(json.loads, ask("jobs", "--json", task).splitlines()):
        if job["attempts"] > (job["state"] == "committed"):
            yield from json.loads(ask("show", "--json", f"{task}.{job['job']}"))["jobs"][0]["attempts"]


def script(name, argument):
    return [sys.executable, "-B", "-Werror::UserWarning", EXAMPLE / name, argument]


def test_every_bin_is_as_in_a_direct_run(tmp_path):
    subprocess.run(script("samples.py", tmp_path / "archive"), check=True)
    expected = json.loads(subprocess.check_output(script("direct.py", tmp_path / "archive")))
    with running(tmp_path / "grid", tmp_path / "archive") as folder, open(tmp_path / "out", "w") as out:
        pilots = {p["name"]: p for p in json.loads((folder / "processes.json").read_text()) if p["role"] == "pilot"}
        started = [analysis := subprocess.Popen(script("grid.py", "disk:search"), stdout=out)]
        stages, struck, killed = set(), set(), set()
        try:
            while analysis.poll() is None:
                for task in map(json.loads, ask("status", "--json").splitlines()):
                    if task["name"].startswith("merge") or task["task"] in struck:
                        continue
                    stages.add(task["task"])
                    attempts = [*unsettled(task["task"])]
                    live = [attempt for attempt in attempts if not attempt["ended_ms"]]
                    if any("lost" in attempt["outcome"].lower() for attempt in attempts):
                        struck.add(task["task"])
                    elif live and not killed & {str(attempt["id"]) for attempt in live}:
                        killed |= {str(attempt["id"]) for attempt in live}
                        os.kill((pilot := pilots[live[-1]["pilot"]])["pid"], signal.SIGKILL)
                        started.append(subprocess.Popen(pilot["argv"]))
                        pilot["pid"] = started[-1].pid
                time.sleep(0.05)
        finally:
            for process in started:
                process.terminate()
                process.wait()
    assert analysis.returncode == 0
    assert len(stages) == 5 and len(struck) >= 3  # a short stage may end before it is seen
    assert json.loads((tmp_path / "out").read_text()) == expected
    assert len(expected) == 12 and all(sum(histogram["events"]) > 100 for histogram in expected.values())
    assert expected["higgs up"] != expected["higgs nominal"] and expected["data up"] == expected["data nominal"]

    def entries(name, tree):
        return {f.parent.name: uproot.open({f: tree}).num_entries for f in (tmp_path / "grid-disk").rglob(name)}

    assert len(skims := entries("skim.root", "Events")) == 16 and skims == entries("scores.root", "Scores")
