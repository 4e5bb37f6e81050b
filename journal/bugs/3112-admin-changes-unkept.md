# An admin was not told that the stores lacked a change

**Found by** an independent model tester of backups and restores.

**How it showed.** With the stores down, `apply` and `key rotate` exited 0 without a word. A restore forgot both, and said that nothing was lost.

**Cause.** An admin's calls must work without stores, and the failure to reach those was dropped.

**Fix.** The answer has a header, the command says that a restore would forget the change, and the Go client has `Unkept`. Refusing was rejected: a new store needs a token and perhaps a region, and a ban or a new key must not wait for the stores. The change is still lost if the matchmakers' disks go before the stores return.

The exit code stays 0. The change is in force, and on a majority of the matchmakers' disks. A script that took 75 for "try again" would rotate a key twice, and one that adds stores would stop. So a script learns only from stderr that a restore would forget the change, and the restore itself must not then vouch for it. It now compares the restored directory with those of the running servers, and tells the admin to repeat such commands.

**Test.** `TestAnAdminIsToldOfAChangeThatTheStoresLack` and `TestARestoreSaysThatTheStoresLackAnAdminsChange`.

**Cost.** One header, `Tess-Unkept`.
