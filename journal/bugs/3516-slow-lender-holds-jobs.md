# Jobs waited for a slow lending region beside an idle origin

**Found by** an independent model tester of the caches.

**How it showed.** The way between two regions fell to 60 kB/s. Jobs still waited for 48 MB after 90 s. With that way cut they took 3 s.

**Cause.** A cache never passed a lender by for being slow, and any progress satisfied the planner.

**Fix.** A cache whose copies from a lender are slow takes a sample from it and from an origin at the same time. If the lender's is four times slower, it fetches from the origins until the lender has rested. The same jobs now take 6 s.
Lenders are not compared with each other, since their links may rightly differ. If the origins fail or lack the file, the slow lender is still used.

**Test.** `TestASlowLenderIsPassedByUnlessOnlyItHasTheFile`.

**Cost.** The samples come out of the allowance that caches have for them already. The origin sends what the lender would have.
