# Exit code 86 failed any program's job at once

**Found by** a review, before the release.

**How it showed.** A program that happened to exit with 86 got no further try, and `tess show` called its attempt "input unavailable".

**Cause.** Python's refusals needed no retry, so the leader recast that code, for every task, as the one logged outcome that fails a job at once.

**Fix.** A task says which code is final, with `--final-exit`, and Python's tasks do. The attempt is logged as failed, and the queue ends the job as it does for `--hard-time`. No older log has the field.
A merge does not inherit it, since that runs another program. So a refusal in a map's last merge takes three tries.

**Test.** `TestChains/an_exit_code_is_final_only_if_the_task_says_so`.

**Checked by** a model reviewer who had not written it. Of four faults put into the queue, the new test caught three: no code is final, every code is, and the reason is replaced.
It missed words added to the reason, which the deleted unit test would have caught, and now compares the reason exactly. A pilot of 0.8.0 obeys the option, since the leader decides.
A leader of 0.8.0 is never sent it, so no Python function runs there. That refusal named only other options, and now names both.
