# `queue matching` listed the folder beside a link

**Found by** an independent model tester of the fixes.

**How it showed** In a folder reached through a link, `matching ../data/*.txt` queued one file of three, and the task was complete.

**Cause** The library that expands patterns removes `..` by text.

**Fix** A pattern is expanded one element at a time, each in the folder that the kernel would reach.

**Test** `TestMatchingListsTheFolderThatDotDotLeadsTo`.

**Cost** One more `stat` for each folder on the way; not measured.
