# Exit code 86 failed any program's job at once

**Found by** a review, before the release.

**How it showed.** A program that happened to exit with 86 got no further try, and `tess show` called its attempt "input unavailable".

**Cause.** Python's refusals needed no retry, so the leader recast that code, for every task, as the one logged outcome that fails a job at once.

**Fix.** A task says which code is final, with `--final-exit`, and Python's tasks do. The attempt is logged as failed, and the queue ends the job as it does for `--hard-time`. No older log has the field.
A merge does not inherit it, since that runs another program. So a refusal in a map's last merge takes three tries.

**Test.** `TestChains/an_exit_code_is_final_only_if_the_task_says_so`.
