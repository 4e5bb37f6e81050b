# One job took its pilot past 1.5 GB, or kept it from starting

**Found by** an independent model tester of the guards.

**How it showed.** By 4,000 nested folders, by `{v}` 20,000 times with a value of 100 kB, and by a 4 kB index of 20 million entries. After 1,100 nested folders a pilot with 1,024 descriptors could not start.

**Cause.** Walks, placeholders and indexes were expanded before anything was counted. Removal held a descriptor for each level.

**Fix.** Walks stop at 512 levels, at paths of 4,096 bytes, and at 200,000 names behind links. A command is counted before it is filled, and so are output patterns and an index. Removal moves what lies below 32 levels to the top.

**Test.** `TestFoldersWithoutEndFailOnlyTheirJob`, `TestAHugeExpansionFailsItsJob`, `TestFillCountsBeforeItExpands`, `TestAnIndexIsCountedBeforeItIsDecoded`, `TestRemoveAllNeedsFewFilesAndFollowsNoLink`.

**Cost.** A job past those limits now fails. One more pass over an index. Not measured.
