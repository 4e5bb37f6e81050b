# What a command costs

## The problem

Three commands missed their aims, and `tess version` took over 20 ms of CPU, which every command, sandbox and test pays. **All three aims are still missed.**

`taskset -c 0-11 python examples/benchmark/commands.py WORK NEW OLD` ran on a quiet machine, with ext4 and no journal. Three runs of each in turn.

| | `8729a955` | Release 0.6 | Aim |
|---|---|---|---|
| `version` | 14 ms (11 to 15) | 16 ms (16 to 16) | |
| `submit --wait` of one job | 38 ms (36 to 43) | 290 ms (289 to 291) | 30 ms |
| `dataset add` of 200,000 files | 4.2 s (4.2 to 4.8) | 6.4 s (6.4 to 6.9) | 3.8 s |
| `get` of 20,000 jobs | 3.7 s (3.6 to 3.8) | 5.3 s (4.6 to 5.8) | 1.9 s |
| `submit --count 1000000` | 0.39 s (0.36 to 0.42) | 0.25 s (0.24 to 0.32) | |

The aims are what release 0.5 took on a Xeon, where 0.6 took 5.3 s to add and 3.4 s to get.

## Starting

These are CPU times on a very busy machine, as medians of 30 runs in turn.

| | `version` | `status` | `submit --wait` |
|---|---|---|---|
| Before | 32 ms | 40 ms | 47 ms |
| Patterns are compiled at their first use | 18 ms | 38 ms | 43 ms |
| And no collection, tried with `GOGC=400` | 18 ms | 25 ms | 30 ms |

The patterns were a tenth of the profile. `version` gained more only because it then stayed under the 4 MB at which Go first collects. A collection starts a thread for each core and scans 4 MB of variables, however small the heap.
So package `garbage` lets every process but a pilot or a supervisor gather 24 MiB, and sets Go's percentage again after each collection. The leader's own rule now goes through it too.
A flat `GOGC=400` would have let large commands take two and a half times the memory. My first version set it after the flags were parsed, and a submission still collected once.

A supervisor leaves from its package's `init`, to be spared the later ones. One import of `api` had put it behind `net/http` and protobuf. That import is gone, and a test keeps it so.

The grid's part of `submit --wait`, from the printed id to the word that the task is done, was 15 to 20 ms on the busy machine. The rest is the command: some 300 packages' `init`, 1,700 page faults, TLS and four calls.
Only a separate small binary for physicists would change that much, and one binary for every role is worth more than 8 ms.

## `dataset add`

Shares are of one profile. The first two changes, with the room for garbage, took 5.5 s to 4.5 in one pair of runs.

| Change | What it removed |
|---|---|
| One scan shows that the catalogue has none of a page's paths. Otherwise each is looked up, as before. | Two fifths of applying a page, and most of the check before it |
| An origin does not quote plain text to make a stamp. The stamps are the same. | A sixth of the listing |
| The next page is encoded while the log takes one. | Not measured alone |

What is left is in a row: the origin's listing, which takes 1.5 to 1.9 s of CPU, and then 196 pages. To list folders side by side would leave more time between a file's `stat` and the judgement of whether its stamp has settled.
To log a page before the last is answered [is unsafe](million-pilots.md#what-bounds-each-miss) without a new logged command.

## `get`

With every sync taken out, one run took 1.8 s. So **the 40,000 syncs are the whole miss**, and they are what keeps a power cut from leaving a short file under its final name. They stay.
It no longer looks into a folder that it has just made, which was 6% of its CPU.

Other trials, of 32 and 512 jobs at once and of syncing files but not folders, took 7 to 9 s and told nothing. So did the unchanged build, with three times the CPU. Each followed the deletion of a whole grid's folder.
The likely cause is that ext4 without a journal passes over recently freed inodes one by one. The benchmark now deletes nothing between runs, and the slowdown has gone.
