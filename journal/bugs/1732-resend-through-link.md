# 1732: a file that was sent again through a link emptied that folder

**Found by** an independent model tester of the clients.

**How it showed.** `retry --send ana/current/a.txt`, with `current -> v2`, committed a result without `b.txt` and `c.txt`.

**Cause.** The folders that a new file implies replaced whatever the task had under their names.

**Fix.** A retry or merge is refused if a new file lies below one of the task's links or files. The refusal gives the name behind the link.

**Test.** `client.TestAResentFileTurnsNoLinkIntoAFolder`.

**Cost.** None. Small bundles were refused already.
