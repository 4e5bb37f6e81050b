"""Gives a map its one verdict, which the grid stores with the task and everything that uses the outputs waits for.

The judge is a fork of the session as it was when it sent the function, and it outlives that session. It waits until the
jobs have ended, fetches their records, and holds them against the session: see checking.py. Whatever keeps it from
finishing, no map passes unchecked. It refuses with the cause, or lets the verdict lapse if the cause may pass.
"""

import json
import os
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path
from typing import Any

from tess import checking, forks, loading, results, schemas, skims, spares
from tess.command import Error, Unavailable, run
from tess.task import Task, result_names
from tess.witness import Evidence

_BEAT = 20  # seconds between two signs of life; see queue.JudgeSilence
_LONGEST_PAUSE = 15
# Once the session has gone, it stays for so many seconds for a retry, and for a grid or a task that does not go on.
_FOR_RETRY, _FOR_GRID = 3600, 24 * 3600
_FOR_OTHERS = 2  # seconds between two offers of a pass
_TRIES = 3  # at reading the inputs


def enrol(caller: checking.Caller, task: int) -> None:
    """Keep the judge of another session with the same key from passing a task before this one's has."""
    if (status := Task(task).status())["state"] != "done" or status["failed"]:
        caller.number = 1 + int.from_bytes(os.urandom(7))
        run("judge", "--verdict=pending", f"--judge={caller.number}", str(task))


def attend(caller: checking.Caller, task: int, session: int) -> None:
    """Return once the task has its last verdict, or is unlikely to need another."""
    submitted, active, patience = None, time.monotonic(), _FOR_GRID
    while True:
        try:
            status = json.loads(run("judge", str(task)))
            if (submitted := submitted or status["submitted_ms"]) != status["submitted_ms"]:
                return  # a new grid has given out the number again
            if status.get("verdict", {}).get("state") in ("due", "lapsed"):
                spares.mark(False)
                status = _give(task, status["verdict"]["retries"], status["verdict"]["state"], caller)
            is_judged = status.get("verdict", {}).get("state") in ("passed", "refused", "waived")
            may_be_retried = status["failed"] or status["cancelled"] or status["state"] == "cancelled"
            if (is_judged or status["state"] == "done") and not may_be_retried:
                return
            if status["state"] in ("queued", "running"):
                active = time.monotonic()
            has_ended = status["state"] in ("done", "failed", "cancelled")
            spares.mark(has_ended and (is_judged or not status.get("verdict")))
            patience = _FOR_RETRY if may_be_retried else _FOR_GRID
        except Error as error:
            if not isinstance(error, Unavailable) and "tess login" not in str(error):
                return  # the task or the grid has been removed
        if ((idle := time.monotonic() - active) > patience and not _exists(session)) or spares.must_give_way():
            return
        time.sleep(min(idle / 4, _LONGEST_PAUSE))


def _exists(process: int) -> bool:
    with suppress(OSError):
        os.kill(process, 0)
        return True
    return False


def _give(task: int, retries: int, was: str, caller: checking.Caller) -> Any:
    """Return the task's status afterwards."""

    def tell(verdict: str, reason: str = "") -> str:
        text = reason[:8000].replace("\0", "").encode(errors="replace").decode()
        try:
            said = f"--verdict={verdict}", f"--reason={text}", f"--retries={retries}", f"--judge={caller.number}"
            return run("judge", *said, str(task))
        except Error:  # it may have been retried meanwhile
            return run("status", "--json", str(task))

    if caller.has_consented(retries):  # so the grid waits for the judge of another session with the same key
        time.sleep(_FOR_OTHERS)
        return json.loads(tell("passed", caller.doubt))
    if was == "lapsed":
        tell("due")
    with forks.every(_BEAT, lambda: tell("due")):
        found = _finding(task, caller, _TRIES)
    if found.is_unread:  # which says nothing of the outputs, so it is tried again
        return json.loads(tell("lapsed", found.unmade))
    if refusal := _refusal(found):
        return json.loads(tell("refused", refusal))
    caller.consent(retries)
    caller.doubt = found.doubt
    return json.loads(tell("passed", found.doubt))


