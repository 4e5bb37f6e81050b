# References were passed on as text, or read otherwise than HTCondor does

- **Found by:** an independent model tester of HTCondor submit files.
- **How it showed:** `$INT(last)` with brackets in `last` reached the program as text. `$Fnx` kept a closing quote.
- **Cause:** Values were pasted into the text and matched again by a pattern that took no brackets.
- **Fix:** References are parsed, and values expanded by recursion. Those that HTCondor leaves as text or cuts short are refused by line.
- **Test:** `TestJobsAreHTCondors`, `TestALongListIsNotTakenForALoop`
- **Cost:** `$(a:-5)` and `$Fn($(f))`, which 0.5.0 took, are refused.
