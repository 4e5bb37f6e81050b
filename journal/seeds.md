# Seeds that do not repeat

## The problem

One count served the whole grid, and a task with `--entries` took 10,000 for each file. So 90,000 files used all 900 million, which is less than one night of the target.
A restore without the log began another order of the same numbers. After either, two samples of 100,000 steps share about 11 seeds. No record said which seeds a job had had.

The range cannot grow. Pythia's own list of settings gives 900,000,000 as the largest, with 0 for the clock, and MadGraph's source allows 30081², which is 905 million.

## How they are shared out

| Option | One user's repeats | Two users' samples |
|---|---|---|
| One count for the grid, and refuse at its end | None | Distinct, but 5 million jobs a night end all seeds in 180 nights, for everyone |
| An order of its own for each user | None, but for the seeds that 0.8 gave them | Share 11 in 100,000 from the first day, where 0.8 shared none |
| One order, which each user enters at another place | None | Distinct until one user runs into another's stretch, and then whole samples are equal |
| Blocks from the grid, with a bitmap for each user | None | Distinct for one lap, but scattered blocks soon leave no room for a large task |
| **324 million for the grid, and then 576 million for each user** | None | Distinct at first, and later as for an order of each user's own |

These figures are calculated. The shared part goes on with 0.8's count and key, so its seeds are not given again, and older pilots compute them alike. The sizes are squares because the shuffle needs that.
A user who runs half a million seeded steps every night has three years of their own.

## Ranges

Only a pilot knows how many entries a file has. A model reviewer proposed to demand `--entries-per-step`, but the leader still could not count the ranges, and it would refuse tasks that work.
To ask the leader for seeds when a file is opened would stop a region that is cut off. So each file gets a stated number, 100 unless `--seeds-per-file` says otherwise.
Ranges that tess sizes begin only at hundredths of the file. Fixed ones take the seeds in order, and a file with too many fails before its first range, with the option to give.

At 100 a user has 5.8 million files, which is two years of 8,000 files every night, an even share of the target. At 1,000 it would be ten weeks. A failure at the first range can be mended, and running out cannot, so I chose the smaller.

## Restores

The key now comes from the grid's certificate, so it is the same in a history that was lost. What is lost is the count, and only a pace can bound that: a burst of 20 million, and 50 a second.
A restore skips what the pace allows. My first plan gave each user a fresh burst afterwards, but a second restore from the same backup would then land inside it. So nothing is spare after a restore, and 10,000 seeds take 200 s to come.
A faster pace shortens that wait and uses up more: at 50 a second, a backup of a day costs 4% of each user's seeds, and one of 128 days costs all. The pace does not apply to shared seeds, which such a restore simply gives up.

## What stays

`chunk.seed` has 32 bits, since `numpy.random.seed` refuses more and `TRandom3` keeps no more. It is a hash of a file's seed and the range's first entry, so about one pair among 100,000 ranges shares it.
To count them out, every map with a `chunk` would have to set aside a seed for each place at which a range might begin, used or not. At 10,000 a file that is the fault that this entry began with.
A wider `chunk.seed` would break the documented uses, or be cut short in silence. So `chunk.rng` is new: a numpy generator from the task's key of 64 bits, the file's number and the first entry.

Seeds that 0.8 gave to ranges lie in the users' own part, and are [now left out of it](bugs/8204-seeds-of-0.8s-ranges.md), up to half.

## The record

`tess show JOB`, the API and the manifest list a job's seeds. The leader computes them when asked, at four hashes each, so the log does not grow. Consecutive seeds would have made a shorter record, but programs seed a second generator with the next number.

**Tests.** `TestSeedsAfterTheGridHasRunOutOfThem`, which was expected to fail, `TestAUserWhoHasHadEverySeedIsRefusedAlone`, `TestNoSeedIsGivenTwiceHoweverOftenABackupIsRestored` and `TestAJobsSeedsAreInItsRecord`.
