# After a save, sent files in the checkpoint's folder became outputs

**Found by** an independent model tester of the clients.

**How it showed.** A sent trial result was committed by each job that had saved, and a later sum was 2002 for 2.

**Cause.** They came back with the state as new files.

**Fix.** The save notes which were untouched, and those count as sent again once restored.

**Test.** `TestASentFileIsNoOutputAfterASaveEither`.

**Cost.** One more field in a save's note, which 0.5.0 ignores.
