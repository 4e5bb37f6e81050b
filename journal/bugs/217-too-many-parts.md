# A merge of too many parts failed after all the work was done

**Found by** an independent model tester of steps and saves.

**How it showed.** 4,000 parts with a name of 540 characters gave "argument list too long".

**Cause.** Each part's whole name was on the command line, of which Linux allows about 2 MiB.

**Fix.** Parts that would not fit are named `mN/STEP.EXT`. A job of over 50,000 steps that merges an output with a fixed name is refused when it is planned.

**Test.** `TestAMergeGetsShortNamesIfItsPartsAreTooMany`, `TestAMergeOfTooManyPartsIsRefusedBeforeTheWork`.

**Cost.** Only merges that could not start, or nearly so, see other names. Jobs of 50,000 to about 65,000 such steps, which could commit, must be split.

**Still open.** Over about 65,000 parts of one name still do not fit. A merge in rounds is ruled out, since nothing says that a user's merge can be applied twice. With `--entries`, or with only patterns as outputs, there is no refusal: how many steps write one name is known only once they have run.

`job.TestAMergeWhoseShortNamesDoNotFit` shows what is still open.
