# A restore overlooked damage among a store's log entries

**Found by** an independent model tester of the stores' fixes.

**How it showed.** One store was lost, and another had a bit flipped among its entries. `restore --without` said that nothing was lost, forgot a committed task, and used its number again.

**Cause.** A store took any bad record for the end of a write that a crash had cut off.

**Fix.** After each sync a store notes its last entry in a small file, and it counts as damaged while it has less. That also finds a damaged length, a truncated segment and a missing one, which the records alone cannot tell from a crash. The note is not synced, so after a power cut it may say too little. A whole record with a wrong checksum therefore counts as damage too. A store that is damaged counts as lost in a restore, which then skips numbers and says so.

**Test.** `TestLostEntriesCountAsDamageUntilALeaderHasSentThemAgain`, and `TestWhatWasNeverAcknowledgedOrIsTakenBackIsNoDamage` for the sound neighbours.

**Cost.** One unsynced write with each sync of the log, not measured. A new file, `tail/bookmark`.
