# A root pilot skips what lies in a folder that only jobs may enter

**Found by** an independent model tester of pilots.

**How it showed.** A folder of another account was opened to `nobody` by an ACL or its group. A job read a `--hide` folder in it, or found it empty.

**Cause.** The supervisor has no power over that account's files, and took its own `EACCES` to hold for jobs too.

**Fix.** On that error it tries the folder as `nobody`. If that may enter, no sandbox is built, and the error says how to let root in. Mapping every id into the sandbox was rejected: jobs would see other owners, for which git refuses a repository.

**Test.** `TestAFolderThatOnlyJobsMayEnterIsRefused`.

**Cost.** A pilot does not start in that layout.
