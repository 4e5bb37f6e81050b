# Software that was added through a link missed its own files

**Found by** an independent model tester of the clients.

**How it showed.** A build in a linked folder recorded its real path. Jobs saw the folder only at the typed one, so the program used a default and committed.

**Cause.** Software had one path.

**Fix.** `software add` searches the files for the folder's other path. If one names it, jobs see the folder at both. To show both always would hide more of a site's folders for no gain.

**Test.** `TestSoftwareThatIsAddedThroughALinkIsAtItsRealPathToo`.

**Cost.** The protocol has a new field, `other_path`, and tasks with such software wait for pilots that know it. Software that is already stored must be added again.
