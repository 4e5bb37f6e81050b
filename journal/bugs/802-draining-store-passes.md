# A draining store passed the check with saves still to hand over

**Found by** the fixer of 804, by reading.
**How it showed.** Only in the test. Removing such a store would have lost the saves that only it held.
**Cause.** The check asks stores afresh, and their answer left out what their regular report says of saves.
**Fix.** The answer has it too.
**Test.** `TestAStoreTellsACheckOfTheSavesThatItHolds`.
**Cost.** None.
