# A program that flushed just after its rename lost lines at each resume

**Found by** an independent model tester of the fixes.

**How it showed.** With `--save-signal`, `os.rename(...)` and then `print("saved", flush=True)`, two kills left 288 of 6,000 lines out of the committed stdout. 0.5.0 lost none.

**Cause.** An attempt to fix 211 halted the program within its rename and saved the logs as they were then, without what it flushed next.

**Fix.** The halt is taken out. The logs are saved when the pilot takes the state, after it has emptied the program's pipes.

**Test.** `TestAProgramIsNotStoppedWhileItWritesALiveSave`.

**Cost.** A resumed log may repeat lines again, as in 0.5.0: 211 is open, and 1481 is a case of it. Lines that the program has not flushed by the pilot's look are still missing, as in 0.5.0.
