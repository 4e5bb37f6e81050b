# 1963: one unchanged file had two entries

**Found by** an independent model tester of the fixes.

**How it showed.** A file with two names was added by its folder and by one name. It was fetched twice, and a task that named both datasets was refused.

**Cause.** Listings shared an unread entry only if their pins were equal.

**Fix.** A pinned listing pins the entry that it shares. Any listing shares a pinned entry if its stamps show the same file.

**Test.** `datasets.TestAFileHasOneEntryWhetherOrNotItsOtherNamesAreAdded`, `catalog.TestOneUsersListPinsNoEntryOfAnother`.

**Cost.** If the name moves before its first read, the jobs of both datasets fail. One user's list may not make others' jobs fail, so it still gets an entry of its own where it would pin theirs.
