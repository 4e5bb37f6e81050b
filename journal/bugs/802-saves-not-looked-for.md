# Adding caches hid saves

**Found by** an independent model tester of the known limits.
**How it showed.** Six caches were added while jobs waited. Two of four resumed at their start, though the old caches were up with their saves.
**Cause.** A load asked only the first four of the present caches, asked the stores only sometimes, and took a 401 or 403 for "none".
**Fix.** It asks every cache of the regions where the job ran, and then every store. Only a 404 or an empty list says "none". Draining caches are left out before the cut to four.
**Test.** `TestASaveIsFoundHoweverManyCachesAreAdded`, `TestARefusalDoesNotSayThatThereIsNoSave`.
**Cost.** Each resume makes a small request to each of those servers, and a silent one delays it by 3 s. Not measured.
