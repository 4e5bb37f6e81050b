# Moving a destination lost the jobs delivered since it was copied

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** A destination was copied while a `--drop-copies` task ran, and then given its new `url`. `wait` exited 0, and the manifest listed a job that was only at the old place.

**Cause.** The fix of 3114 looked only for each folder's mark.

**Fix.** An open delivery whose folder is at both urls forbids the change, unless a file written through one is seen through the other. Refusing for every open delivery was rejected, since a storage's door may have to change while tasks run. A closed folder of sole copies is compared with the old one, by its manifest's size and by names, for about a second.

**Test.** `TestAnOpenDeliveryMovesOnlyToAnotherDoorOfItsStorage`, `TestOnlyCopiesAreNotLeftBehindByANewURL`.

**Cost.** Such a change takes longer. Nothing can be compared once the old url is out of reach, nor are files' contents, or all of a large folder. The manual says to verify the copy.
