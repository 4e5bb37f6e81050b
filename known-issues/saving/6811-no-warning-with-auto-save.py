#!/usr/bin/env python3
"""Right: a user is told at submission if work will go an hour unsaved. --auto-save never saves a job with a GPU or with TESS_TRACE=0.

So such a task of ten hours gets a warning, and no promise of a save every 30 minutes. With CONTROL=1 it lacks --auto-save.
"""

from saving_lib import *


def body():
    with Grid() as g:
        silent = []
        for options in (["--gpus", "1"], ["--env", "TESS_TRACE=0"]):
            r = g.tess("submit", *([] if CONTROL else ["--auto-save"]), "--estimate", "10h", *options, "--", "true")
            if r.returncode == 0 and not any(word in r.stderr for word in ("save", "reclaim")):
                silent.append(options)
        failed(f"ten hours that can never be saved were accepted with no word: {silent}") if silent else passed(
            "each was warned of or refused"
        )


case(body)
