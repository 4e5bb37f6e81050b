# A chain showed an earlier task's command to strangers

**Found by** an independent model tester of the guards.

**How it showed.** Carol read the command of Alice's task in the lineage of Bob's, which ran after it. The names of its left-out inputs, and why they failed, showed too.

**Cause.** A lineage hid only a private task's command.

**Fix.** Lineages and the warnings made from them are filtered for the caller. Each entry records its task's readers, so that this holds after the task is removed. Strangers still learn that a result is incomplete.

**Test.** `TestWhatComesFromATaskIsShownOnlyToItsReaders`.

**Cost.** Two fields in each entry, which 0.5.0 stores and ignores. A removed task that 0.5.0 recorded is described only to the later task's owner and to admins.
