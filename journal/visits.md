# Who ran where, and usage, outside the log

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

**Over a month of nights** (`c3c0dbd`; [figures](figures-0.7.md#a-month-of-nights)) the leader's memory and disk were level after the first week. The time to replace a member looked as if it grew, 23 s after night 8
and 40 s after night 15, but the machine's load had grown to over 500 meanwhile. On a quiet machine after night 22 it was 18 s. What was left to grow in the log's state was a row of usage for each user and day.

## Usage

The manual promises usage by day, for good. With 4,000 users active daily that was 63 MB of rows a year, in every snapshot and backup, and a question about all time read them all: 1.9 s after three years.

| Option | Why not, or why |
|---|---|
| Drop rows after a year, or add old days up into months | Breaks the promise, and months still grow. |
| One record for each day, with all users in it | Saves only the keys. |
| **Archives in the stores, as for visits** (kept) | 18 MB at most. Each archive also holds its sums by name, so all three years take 0.22 s. |

Sites, users and groups are archived apart, and by count, so the usual question, by site, needs no store for 17 years at 40 sites. The last 35 days always stay, for a new leader's fair share.

The trap is that a day's row is filed only when its account is next used. A user who returns after months adds a row inside the range that the leader has just copied, and a range deletion would lose it.
Listing the keys would make a command of 4 MB. Instead the command carries the number of rows, and members count them before they delete: a scan of 250,000 keys in the apply loop, every two months at that size.

**The search for other members** read each table of the queue, catalogue and registry, and the maps and growing slices of the servers, for where entries leave. In memory, what never leaves is keyed by a server's name
or address, a site, a user or a group. In the log's state these stay for good, each small and made by one request of a person's: a removed task's key and tombstones, a removed dataset's or software's header, a token that an admin
issued or revoked, and the pages of a `dataset add` that was never finished. One row stays for each archive of usage, six a year at that size. None of those was changed.

Since release 0.9 usage also goes [by the hour, and by several dimensions](hours.md#usage-by-the-hour).

## The exact rules in release 0.7

`tess usage --by site|user|group [--from T] [--to T]` gives core-hours by UTC day. It is kept for good, and every user may see it.
There is a row for each day of each site, user and group. When 250,000 of one kind are over 35 days old, the leader moves them to one object in the stores,
and a question about those days then needs a store.

```sh
tess usage --from 2027-01-01 --to 2027-01-31 --json | jq -r '[.name, .cpu_s / 3600] | @csv'    # a month's CPU hours by site
```

| Column | Is |
|---|---|
| Useful | The time of attempts that committed, and the saved part of the others |
| Lost | The rest of their time |
| Idle | What a site's pilots offered, less those two. An attempt counts on the day it ends, so one that still runs looks idle. |
| CPU | The processor time that programs used, in useful and lost time alike, as pilots last reported it. It is not weighted by speed, and counts from when all matchmakers were of release 0.7. |

A job counts for its user's first group. `tess usage --host H --at T` says whose jobs ran on a host, to an admin or, with
`--join @TOKEN`, to the site. That is kept for 54 weeks. The matchmakers hold only the latest: once a week, or when 250,000 attempts have
ended, the leader moves them to one object in the stores. A question about an earlier time therefore needs a store.
