# A client for laptops: macOS and `tess://`

A model that tried 0.8.0 as a physicist could not compile the command for macOS, and could not open a dataset's file in a notebook.

## macOS

Six packages stopped the build, and all but one were a server's. We kept one command, and left out the 13 files that start servers or jobs by a build tag.
A second program for users would have needed its own list of commands, help and tests. `submit --dry-run` reached the sandbox through two imports, of which one is now a marker interface.

**Nothing here can run the result.** CI builds both processors' wheels, and looks at the program's first bytes. Reading the client for what differs on a Mac found four things that compiling did not:

| What | Now |
|---|---|
| Go's configuration folder there is `~/Library/Application Support`, and the manual says `~/.config`. | It is `~/.config` everywhere. |
| The usual disk ignores case, so of two outputs `H.root` and `h.root`, `get` would have kept one and reported both. | Before a file replaces another, it asks whether that is one of the same job's. This goes by inode, so it needs no table of what a disk folds, and costs one `lstat` for each file. |
| An environment of the Mac's would be uploaded, and fail in each job. | Refused by the first bytes of its Python. Without one, it is refused if it has compiled code and none is for Linux. Refusing any foreign file would fail sound work, since pip and debugpy bring such files everywhere. |
| An image for x86 would have brought a warning on each ARM Mac. | Only Linux warns. |

## `tess://`

The choice was where blocks are verified.

| Option | Verdict |
|---|---|
| Python speaks to the caches | A second copy of tokens, failover and hash trees. Not built. |
| `tess cat --range` for each read | A process, a TLS handshake and a request to the leader for each basket. Not built. |
| One helper process, on a private socket | **Chosen.** Threads and forks can share it, which they could not do with a pipe. |

On a local grid, with all cores of the machine busy with other work, three warm runs gave:

| | A local file | `tess://` |
|---|---|---|
| Open with uproot, and read 2 of 100 columns of 170 MB | 0.08 s | 0.14 to 0.15 s |
| Read all columns | 2.1 to 2.2 s | 2.4 to 2.5 s |
| 100 bytes from anywhere in a file | | 0.9 ms |
| A whole file of 500 MiB | | 430 MB/s (260 cold); `tess cat` gave 1,100 |

No long link was tried. Up to eight ranges are on their way at once.

fsspec's defaults had four ways to a silently wrong answer:

- It caches one instance for the session. If that kept a dataset's version, a notebook would go on reading an old one; if not, an open file could mix two. So no instance is cached, and each keeps the versions that it first saw, also through a pickle.
- `uproot.iterate` lists with one instance and opens each file with another, so a loop could still cross to a new version. A model tester saw that in the code. `glob` now gives names with their version.
- `walk`, `glob` and `exists` take any `OSError` for an absent file, so a grid that was away would have shortened a list of files. Only an absent file raises one.
- `cat_ranges` returns errors in place of bytes. Ours raises them.
