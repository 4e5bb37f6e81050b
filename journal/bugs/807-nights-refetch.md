# Some nights with small caches refetch too much

**Found by** an independent model tester, reading the journal.

**How it shows.** Of 190 simulated nights that a plain scheduler runs within 1.3 times their distinct bytes, 4 fetch more, the worst 1.38 times.

**Cause.** Not traced.

**Attempts.** None yet.

**Test.** Its script in `known-issues/`.
