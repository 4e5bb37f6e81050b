# A store whose packs were behind a link did not start

**Found by** an independent model tester of the fixes to the stores.

**How it showed.** With `objects/packs` a link to another folder, the upgraded store exited with "path escapes from parent".

**Cause.** The fix of [3101](3101-late-mount.md) used `os.Root`, which refuses such links. It was never released.

**Fix.** An open folder now reaches its files by its descriptor alone.

**Test.** `TestThePacksMayBeBehindALink`.

**Cost.** A large object's rename now goes through `durable.Rename`, which adds a sync of its folder. Not measured.
