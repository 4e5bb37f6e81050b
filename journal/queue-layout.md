# The queue's layout: a byte for each job, and readers that never touch memory

## The problem

10M queued jobs at under 300 B each, 100,000 submitted in 0.5 s, 10,000 starts and commits a second through one apply
goroutine, and status reads that never slow that goroutine.

## Options

| Option | Why or why not |
|---|---|
| A key for each job, written at submission | Not built. A memtable insert later measured about 2 µs, so 100,000 jobs would stop the log for 0.2 s, and a cancel of 10M for 20 s. |
| A task that only points at its dataset and split rule | Not built. Submission is constant time, but listed jobs, sweeps, retries and merges would each need a form of their own. |
| **Plans packed in 4 KB pages, a state byte for each job, and a record only once something happens** | One form for all five. 100,000 four-file jobs are about 4 MB. |

Memory belongs to the apply path. Status, listings and the scheduler's windows read Pebble snapshots, and the scheduler hears of
changes only after their batch is in the database. The price is that counts and state pages are written with each command.
Holding or cancelling a task is a loop over its bytes: for 9.99M jobs `tess hold` took 0.15 s and `tess cancel` 0.18 s, on a busy machine.

## The apply path

The first version (e33ba2b) wrote about ten keys for each job. I expected protobuf and Pebble reads to be the cost. The profile said
otherwise: finding each key's place in the memtable's skip list was 7.8 s of the 17 s spent applying and committing, and encoding 1.5 s.
So f0fbec3 gives a task's records, state pages and counts one prefix, where consecutive inserts follow the same path, and keeps each
account's current day in memory, which saves a read and a key.

| `BenchmarkJobs`, three runs each, alternating on a quiet 32-core EPYC | Jobs a second |
|---|---|
| A prefix for each kind of record | 18,564; 20,693; 21,438 |
| A prefix for each task | 22,197; 26,154; 30,088 |

That is 1.26 times at the median, with much spread; the second row's runs each came just after other benchmarks on the same disk. I had
guessed 1.6. The two changes were not measured apart. The memtable is still the largest part. The next step would be one appended record
for each command, with the rest written lazily, but then snapshots would no longer be enough for readers. It was not built.

## What was wrong at first

Listing a task's failed jobs looked at every state, one page read at a time: 0.5 to 1 s for 9.7M jobs with none failed, and the web
page polls that. Since 0c0945c the counts rule a state out, and one iterator skips the pages. The command now takes 0.02 s.
