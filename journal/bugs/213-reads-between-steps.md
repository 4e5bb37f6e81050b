# A program that stays up held its slot with an open read, and got 404 between steps

**Found by** an independent model tester of the Python package and its examples.

**How it showed.** A job ran on past `--time` and `cancel`. ROOT's read-ahead aborted sound jobs.

**Cause.** Reads were answered only during a step, whose end waited for a write that nobody read.

**Fix.** They are answered until the end of the next attempt that the program serves, and then their connections are closed.

**Test.** `TestAProgramThatStaysUpMayReadAtAnyTime`.

**Cost.** A step's end waits for a read-ahead that has been held up.
