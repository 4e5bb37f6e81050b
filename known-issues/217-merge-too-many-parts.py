#!/usr/bin/env python3
"""The merge gets every step's output (docs/jobs.md), for any job within the stated limits of 10,000 inputs and 10,000 slices.

A job has 4,000 slices, and an output with a path of 540 characters. About 50,000 steps with a short name come to the same.
Right: it commits all its lines in order, or is refused at submission. CONTROL=1 has a short name.
"""

from steps_lib import *

SLICES, NAME = (
    4000,
    "yields.txt"
    if CONTROL
    else "/".join(["TTToSemiLeptonic_TuneCP5_13TeV-powheg-pythia8_nominal_" * 4] * 2 + ["x" * 95, "yields.txt"]),
)
PROGRAM = f"""mkdir -p $(dirname {NAME})
while echo >"$TESS_ASK" && read -r job slice first last input <"$TESS_STEP"; do echo $slice > {NAME}; done"""


def case():
    with grid("--regions", 1, "--pilots", 1, "--slots", 4, "--lease", "20s", "--cache-size", "1GB") as g:
        a = g.admin
        (g.work / "run.sh").write_text(PROGRAM)
        r = a.cli(
            "submit",
            "--slices",
            SLICES,
            "--stay-up",
            "--send",
            g.work / "run.sh",
            "--output",
            NAME,
            "--merge",
            "sh -c 'cat {parts} > {output}'",
            "--",
            "sh",
            "run.sh",
            "{slice}",
        )
        if r.code == 2:
            return True, "refused: " + r.err
        code = a.once("wait", r.text, "--timeout", "120s").code
        if code == 75:
            raise Broken("the job did not end")
        if code:
            return False, f"after {Counter(x['outcome'] for x in attempts(a, r.text + '.0'))}: " + a.ok(
                "jobs", r.text, "--json"
            ).rows()[0]["reason"][-150:]
        a.ok("get", r.text, g.work / "out")
        return next((g.work / "out").rglob("yields.txt")).read_text().split() == [
            str(i) for i in range(SLICES)
        ], "the job committed"


verdict(case)
