# 8490: `tess admin forget` forgot files that were there

**Found by** an independent model tester, in a check of the fix of [8391](8391-drain-forgets-that-files-move.md). Release 0.9.0 has it.

**How it showed.** An archive had one broken or absolute link, or a folder was closed for a moment. `forget` exited 0, and covered every file that its listing had not reached. When a disk was away later, `dataset add` made a short dataset in silence. At an HTTP server without listings it covered all the files under the folder.

**Cause.** `forget` listed the folder leniently, and took each path that the listing lacked for absent. It never looked at whether the listing had been refused.

**Fix.** Unless the folder's listing was whole, the origin is asked by name for each path that it lacked. A file that it finds is kept. If it cannot look for one, the command fails with the cause and logs nothing. A path that is not found counts even where a disk may only be away, since that is what the admin is asked to decide.

Failing on every refused listing would have left a server without listings with no way to forget a folder. Always asking by name would be simpler, but an XRootD cluster takes seconds for each file that it lacks.

**Test.** `datasets.TestForgetSparesTheFilesThatAListingDidNotReach` and `TestForgetSparesTheFilesThatAServerWithoutListingsHas`.

**Cost.** One look-up for each unlisted path, where the listing was not whole. A folder that was replaced by a link out of the archive can be forgotten only once the link is removed.

**Still open.** By reading, a listing that ends well is believed. So a file that is served by name but never listed, as through a link back to a folder above it, is still forgotten.
