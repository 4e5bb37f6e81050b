#!/usr/bin/env python3
"""A task with --keep has been delivered. The operator moves the destination and renames it in one `apply`, after a copy that lacks a file, runs
`verify`, and retires the old storage. Right: `apply` is refused, `verify` fails or mends the folder, or the task stays. CONTROL=1 keeps the name.
ROUTE=later renames it first and moves it in a second `apply`. ROUTE=remove takes the destination out, and retires its storage."""

from known_lib import *

ROUTE = os.environ.get("ROUTE", "")


def main():
    with small() as g:
        a, old, new = g.admin, g.work / "old", g.work / "new"
        layout, name = a.ok("admin", "layout").text, "out" if CONTROL else "results"

        def place(name, url):
            text = f"destinations:\n  - {{name: {name}, url: {url}}}\n" if name else ""
            (g.work / "grid.yaml").write_text(f"{layout}\n{text}")
            show(a, "admin", "apply", g.work / "grid.yaml").code and passed("the change is refused")

        old.mkdir()
        place("out", old)
        task = a.ok("submit", "--count", 2, "--deliver", "out:skim", "--keep", "25s", "--", "sh", "-c", "echo >o").text
        a.ok("wait", task)
        shutil.copytree(old, new)
        (new / "skim/1/o").unlink()
        ROUTE == "later" and place(name, old)
        place("" if ROUTE == "remove" else name, new)
        if ROUTE != "remove" and show(a, "admin", "verify", name).code:
            passed("verify fails")
        shutil.rmtree(old)
        show(a, "status", task).code and broken("the task expired too soon")
        if until(lambda: "expired" in a.once("status", task).err, 45, pause=1) and not (new / "skim/1/o").exists():
            failed("nothing warned, the task has expired, and job 1's output is nowhere")
        passed("the output is safe")


case(main)
