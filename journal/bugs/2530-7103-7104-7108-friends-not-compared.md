# 2530, 7103, 7104 and 7108: a friend passed because it could not be compared

**Found by** independent model testers of the command line and of Python.

**How they showed.** A skim that joined two folds and wrote no event numbers gave 4,948 of 5,000 events another's score (2530). A short or sorted Parquet friend spoilt 9,928 of 10,000 (7103).
A short friend passed because it and its input both had a tree `sumWeights` (7104). A reordered one passed because it called `eventNumber` `event` (7108).

**Cause.** A friend that a job had made from its input passed unless some comparison failed. So each gap in the comparisons was a pass.

**The rule.** Two files with entries are friends only if those are equally many, and a column that both have shows one order, or the user lists the pair.

- Parquet is counted and read as ROOT is, in either role. parquet-go decodes the pages. It is given one chunk at a time with a new footer, since it refuses some sound footers ([6308](6308-sound-parquet-called-damaged.md)).
- Event numbers meet under either name, if the files share neither.
- For a job's output, a copy of any flat column is proof too, if its value changes at a quarter of the entries or more. Many files have no event numbers, such as the manual's. A column that differs is no refusal, since it may have been corrected.
- If no tree is named, and the input has several and no `Events`, each of the friend's trees must go with one that has events: the longest, or one with event numbers. Otherwise the refusal asks for the name.
- The guess at whether threads wrote an RNTuple ([5001](5001-threaded-rntuple-friend.md)) is deleted.

| Other rule | Why not |
|---|---|
| Demand event numbers | An input without them could have friends only by a list. |
| Have `tess.map` record whether its function kept the order | It sees only arrays go in and out, and other programs would have no such record. |
| Refuse every friend of another format | A file of sums for each input has no entries to compare. |

**Tests.** `rootfile.TestFriendsAreComparedInEitherFormat`, `TestACopiedColumnShowsTheOrderIfItTellsEventsApart`, `TestATreeOfBookkeepingMakesNoFriends`, and `test_a_skim_is_a_friend_only_if_it_shows_its_order`.

**Cost.** A sound friend that holds only scores is now refused, with the edit that ends that. The manual's example and `examples/analysis` each gained a column. Each attempt reads that column of both files.
Work with `--entries` or friends of release 0.9 is not reused. Four more modules come with parquet-go's reader.

**What it misses.** A program that reorders its scores, and takes the copied column from the input as it was. Friends in formats that tess cannot read, such as HDF5, pass by their origin.

**Also ended.** A second `--friend-list` for one friend replaced the first in silence (8106). It is refused now, which `e2e.TestAFriendThatDoesNotFitFailsByName` shows.

The test of 8106 at first failed one time in four, since it took whichever list a loop over a map had left. It now writes its own.
