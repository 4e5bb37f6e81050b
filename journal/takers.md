# Who has taken a file over

## The problem

tess waits for a missing folder only at an origin that is expected to have it. Archives are copied behind its back, so after a move no origin was expected, and [five guards](bugs/8492-drain-does-not-record-the-taker.md) failed at once.

## The rule

When an origin leaves, tess asks who has its files now, and logs that with the gated command `Shown`.

1. A drain asks the leaver for every file, whatever the entry says. One that it lists, or cannot tell of, is compared.
2. The drain passes only once the log names the origins on whose bytes it relied.
3. For a file that has been seen only at origins which are gone, the leader logs those that list it. That covers an origin that has died, and the moves of release 0.9.

A taker is expected to have the file, and is awaited at its first read. Being one is no say in the hash. Only a taker that a drain has compared can excuse another leaver's missing folder.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Expect every origin to have a file that none has been seen with | It needs no command. But a stranger's missing folder would fail the check and hold up first reads on every sound grid with two archives. |
| Add the taker to the entry's origins | That list also means "was asked when the file was added", which lets a moved file be read without a `forget`. |
| Read every file at the staying origins in every drain | Retiring a small origin would read all other archives, and recall their tapes. |
| Log only in drains | An origin that is stopped and removed has no drain, and old moves would stay unguarded. |
| **Log in drains, and look for orphans** | Chosen. |

At first a taker's missing folder was excused like that of the origin where the file was added, which may just have moved it. A test with a third origin then let a damaged mirror decide the hash, so a taker is always awaited.
A missing folder was also going to stand for all its files. But a cluster reports one when any of its data servers lacks it, so the leader asks for the folder itself.

## Cost

`tess grid --check` writes to the log during a drain: about one command for each 1,024 files and taker. A leaver that cannot prove what it lacks has the other origins read those files, unless it is told to `forget` them.
Each leader reads the datasets' entries once, and again when the origins change, at 5,000 a second. While a file is at no origin, it does so at doubling intervals of up to 1,440 leases.

## What is left

A copy that tess has never seen, on a disk that is away while its origin is drained, is lost to it if the first copy has rotted too. Orphans are unguarded until the leader's pass has reached them.
An unread orphan's taker has not been compared, so a stranger's drain may still need a `forget`.
