#!/usr/bin/env python3
"""Listed jobs run over three files of one dataset of the archive. Two of them also read their own run's file from the upload `calib`.
Right (bug 1104; commands.md: "If the task names no dataset and some input is a path of the archive, no job has one"), as in 0.5.0:
the merge has one result, with all three runs. CONTROL=1 has both read the same calibration file.
HOW=mix: job 0 reads data from the archive, job 1 the one file of the upload `mc`, and both a calibration file of the archive.
Right (bug 1461, U6): simulation is not added to data. CONTROL=1 then leaves the calibration file out."""

from known_lib import *

MIX = os.environ.get("HOW") == "mix"


def main():
    with small() as g:
        a = g.admin
        os.chdir(g.work)
        for name in "run1", "run2", "run3":
            (g.dir / "archive" / name).write_text(name + "\n")
        (g.dir / "archive/sf").write_text("#\n")
        for name, text in {"sf1": "#1\n", "sf2": "#2\n", "m1": "mc\n"}.items():
            Path(name).write_text(text)
        a.ok("dataset", "add", "data", "run1", "run2", "run3")
        a.ok("dataset", "add", "constants", "sf")
        a.ok("dataset", "upload", "calib", "sf1", "sf2")
        a.ok("dataset", "upload", "mc", "m1")
        if MIX:
            inputs = ["run1", "m1"] if CONTROL else ["run1, sf", "m1, sf"]
        else:
            inputs = ["run1, sf1", "run2, sf1" if CONTROL else "run2, sf2", "run3"]
        listed = ", ".join(f"{{inputs: [{i}]}}" for i in inputs)
        Path("t.yaml").write_text(f"command: sh -c 'cat {{inputs}} | grep -v \"#\" >o'\noutput: o\njobs: [{listed}]\n")
        task = a.ok("submit", "--file", "t.yaml").text
        a.ok("wait", task)
        merge = a.ok("merge", task, "--output", "o", "--", "sh", "-c", "cat {parts} >{output}").text
        a.ok("wait", merge)
        a.ok("get", merge, "out")
        results = {str(p): p.read_text().split() for p in Path("out").rglob("o")}
        results or broken("no results")
        if len(results) != (2 if MIX else 1):
            failed(f"{'simulation was added to data' if MIX else 'one dataset was merged in parts'}: {results}")
        passed(f"{results}")


case(main)
