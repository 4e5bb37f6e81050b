# After `--backup-only`, a server that was behind lifted a ban

**Found by** a model's reading of the code for [112](112-restore-undoes-bans.md).

**How it showed.** In a unit test. The restore took a ban from the stores' log. A server that had missed the ban then joined, and its older list took the place of the newer one until another server joined.

**Cause.** The restore did not note which directory its bans were from.

**Fix.** It notes that directory's epoch, and only a later one replaces them.

**Test.** `TestAServerThatIsBehindLiftsNoBanThatTheStoresLogShowed`.

**Cost.** One field in the registry's state.
