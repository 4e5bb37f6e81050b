# 1966: one bad path made a sound origin look silent

**Found by** an independent model tester of the fixes.

**How it showed.** A list with sizes named a link that left the archive. The add was refused for ever, and blamed two sound files and an origin that was up.

**Cause.** An origin ended its answer at the first path that it refused, and the leader took the short answer for silence.

**Fix.** In a look-up, the origin names each path that it refuses and goes on. Such a path stops an add only if it may be a link to another of the list, and the message then gives its cause.

**Test.** `datasets.TestAPathThatIsRefusedHidesNoOtherOfAList`.

**Cost.** None.
