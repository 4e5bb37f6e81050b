# A store that restarted while 90% full deleted its saves

**Found by** an independent model tester of the fixes.
**How it showed.** After clean restarts of two full stores, a held job resumed from nothing.
**Cause.** A start asked for room for each file that it found, and removed those that were refused. A lower `--size` did the same, on caches too, and to parts and spare copies.
**Fix.** A start takes up all that it finds. The limit and the room only keep new saves out.
**Test.** `TestAStartDropsNoSaveForWantOfRoom`.
**Cost.** A cache that restarts with a lower `--size` holds the saves past its new limit beside that size, until they end or give way. Not measured.
