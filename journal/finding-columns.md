# Finding a file's columns, and staging only those

A job that reads 33 of a NanoAOD file's 947 branches needs 5.4% of it. Given a path, it moved the whole file. With `--stream` it moved little,
but nothing was staged, so it waited on the link in its slot. To stage for it, something must turn names of branches into a file's byte ranges.

All times here are from a 32-core machine that was shared with other work, at a load of 40 to 145. Bytes and counts do not depend on that.

## Where the ranges are worked out

| Where | For | Against |
|---|---|---|
| The leader | One place | It would have to read data, and its messages would grow with the baskets. |
| The origin, which keeps them | One round trip. A file is parsed once for all regions. | No loan by column while the origins are down, and nothing for inputs on the stores. A new protocol, and a new thing on disk. |
| **The cache that owns the file** | It uses the fetches that exist, so lenders, stores and origins of 0.6 all serve. A second selection of a held file needs no origin. | More round trips, and a parse for each order. |

The plan was the origin, and only the cache was built. What decided it is that **every reader reads the description anyway**, so it must cross the link
whoever parses it. It is 99 to 217 kB in the files below. A parse takes 7 to 23 ms, or 42 to 53 ms for 1,833 branches under LZMA.

The round trips were the real cost, and two things removed most of it:

| Change | Alone, it gains |
|---|---|
| Ask for the tree's record in one piece. groot reads a compressed record a little at a time, which a local disk hides. | 9 to 13 reads for a file became 3 or 4. |
| Find the columns of 32 orders before their turn, and not of one | 60 files, 1.85 GB of columns, 60 ms for each request: 18.9, 14.9 and 14.9 s became 9.4, 8.4 and 8.0 s. |

The first try at the second measurement used 100 ms, and gave 16 to 30 s against 24 to 37 s. An origin sends its first heartbeat at 100 ms, which a cache takes for a stall, so that delay was probably measuring something else.

## The parser

groot opens the file, follows folders and decompresses. It cannot give the baskets: it keeps their places private, decodes a tree only if it knows every branch's class, and does not interpret RNTuples.
So `rootfile` reads the few members that matter and passes over the rest by length. It runs in the helper processes that already counted entries, since a damaged file can make groot panic or ask for any amount of memory.

`rootfile.TestRealReadersReadWhatIsLocatedAndTeachIt` logs what ROOT 6.38 and uproot 5.7 ask a server for. It showed what reading the formats had not:

- ROOT reads the first 128 KiB of an RNTuple's file, and on from its anchor. Those are now staged.
- Both read a few bytes beside a description: uproot takes 8 after a folder's keys. Descriptions now have a margin.
- `TTree::Draw` reads the first basket of every branch, and RDataFrame reads all of a split `TClonesArray` to get one member. No list of names can foresee those, so [learning](learning-columns.md) also runs for tasks that name their columns.

With `HEP_SAMPLES` set to the 225 ROOT files of scikit-hep-testdata, 562 readings in 196 files took no byte that was not located. In one more file, `uproot-issue413.root`, the branches'
classes cannot be followed. The test fails on it, and a cache would stage it whole.

## What a cache remembers

Ranges would take kilobytes for each file and selection. A cache keeps only the selections' ids, since blocks only come until one is lost, and it ends them all then.
An order for what is still there costs a parse and no bytes. The ids are entries of the index, in order with the drops, and each has the count of blocks that it rests on, so damage to the index voids it.

**A mistake:** a helper at first waited for its bytes however long they took. Eight orders from an origin that hung in the middle of a description then held all eight helpers, and
stopped loans too. `cache.TestAnOriginThatHangsHoldsUpNoLoan` shows it. A helper now waits a second.

## Bytes on the link

The first file has a real NanoAOD's 947 branches, filled to 415 MB with values drawn from CMS open data. Five cold copies were read on a local grid, once for each row. All rows gave the same sum.

| 33 columns, read by | Link bytes over the columns' |
|---|---|
| `tess.map` | 1.39 |
| uproot over HTTP, named or learnt | 1.40 |
| ROOT with `--stream=root`, named or learnt; over HTTP, named | 1.39 |
| uproot with `--stream=file` | 1.45 |
| ROOT with `--stream=file`, which reads through the gaps between baskets | **1.92** |

The aim of 1.5 is met there, but for the last row. It is missed where baskets are smaller. These are computed from the located ranges in blocks of 16 KiB, with the description:

| File | 33 columns | 6 columns |
|---|---|---|
| The same, in clusters of 30 MB | 1.39 | 2.24 |
| In clusters of 10 MB | 1.74 | 3.28 |
| `uproot-metadata-performance.root`: real, 66 MB, 1,833 branches, 6,218 events | 2.96 | 8.66 |

In the last cell the description is twice the size of the columns. Even so, it is 0.7% of the file.

## The night `columns` on real processes

A scenario's files are random bytes, so the replay [wraps them](../internal/bench/scenarios.md#columns) in a description, which uproot can open too. The grid is told nothing that it would not know of real files.
A prefix would have moved every offset that the checker knows, and overwriting would have changed the answers, so the first 512 bytes move to the end.

Each cell is one replay at `--scale 0.05 --length 0.5`: the finish over the bound, and the bytes into regions over the least possible. Every result had the right hash, and no promise was broken.

| Seed | Release 0.6 | Columns named | Columns learnt | The model: named; learnt |
|---|---|---|---|---|
| 1 | 3.49, 2.27 | 1.17, 1.34 | 1.98, 1.82 | 1.26; 2.39 |
| 2 | 2.60, 2.85 | 1.26, 1.43 | 2.12, 2.38 | 1.27; 1.64 |
| 3 | 3.52, 2.18 | 1.76, 1.64 | 2.46, 2.13 | 1.63; 1.91 |

With names the night is 2.0 to 3.0 times as fast as on 0.6. That includes the smaller blocks and the planner's changes. **No seed is within 1.15 of its bound at this size.** In seed 3 the links were still 72 to 98% busy over the night.
Six of the nine reports warned that the machine was a bottleneck. Release 0.6 ran under a `tessbench` whose `matchmaker.Init` left out the two commands that 0.6 does not know.

Seed 4 was replayed with faults added: caches killed, corrupted, paused, wiped and rolled back, one origin killed and the other paused, the leader killed, and a region cut off.
Named and learnt, it broke no promise, in 1.65 and 2.15 times the bound. The worst region fetched 1.04 and 1.08 times its distinct bytes.

## Left

- Each run of blocks is a request, 427 for the first file. Staging columns costs cache and origin 8 to 12 CPU s a GB, against 5 for whole files, and ran at 200 to 230 MB/s against 340 to 440. One request for many runs should close much of that.
- Files that are made to take a helper's full 10 s would slow a cache's other orders by column. Helpers are not shared out by user.

## The exact rules in release 0.7

An order may name selections, each the columns of some task. The owner first fetches the file's description, which every
reader needs anyway, and has a helper process find the columns' baskets or pages in it. That takes about three round trips, so it is done for up to 32 of a source's orders before their turn.
The order then fetches only the blocks that those lie in. Both steps fetch as any order does, so they work from a lender while the origins are down, and from the stores.

The cache tells the leader which selections it holds whole, up to the latest 64 of a file, and keeps them in its index. It keeps no ranges: the loss of any
block ends all the file's selections, and evicting one needs the leader's leave. Ranks and pins go by file.

At most eight helpers run, each with 1 GiB and 10 s for a file. One that waits a second for bytes is given to another order. If the columns cannot be found, the file is staged whole.
