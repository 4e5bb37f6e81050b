# A connection of unknown owner was served a job's inputs

**Found by** a reviewing model, by reading.

**How it showed.** It was not run. On a kernel without `sock_diag`, any local user who had read a job's URL in the process list would be served.

**Cause.** An owner that the kernel did not name counted as the job's.

**Fix.** The pilot then reads the owner from `/proc/net/tcp`, which it already used for unread bytes. If neither way tells, it closes the connection.

**Test.** `TestAConnectionIsServedOnlyIfSomeWayTellsItsOwner`. No such kernel was tried.

**Cost.** On such a kernel each connection costs a read of that table. With neither way, only `--stream=file` works.
