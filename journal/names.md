# Names and folders

**Problem.** The code had a private vocabulary. Each word was explained once, in a comment, so a reader who came from a message, a metric or a file listing had
nothing to search for. And `internal/` listed 21 folders, of which 13 were small libraries beside the three planes.

| Was | Is |
|---|---|
| `reign` | `reconciler` for the leader's loop, `generation` for its number |
| `desk`, its `gate` | `userapi`, `admission` |
| The replicas' `gate` | `recovery` |
| `line` | `relayconn` |
| `shelf` | `packs` |
| `pulse`, `shun` | `liveness` |
| to `bury` | to tombstone |
| `spared` | `retained` |
| `cell`, its `keeper` | sandbox, supervisor |
| `far` copies, `courier`, `vault` | off-site copies, `uploader`, `saveDir` |
| `passage`, `fate` | `passthrough`, `evictionState` |
| `luggage`, `foothold`, `door` | `attachments`, `restartPoint`, `proxy` |

`term` and `epoch` were the first choices for `reign`. Both were taken: the loop can start again within one Raft term, and the directory has epochs.
`container` for `cell` would have clashed with Apptainer's, which runs inside one.

Nothing changed on the wire or on disk. The renames touched identifiers and comments, and no string but messages; renamed wire fields keep their JSON names.
So the services `Custody` and `Visits`, the path `/line`, the query `far` and the folder `cells` remain.

**Folders.** The libraries went into `platform` (what every role builds on) and `syntax` (what people type). Putting each beside its chief user was the other option. It fails
for `cmdline` and `glob`, which the leader and the pilot both need, and would have loosened the rule that a site imports nothing of the control plane. With two groups
the import rules name folders and not lists, so a new library is covered without anyone's remembering to add it.

**`if effect; condition`** was unfolded by a program over the syntax tree, in some 270 places. That is safe where the statement declares nothing and the `if` follows no `else`.
Assignments to an error that the condition then checks are Go's idiom, and stay.

## A new reader

A reader who had seen only the README and `architecture.md` looked for five behaviours by file name, and found three: a cloud's reclaim, the mending of a single copy, and a login's account.
`matching/cut.go` drew the guess for trimming a running job, and `cache/fill.go` that for checking a block. Two files named `trim.go` were about tombstones. They are now `piecesize.go`,
`content/verify.go` and `oldtombstones.go`.
