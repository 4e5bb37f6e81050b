# An admin was not told that the stores lacked a change

**Found by** an independent model tester of backups and restores.

**How it showed.** With the stores down, `apply` and `key rotate` exited 0 without a word. A restore forgot both, and said that nothing was lost.

**Cause.** An admin's calls must work without stores, and the failure to reach those was dropped.

**Fix.** The answer has a header, the command says that a restore would forget the change, and the Go client has `Unkept`. Refusing was rejected: a new store needs a token and perhaps a region, and a ban or a new key must not wait for the stores. The change is still lost if the matchmakers' disks go before the stores return.

**Test.** `TestAnAdminIsToldOfAChangeThatTheStoresLack`.

**Cost.** One header, `Tess-Unkept`.