def _finding(task: int, caller: checking.Caller, tries: int) -> checking.Verdict:
    try:
        return _find(task, caller, tries)
    except Unavailable:
        raise
    except Exception as error:  # from any class that the records have
        may_pass = isinstance(error, Error | OSError) and not isinstance(error, loading.NoData)
        return checking.Verdict(unmade=f"its records could not be read: {error}", is_unread=may_pass)


def _refusal(found: checking.Verdict) -> str:
    unmade = found.unmade and f"it could not be checked: {found.unmade}. If that cannot be helped, use check=False"
    return found.wrong or found.kept or unmade


def objection(caller: checking.Caller, task: int, retries: int) -> tuple[str, str]:
    """Say why this session would have refused a task that the judge of another, with the same key, may have passed.

    The second text says instead why it cannot tell for now. It tries once, since the session waits for the answer.
    """
    if caller.has_consented(retries):
        return "", ""
    if (found := _finding(task, caller, 1)).is_unread:
        return "", found.unmade
    if not (refusal := _refusal(found)):
        caller.consent(retries)
    return refusal, ""


def has_no_record(error: Error) -> bool:
    """Tell what `tess get` says of a map whose sample has left no job any entries."""
    return str(error).startswith("no output of task ")


def _files_of(task: int) -> object:
    """Return what stands for the content of the files of a task or a retry itself, whatever became of its jobs."""
    manifest = json.loads(run("show", "--json", "--limit=1", str(task)))["spec"]["bundle"]["manifest"]
    return manifest.get("note") or manifest["members"][0]["hash"]


def has_new_files(status: dict[str, Any]) -> bool:
    """Tell a task of which a retry has sent other files."""
    return any(_files_of(retry) != _files_of(status["task"]) for retry in status.get("retries") or ())


def _find(task: int, caller: checking.Caller, tries: int) -> checking.Verdict:
    evidence, by_files = Evidence(), defaultdict[str, Evidence](Evidence)
    shapes = dict[str, dict[frozenset[skims.Shape], str]]()
    with tempfile.TemporaryDirectory() as folder:
        try:
            run("get", "--partial", "--allow-equal-inputs", f"--glob={skims.RECORD}", "--", str(task), folder)
        except Error as error:
            if has_no_record(error):
                return checking.Verdict()
            raise
        manifest = json.loads(Path(folder, "manifest.json").read_bytes())
        if lost := [job for job in manifest["missing"] if job["state"] == "committed"]:
            return checking.Verdict(unmade=f"job {task}.{lost[0]['job']} has no record, since {lost[0]['reason']}")
        for job, sample in zip(manifest["jobs"], result_names(manifest["jobs"]), strict=True):
            if (path := Path(folder, str(job["job"]), skims.RECORD)).exists():
                results.parts(path, caller.classes, own := Evidence())
                own.witnesses = [one._replace(job=job["job"]) for one in own.witnesses]
                evidence.add(own)
                by_files[job["sent"]].add(own)
                shapes.setdefault(sample, {}).setdefault(frozenset(own.shapes), f"{task}.{job['job']}")
    makers = {job["sent"]: job["made_by"] for job in manifest["jobs"]}
    resent = {sent for sent, maker in makers.items() if maker != task and _files_of(maker) != _files_of(task)}
    lacked = [path for sent, some in by_files.items() for path in caller.unseen(some.lacks, sent in resent)]
    if wrong := checking.lacking(evidence, lacked, caller.variables):
        return checking.Verdict(wrong)
    for wrong in filter(None, (schemas.difference(caller.writes, some) for some in shapes.values())):
        return checking.Verdict(wrong)
    jobs, doubts = {job["job"]: job for job in manifest["jobs"]}, set(evidence.gaps)
    for sent, some in by_files.items():
        for turn in range(tries):
            time.sleep(turn * _LONGEST_PAUSE)
            if not (found := caller.compare(task, jobs, some, sent in resent)).is_unread:
                break
        if _refusal(found):
            return found
        doubts.add(found.doubt)
    return checking.Verdict(doubt="; ".join(sorted(doubts - {""})))
