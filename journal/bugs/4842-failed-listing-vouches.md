# A listing that failed let a destination move

**Found by** an independent model tester of the fixes to the stores, by reading.

**How it showed.** While a server answered listings with 503, a copy passed without having been counted or compared.

**Cause.** Every error was taken for storage that cannot be listed.

**Fix.** Only a refusal of listings (403, 405 or 501) is, and at the old place a subfolder that its owner has closed. Any other error refuses the move.

**Test.** `TestAListingThatFailsDoesNotVouchForACopy`.

**Cost.** `apply` must be repeated after such a fault.
