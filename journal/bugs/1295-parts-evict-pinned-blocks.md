# Finished pieces could push out a bound job's blocks

**Found by** a model that read the documents against the code.
**How it showed.** Only by reading and in the test: jobs could pin three quarters of a cache, while saves and parts could take three eighths, and take pinned blocks if need be.
**Cause.** Parts got their own eighth, and the room for pins still allowed only for saves.
**Fix.** What may be pinned, and what is kept free, allow for both.
**Test.** `TestWhatJobsMayPinFitsBesideAllSavesAndParts`.
**Cost.** Running jobs' inputs may take five eighths of a cache, down from three quarters. The recorded nights' finishes move by between -6% and +4%. In `small-caches`, medium tasks end later: from 1.55 to 2.23 times their bound.
