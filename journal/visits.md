# Who ran where, for 54 weeks

**Problem.** Raft's state kept a row for each attempt for 54 weeks: some 750M rows at 2M jobs a night, and several times that with pieces.
Every snapshot, backup and replaced member carried them. This was found by reading the code.

| Option | Why not, or why |
|---|---|
| A database on each matchmaker, outside snapshots | Replacing the members one by one, as the guide says, loses it all. |
| One row for each host, user and hour | Loses which job it was, and a pilot that runs many users' jobs still makes about a row for each. |
| **Objects in the stores** (kept) | Two copies, repair, scrubbing and the check already exist. A question about the past needs a store. |

The commands that file a visit are unchanged, since old members apply them too. They already filed visits under the newest of a list of week
numbers, so the leader closes a batch by logging a higher number, copies the closed one out, and logs one range deletion. Deleting by time
instead would have made every member scan each batch inside the log's apply loop.

An archive has 64 members by a hash of the host, so a question reads a sixty-fourth of each archive that overlaps its period. In the control plane's
benchmark the first archive, of 250,000 to 330,000 visits, took 7.5 MB on a store. A year at 10M attempts a night leaves about 15,000 rows of 100 bytes in the log's state.

One mistake was caught in review: the deletion first ended at "all keys that start with the last one copied", and a piece's key starts with that of
its job's first piece.

**Over a month of nights** (`c3c0dbd`; [figures](../docs/performance.md#a-month-of-nights)) the leader's memory and disk were level after the first week. The time to replace a member looked as if it grew, 23 s after night 8
and 40 s after night 15, but the machine's load had grown to over 500 meanwhile. On a quiet machine after night 22 it was 18 s. What is left to grow in the log's state is a row of usage for each user and day.
