# 2530: another sample's files passed as friends

**Found by** a model reviewer.

**How it showed.** Files of the same names and counts paired with the inputs.

**Cause.** Nothing compared their events.

**Fix.** Where both trees have run or event numbers under CMS's or ATLAS's names, the first 64 must agree. A friend with no such column still cannot be told from another sample's, and no fix is possible: a sound friend of scores could have the very same name and bytes. Comparing other shared columns was rejected, since a friend may hold a corrected `pt`.

Refusing every friend that has no event numbers was built and run. It refused the other sample's file. It also failed all four jobs of the manual's own example in `inputs.md`, whose friends hold only scores, so it was dropped.
Limited to friends that are paired by name, it would still refuse those same files once they lie in the archive.

**Test.** `rootfile.TestAFriendOfAFileWithSeveralTreesMustHaveItsEvents`.

**Cost.** The first basket of those columns is read. A friend in another order, for `BuildIndex`, is refused.

**Ended** in 0.9 by [a rule](../friends.md): such a friend is refused unless a job made it from the input, or the user lists the pair.
