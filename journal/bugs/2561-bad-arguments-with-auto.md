# Bad arguments were found only when a pilot started

**Found by** an independent model tester of the factories.

**How it showed.** With `program: auto`, the factory accepted `pilot.args: [--bogus]`, and every pilot failed after its wait in the queue.

**Cause.** The fetched program may be of another release, so the arguments were not checked.

**Fix.** The factory checks them as its own pilot would. A later release's new argument therefore needs the factory's upgrade first, and the refusal says so.

**Test.** `TestBadArgumentsAreRefusedWithProgramAuto`.

**Cost.** None.
