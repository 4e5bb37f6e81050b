# Braces in a pattern killed or wedged each leader in turn

**Found by** an independent model tester of the guards between users.

**How it showed.** A 128 kB `--glob` took every new leader past 1.5 GB. Eight of 129 bytes stopped all chains.

**Cause.** A match tries every pattern that the braces stand for, and copies the text at each pair. Nothing bounded either.

**Fix.** `glob.Check` counts both without expanding. A task that is already logged is checked again when it starts, and its outputs on the pilot.

**Test.** `TestPatternsThatWouldTakeLongAreRefused`.

**Cost.** A pattern that stands for over 1,024 others is refused.
