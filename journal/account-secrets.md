# What a job can reach through its pilot's account

## The problem

A job that is not isolated can have another process of its account reach a cloud's metadata service (609). An isolated one still has that account's rights in its mounts,
so it can read the folder and token of a pilot that has ended, or runs on another machine (612). Three expected failures showed these. Each earlier fix had searched or guessed.

## The rules

**A pilot that cannot isolate jobs works only on its site's word.** That is `--lend-metadata`, or without `--cloud` also `--allow-unguarded` or `--no-namespaces`, whose help now says so.
No fence can hold such a job, and the pilot cannot tell whether it is on a cloud without calling the very address. `tess up` gives the flag itself and says so, since it then runs only its owner's jobs.

**A pilot leaves a record of its secrets,** as links in a folder of its account's in `/var/tmp`. A later one refuses a mount that shows any that still exists. It costs a `readlink` and a `stat` for each at a pilot's start.

**A pilot refuses a `--dir` or a token on a shared file system,** unless its site says `--never-mounted`. Root's pilots are exempt, since their jobs are another account's.

## Options that were worked through, and not built

- Refusing shared scratch with no way out. Supercomputers have no other, and the manual's own example uses Lustre.
- Spending a token as its pilot joins. A site's token starts thousands of pilots and must keep working, so only a factory could hand out single ones. Its own token would still lie on the shared disk, and the log would take an entry for every pilot.
- A record in the home folder, which other machines often see. Workers may have no home, and a pilot that is already running would still not learn of a later one.
- Keeping jobs from the account's private files in a mount. The kernel compares the real owner whatever the namespace, and a mount that maps owners needs privileges.

## What stays open

Pilots in two containers share neither processes nor `/var/tmp`, so nothing tells one where the other's token is. The search of a mount's top levels stays for their folders.
Nor does anything cover a factory's own folder, for a pilot that it did not start. A file that an account can read, its jobs can: only a separate account ends that.
`TestAJobCannotReadTheTokenOfAPilotInAnotherContainer` is expected to fail.
