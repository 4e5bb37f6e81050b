"""Runs the manual's examples. Each page gets a practice grid of its own, one shell and one Python session.

A fenced block whose first line is a comment with a file's name is saved as that file. Other `sh` and `python` blocks
run, in order. The lines of a `text exact` block must have been printed by the block before it. A block that is marked
`norun` needs an outside system: its Python is compiled here, and internal/cli checks its commands and its YAML.
"""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
BLOCK = re.compile(r"^```([^\n]*)\n(.*?)^```$", re.DOTALL | re.MULTILINE)
# These start grids of their own, and internal/e2e runs them.
ELSEWHERE = {"physicists/tutorial.md", "operators/install.md"}
PAGES = sorted(
    {
        str(page.relative_to(ROOT / "docs"))
        for pattern in ("physicists/*.md", "sites/*.md", "operators/*.md", "reference/jobs.md")
        for page in (ROOT / "docs").glob(pattern)
        if any(kind in ("sh", "python") for kind, _ in BLOCK.findall(page.read_text()))
    }
    - ELSEWHERE
)

# An interpreter reads the names of files from a socket, and answers each with a line once it has run that file.
INTERPRETERS = {
    "sh": ["bash", "-euo", "pipefail", "-c", 'while read -r block <&"$0"; do . "$block"; echo >&"$0"; done'],
    "python": [
        sys.executable,
        "-uc",
        "import os as _os, sys as _sys\n"
        "for _block in map(str.strip, open(int(_sys.argv[1]))):\n"
        "    exec(compile(open(_block).read(), _block, 'exec'))\n"
        "    _os.write(int(_sys.argv[1]), b'\\n')",
    ],
}


@contextlib.contextmanager
def session(language, log):
    """Yields a function that runs a file in one lasting interpreter, and says whether that went well."""
    ours, theirs = socket.socketpair()
    # What an example leaves running keeps the socket open, so a shell around the interpreter reports its end.
    command = ["bash", "-c", f'"$@" {theirs.fileno()}; echo ended >&{theirs.fileno()}', "-", *INTERPRETERS[language]]
    options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log, "start_new_session": True}
    with ours, theirs, subprocess.Popen(command, pass_fds=[theirs.fileno()], **options) as process:
        ours.settimeout(600)  # only so that a hang is reported

        def run(file):
            ours.sendall(f"{file}\n".encode())
            return ours.recv(1) == b"\n"

        try:
            yield run
        finally:
            os.killpg(process.pid, signal.SIGKILL)


@pytest.fixture(scope="session")
def tutorial(tmp_path_factory):
    folder = shutil.copytree(ROOT / "examples/tutorial", tmp_path_factory.mktemp("guides") / "tutorial")
    subprocess.run([sys.executable, "make_events.py", "archive"], cwd=folder, check=True)
    return folder


@pytest.fixture
def practice(tutorial, tmp_path, monkeypatch):
    work = shutil.copytree(tutorial, tmp_path / "work")
    monkeypatch.chdir(work)
    monkeypatch.setenv("TESS_CONFIG", str(work / "grid/client.yaml"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    try:
        subprocess.run(["./practice.sh"], check=True)
        yield work
    finally:
        subprocess.run(["tess", "down", "--dir", "grid"], check=True)
        shutil.move(work / "grid/logs", tmp_path)
        shutil.rmtree(work, ignore_errors=True)


@pytest.mark.parametrize("page", PAGES)
def test_the_examples_of(page, practice, tmp_path):
    with (
        open(tmp_path / "log", "a") as log,
        open(tmp_path / "log") as news,
        session("sh", log) as sh,
        session("python", log) as python,
    ):
        printed = ""
        for number, (kind, text) in enumerate(BLOCK.findall((ROOT / "docs" / page).read_text())):
            if kind == "python norun":
                compile(text, page, "exec")
            elif named := re.match(r"# (\w+\.\w+)\n", text):
                (practice / named[1]).write_text(text)
            elif kind == "text exact":
                assert set(text.splitlines()) <= {line.rstrip() for line in printed.splitlines()}, printed
            elif kind in INTERPRETERS:
                block = tmp_path / f"block{number}"
                block.write_text(text)
                passed = (sh if kind == "sh" else python)(block)
                printed = news.read()
                block.with_suffix(".out").write_text(printed)
                assert passed, f"{text}\n{printed}"
