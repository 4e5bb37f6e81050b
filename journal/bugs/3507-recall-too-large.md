# A recall that was refused for its size was never made smaller

**Found by** an independent model tester of outside services' specifications.

**How it showed.** A mock with dCache's default limit of 500 files refused the same request for 800 each minute, and no job ran.

**Cause.** A request held up to 1,000 files. A refused one ended them all together, so they were gathered together again.

**Fix.** A request holds at most 500. One that fails, to recall or to locate, is halved, which also isolates a single path that the server will not take. It stops after two minutes with no success, or three single files refused in a row. The tape API's problem is reported beside that of the reads.

**Test.** `TestARefusedRequestIsMadeSmaller`, on a mock. No real dCache was run.

**Cost.** An API that refuses everything gets about a dozen requests a batch instead of one.
