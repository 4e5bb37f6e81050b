# Local paths, held column helpers, and a file's lasting key

**Found by** a model's review of the journal. These are three small holes under one number.

## A task shows its sender's local paths

**How it showed, and cause.** A bundle records where each file came from, for `retry --send`. All who could read the task's files could read those paths.

**Fix.** The client encrypts each path, except for an end that repeats the file's name in the job. The leader derives the key from the authority's key and the user's name, so it is the same on every machine and outlasts rotations and restores.
Others, and clients of 0.7.0, see no full path, and place files by name, as for a project that has moved. A key in a local file would have failed on a second machine, or with a read-only home.

Bundles that are already stored keep their paths, and so do those sent by a client of 0.7.0 or under a leader of 0.7.0. A path that the user writes in the command, or in a link, is shown as written.

**Test.** `TestOnlyItsSenderKnowsWhereATasksFilesCameFrom` reads stored bundles of both kinds, before and after a retry that needs the paths. It replaces an expected failure that built a tar file with no grid, and so had no key.

**Cost.** One more call for a submission that sends files, and two for a retry. An admin's retry of another user's task may need `--send-as`.

## Crafted ROOT files hold all of a cache's column helpers

**How it showed, and cause.** By reading: each of eight helpers gave any file ten seconds, and all orders shared them.

**Fix.** Those eight give a file one second. A file that needs more starts again among four others, which give it ten as before. So slow files wait for each other, and a crafted one takes a tenth of the shared helpers' time that it did.

**Test.** `TestFilesThatAreSlowToReadLeaveHelpersForOthers`. It makes files slow by shortening the patience. No crafted file was tried.

**Cost.** Up to twelve helpers run at once, and a slow but sound file loses a second.

## A cache's key for a file never expires

**How it showed, and cause.** A cache sent blocks as they lay on its disk, and gave each reader the file's key. A past reader who tapped its traffic could decrypt that file again, even after a ban.

**Fix.** Each reply has a random key of its own, and the cache encrypts the records again in place. The stored key never leaves it. Neither the wire's format nor the disk's changes, so old readers work and no cache is emptied.
Changing the stored keys from time to time would have meant rewriting or refetching every block.

**Test.** `TestAnEarlierReadersKeyOpensNoLaterReply`.

**Cost.** Encrypting again took 0.46 to 0.53 s of processor time a GB in three runs of that step alone, on a busy machine. Serving took 0.63 s in 0.7. The cache benchmark was not run again. This gives up part of what [sealed blocks](../sealed-blocks.md) gained.
