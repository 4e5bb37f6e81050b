# Catching up with a large state

## The problem

An independent model tester stopped a store for 35 s, with a state of 300 MB, a link of 10 MB/s and a log that grew by up to 5 MB/s. The store was then sent 1,844 MB and never caught up.
The leader kept 64 to 128 MiB of log, and more only for Raft's members. When the state had arrived, the entries after it were gone. Any break also began the transfer again, and members had a fixed bound of 1 GiB.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Where the entries wait | On the store, beside the incoming state; on the leader | On the leader. The store would need a second chain with no base, and members would need something else. |
| How much to keep | A fixed size; all; 1 GiB plus the state's size | The last. A link that is faster than the log grows carries the state before the log has grown by as much. Beyond that a new state is cheaper. |
| When to let go | When the call breaks; after five minutes without progress | The latter, or a moment's break would lose an hour's transfer. A store that is only restarted then needs no state at all. |
| How to resume | Acknowledged chunks; export the same snapshot again and skip | The latter. Export is deterministic, and skipping costs only local reads. It is done before the call opens, which would take it for silence. |
| What the receiver keeps | A file; a staging that stays open | A store keeps the file, so it resumes after a restart. A member writes tables as the bytes come, and a file would double its need of room, so it resumes only within one run. |

## Results

| Run | Result |
|---|---|
| The tester's script, unchanged | The store needs no state, since its log was kept. With another store stopped afterwards, a submission takes 0.1 s, against 25 s. |
| The same, with the store's copy deleted, and the store killed again during the transfer | The transfer resumes at byte 182,714,368. After 52 s and 417 MB the check passes. |
| A member, over a link that breaks every MiB of a state of 4 MB | It joins. Before, each try began at the first byte. |
| Without the hold on the log | `TestTheEntriesAfterAStateAreKeptWhileItIsSent` fails. |

The first run showed another fault: the check passed as soon as the store had acknowledged anything, with hundreds of megabytes still to come. It now fails until the store has all that was committed when it returned.

## Cost and limits

A leader keeps the log of the last five minutes after a store stops, within the bound above, and one snapshot of its database for each transfer. A new leader begins a transfer again, since its state is another.
A restore's download from a store has no deadline, but begins again if it breaks. Nothing here was run with a state of gigabytes.
