# Sparse reads against a local disk

The aim was a warm sparse job within 10% of the same job on a local copy, by each way, with few bytes fetched in vain.

The file has a real NanoAOD's 947 branches with synthetic values, in 1,005 MB and clusters of 30 MB. 33 columns are 54 MB of it. The programs only add up
what they read, so they are the hardest case. Times are the program's own, in a job on a local grid; a whole copy's fetch is not counted.

| Time over a local copy's | Local | `http` | `root` | `file` | MB from the cache: URL; file |
|---|---|---|---|---|---|
| TTree loop, 33 columns | 1.99 s | 1.12 (0.86) | 1.13 (0.97) | 1.26 (1.01) | 75; 101 |
| RDataFrame, compiled | 4.17 s | 1.04 (1.02) | 1.07 (0.97) | 1.06 (1.04) | 72; 99 |
| RDataFrame, 6 columns | 1.64 s | 1.04 (1.04) | 1.15 (1.14) | 1.06 (1.11) | 7; 10 |
| RDataFrame on an RNTuple | 2.88 s | 0.84 (0.93) | 1.10 (1.03) | 0.98 (0.91) | 35; 35 |
| uproot | 2.11 s | 1.04 (1.08) | 1.09 (0.88) | 1.41 (1.10) | 72; 77 |
| uproot, mapped | 1.52 s | | | 2.2 (1.7) | 181 |

These are medians of nine runs in turn (five in the last row) on 32 cores under a load of 30 to 75, where one run can take twice as long as the next.
In brackets are medians of three on a second machine, which ran seven such grids at once, and had an RNTuple of half the size. Neither can tell 1.05 from 1.15.
So URLs are about at the aim, and **a path misses it** for uproot, for mapped files, and under load for a bare loop. Every read of a path wakes the pilot, and uproot opens the file anew for each basket.

## What each change gave

| Change | Gain |
|---|---|
| ROOT files pass the kernel's cache by | 116 MB for 130 with ROOT, and 93 for 109 with uproot (before guesses were tightened). The kernel's read-ahead runs past each basket. |
| Other files go through it | Reads of 4 KiB: 4.8 s for 9.0, and 1.1 s of the pilot's CPU for 3.2. `md5sum`: 2.0 s of CPU for 4.5. |
| The next basket of each column is fetched ahead | ROOT waits for the cache 0.15 s, not 0.39. On the second machine its loop took 2.68 s, not 3.44, and RDataFrame 4.79, not 4.97. **uproot gained nothing** (3.79 both), and mapped it lost (4.68 against 4.12). It should count for more with a distant cache, which was not measured. |
| A column is trusted less after each break | The first rule, any two baskets near each other, fetched 116 MB with ROOT and 93 with uproot, against 97 and 74 with no guesses. Now 101 and 77. Readers take neighbours' small baskets by chance. |

Failed: 32 KiB around a mapped page, not 128, fetched 140 MB for 208 and was no faster. And uproot's waste was first blamed on guesses that a neighbour's read let go too early; keeping them changed nothing.

Putting guessed baskets into the kernel's cache would spare the calls to the pilot. But the pilot would then not see those reads, and could neither go on guessing nor learn the columns. Not built.

What is fetched ahead counted at first as a stall: 2.9 s of a 7 s `md5sum`, which the scheduler would have taken off its length. Now only a wait for it does.

## The pilot's CPU for whole inputs

For one such file, three runs each on the busy machine, it fell from 1.96 to 2.20 s/GB before this work to 1.43 to 1.61 for a copy, and from 1.88 to 2.11 to 1.43 to 1.64 over HTTP. That came of moving blocks in batches, and of nothing here.
The old code has taken 1.3 on a quiet machine, so this suggests about 1.0 there, which was not measured.
Of a copy's, AES is 23%, waking up 17%, the write 16%, receiving 16%, BLAKE3 13%, and the two CRCs with the second read 8%. The last is a check, and too small to be worth weakening.
