# A WebDAV folder of over 33,000 jobs could not be moved

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** Every `apply` failed with an XML syntax error.

**Cause.** Answers are cut at 16 MiB, and the fix of [4842](4842-failed-listing-vouches.md) took that for a fault.

**Fix.** A listing that was cut gives its first names, and the comparison goes on with their subfolders. Reading it whole was rejected, since a task of a million jobs would outlast the check.

**Test.** `TestAFolderWithAVeryLongListingCanBeCompared`.

**Cost.** Such a folder's entries are not counted.
