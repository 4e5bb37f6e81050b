# 8392: a closed folder at one origin blocked the drain of any other

**Found by** an independent model tester, in a check of the fix of [8002](8002-brief-refusal-fails-jobs.md).

**How it showed.** A folder was closed to one origin, and a second had all its files. A third could not be retired, and `tess admin forget` of the folder exited 75.

**Cause.** The leader asks about many paths at once, and a path that cannot be served is to fail no other. Since that fix, a closed one failed the whole request.

**Fix.** A path that is itself closed is refused alone, which counts neither as a copy nor as proof that there is none. A closed folder below the path still fails the request, since the listing would be short.

**Test.** `origin.TestAClosedPathFailsNoOtherOfALenientListing`.

**Cost.** None.
