# Keeping faith with the first release

Once `0fdb869` was released, its stored state had to open and its servers had to run beside newer ones. Nothing tested either.

## How to test it

| Option | Why not |
|---|---|
| Commit a stopped grid's folders | They hold certificates that last 90 days, and a fixture cannot run, so it says nothing of a mixed grid. Not built. |
| Golden files for each format | They miss whatever spans two of them, such as a checkpoint in a cache that a queue's record names. Not built. |
| Build the release from the git history, in the test | Chosen. It needs a full clone, and the build added about 16 s on a busy machine with a warm build cache. |

Asking why a fixture would rot found a bug. Only the leader renews certificates, and matchmakers whose certificates have all expired cannot
elect one. A grid with backdated certificates did not start, and its outputs were out of reach. A matchmaker holds the authority, so it now signs
its own certificate anew at such a start.

## Robots that were never listed

Tasks belong to a name, and a login with a robot's name could cancel that robot's tasks.

- **A prefix on robots' names, or on logins'.** No list is needed, but one or the other loses the tasks that it has.
- **List every name that has logged in.** The registry is logged whole at each change and sent to every server, and there are thousands of users.
- **List the robots.** Chosen. The first release kept no such list, and its robots' tokens differ from people's only in never expiring. Such a token is listed when
  it is first used. That can misjudge a person who was issued `--lifetime 0`, so an admin can overrule the guess, though not an earlier admin's word.

## A test that failed once

The test of draining matchmakers passed alone and failed on a loaded machine: `node remove` said that there was no such server. The likely cause is that
the request went through the member being removed, which stopped before it passed on the answer, so the client asked again. Reading that path showed a worse case, which a
test then confirmed. A request that ended between leaving Raft and leaving the directory could never be finished. Both steps can now be repeated.
