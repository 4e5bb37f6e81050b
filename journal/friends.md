# What makes two files friends

## The problem

A friend is read entry by entry beside its input, so a wrong one gives wrong numbers and no error. Release 0.8 paired files by name, and then compared their first 64 event numbers if it could. A model reviewer broke that three ways.

- Another sample's files with the same names and counts passed, if they had no event numbers.
- A friend from a threaded `Snapshot` has its first cluster in place. 190,000 of 200,000 events were paired wrongly.
- groot decodes a tree only if it knows the class of every branch. One `RVec` made it fail, the error was dropped, and an empty sample equals anything. Four of nine public files accepted a wrong friend.

## The rule

A pair needs one of three things: a job made one file from the other, or both together; all their event numbers agree; or the user lists it. Whichever it has, any numbers that both files hold must agree, and an error in reading them refuses the pair.

An earlier attempt refused every friend without event numbers, and was dropped because it failed the manual's example. That friend was a task's output, which is the first case here.

- **The list takes folders,** since a line for each of 20,000 files would not fit in a task's 256 KiB. The list lives in the task, so that a retry and a chain that starts later have it.
- **A column that never changes proves nothing,** so a run's number alone, or event numbers that are all 0, do not count.
- **ROOT's mark of a threaded tree refuses a friend that has no event numbers,** whoever vouches for it, as ROOT itself does. If all its numbers agree, the mark is ignored.
- **A narrower type is compared in that type.** Friends often keep a 64-bit number in 32 bits or as a float.
- **The search for a rival by path stays.** I meant to delete it as a guess. But simulated samples often number their events alike, from 1, so numbers do not tell `ttbar/a.root` from `wjets/a.root`. It can only refuse, and the list overrides it.

The columns are decoded by tess's own reader of trees, which already found the baskets for staging. It now also reads baskets that are kept in the tree's record, branches of several leaves, and RNTuple fields that were added late.

## Cost

For 5 million events with three columns of numbers in both files, the pilot used 1.8 s of CPU on a busy 32-core VM. It does that once for each file in each attempt, and fetches those columns. A friend with no such columns costs one read of its tree's record.
The first version took four CRC-64 sums over buffers that it grew, and one file's columns took 2.9 s. Mixing each number into the sums in place took 0.6 s.

## What it misses

Release 0.9 let a friend with no event numbers pass by its provenance, and compared no Parquet. [Both are ended](bugs/2530-7103-7104-7108-friends-not-compared.md). Two samples with equal names, counts and event numbers pass if the archive shows no nearer path.
