# Names that are not UTF-8 vanish from rebuilt folders

**Found by** an independent model tester of pilots.

**How it showed.** A job that added up `DATA/*/n` missed a folder with a Latin-1 name, and committed. A `--hide` folder below such a name was not covered.

**Cause.** The plan went to the supervisor as JSON, which changes such bytes, and a missing entry passed for one that had gone.

**Fix.** All messages between the two are in gob, which keeps strings as they are.

**Test.** `TestNamesNeedNotBeUTF8`.

**Cost.** None.
