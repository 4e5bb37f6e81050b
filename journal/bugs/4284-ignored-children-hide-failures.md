# 4284: with `SIGCHLD` ignored, Python took every exit of `tess` for success

**Found by** an independent model tester of the clients, by reading.

**How it showed.** A refused request returned an empty text, and `wait()` would return for a failed task.

**Cause.** The kernel keeps no status for such a process's children, and `subprocess` then reports 0.

**Fix.** In such a session a shell runs the command, and prints its status.

**Test.** `test_a_command_fails_even_in_a_session_that_ignores_its_children`.

**Cost.** One more process for each command there.
