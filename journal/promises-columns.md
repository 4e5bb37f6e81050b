# An independent check of columns, streams and caches

Staging by column, two new ways of streaming, 16 KiB blocks, many disks, flash, site caches and copies by day had been tested only by their authors.
An independent model tester listed what the documents promise of them, and checked that on grids of real processes.

## Method

Each committed output was compared with what the same program prints on the archive's own file. **Every reader exits 0 whatever happens**, so only tess can keep a short result out.
There were 22: uproot, RDataFrame and `TTree::Draw` with named, learnt and wrongly named columns; vector reads, `xrdcp`, curl and `cat` with timeouts of 3 or 4 s; and C programs that read, map,
send or scatter over threads, some under a timer. Files were TTrees and an RNTuple of about 10 MB with 30 to 32 columns, and random bytes from 1 byte to 64 MiB.
Fetches were counted by 16 KiB block in the origins' logs. The lease was 3 s.

| Run | What happens |
|---|---|
| Faults | For 100 s, three faults at a time: caches, origins, pilots, a site cache and the leader are killed or paused; caches and origins are wiped or damaged; single disks are damaged, emptied, frozen or shut down under their cache. One of the two regions has caches that are too small. |
| Stall | The cache is paused for 5 s just as every reader starts. |
| Quiet | Only faults that excuse no fetch, then disks are swapped, added and lost. |
| Upgrade | A real 0.6 grid is warmed, runs beside a new cache and origin, is stopped with tasks queued, and comes back with no origin. |

## The promises

| Promise | Found |
|---|---|
| P3: every byte is the origin's, by each way | Held. |
| A run that leaves a held-up read is not kept | **Broken** for paths; mended. |
| Columns are a hint, and never change a result | **Broken** without `--stream`; mended. |
| What 0.6 stored opens whole | The queue did. **The cache did not**; mended. |
| Any node comes back with a damaged or empty disk | **Broken** once; mended. |
| P1, P2: each job commits once, and these faults fail no attempt as the program's fault | Held. |
| P4: a block is fetched once, whatever happens to the leader, pilots, flash or a site cache, and with both releases side by side | Held exactly. Under faults it held to two more fetches for each cache or origin struck meanwhile, which is a loose test. |
| Only the columns move, named or learnt | 2 of about 30 columns moved 9% of the files. |
| Disks may be renamed or added, and only a lost one's files are fetched again | Held. |
| What is held needs no origin; `dataset warm` brings a dataset; each disk is within its size at the end | Held. |

After the mends, all four runs passed on two new seeds: 2,429 jobs, and 118 faults in the runs of faults. A reader that was made to end early was noticed.

Not checked: that bound jobs' blocks are not evicted, cut links, that copies by day give way to jobs, streams with `--checkpoint` or `--stay-up`, and real caches of 0.4 or 0.5.

## An interrupted read was cleared by any later one

A held-up read of a path got `EINTR` at a signal, and counted as taken once its offset was asked for again. `timeout 2 cat f | md5sum; cat f | md5sum` committed the sum of nothing, since the second `cat` cleared the first.
Worse, a C loop of unchecked `fread`s under an `SA_RESTART` timer, which has no timeout and is always right on a local disk, used one stale record and lost the last: its next call asks for the same offset.

Demanding the same thread and open file would mend only the first. Delivering the bytes would mend only the second, since a handler may then unwind the reader. So such a read now always spoils the run.
Programs with a timer pay by running again: four of them on cold files of 80 MiB behind 100 Mb/s all committed rightly, with two further attempts among them. One whose caches never give it 4 MiB/s can now fail, with the cause.
The test that a timer spoils nothing was replaced by its opposite.

The run of faults had found nothing here in 904 readings. Reading the rule and then aiming one stall at it did.

## A hint changed a result

Bare `--columns` gave the paths of `--stream=file`. During a stall `cat f | timeout 2 cat | md5sum` commits the sum of nothing there, since the first `cat` takes its bytes when they come.

| Option | |
|---|---|
| Refuse it, or give whole copies | Right, and the hint is then useless by itself. |
| Spoil a run that closes a held-up file before its end | Readers open a ROOT file just for its header, so most cold jobs would run twice. Not built. |
| **Spoil any such run that is held up, and give later attempts copies** | Chosen. The copies make sure that the job ends. With the right columns, eight cold jobs of uproot and RDataFrame behind 100 Mb/s took one attempt each and moved 9%. A reclaim now costs whole files. |

With an explicit `--stream=file` or `--stream=root` that pipeline still commits a short result, as the [known issues](../docs/known-issues.md) say.

## The upgrade threw most of a warm cache away

A segment's name has its first block, and that was now counted in 16 KiB. So each segment of 0.6 but a file's first was taken for a stray and removed: 97% of a file of 2 GB. The migration's test had one segment.
Names count in 64 KiB again.

## A disk emptied under its cache stopped the next start

The cache wrote a segment while the folder was being removed. With the marks gone that counted as a stranger's file, and the whole cache refused to start. A segment's random name now counts as a mark.

## Tests that others had converted

| Tests | As strict as before? |
|---|---|
| The replay's tally of P4, by 16 KiB | Yes, and finer. Allowances and excuses are unchanged. |
| Damage, broken transfers, a dying owner, loans, restores, the window, random work and power cuts | Yes. They keep their sizes in bytes, and where they counted one block they now allow a quarter of the bytes. |
| The first index's test, replaced by one for both old versions | Stricter, but like the old one it had one segment, which the change of unit made too few. |
| A sparse read stores only its blocks | No: it had room for two blocks more. Tightened. |
| Three of short writes and random reads under tracing | Yes. What used to need a second start must now be whole, and the two cases that they dropped are in the test of finished calls. |
| Two of trial ranges | Yes. Their inputs changed to stay on that path, and their expectations did not. |
