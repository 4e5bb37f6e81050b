#!/usr/bin/env python3
"""A script runs a program again with a larger stack if it crashes. The site has Linux's usual soft limit, and no hard one.

CONTROL=1 lifts the limit before the first run.
"""

from python_lib import CONTROL, Bug, cli, run

DEEP = "int f(int n) { volatile char b[1024]; b[0] = 1; return n ? f(n - 1) + b[0] : 0; } int main() { return f(20000) != 20000; }"


def case():
    import subprocess

    subprocess.run(["gcc", "-O0", "-xc", "-o", "deep", "-"], input=DEEP, text=True, check=True)
    script = "ulimit -s 100000; " * CONTROL + "./deep || (ulimit -s 100000; ./deep) && echo fitted"
    done = cli("submit", "--wait", "--send", "deep", "--", "bash", "-c", script, check=False)
    if done.returncode:
        raise Bug(f"sound work failed: {done.stderr[-400:]}")
    assert cli("logs", done.stdout.strip(), "--stdout").stdout == "fitted\n"
    return "the job committed"


run(case)
