# `../x` was another folder after a link

**Found by** an independent model tester of the clients.

**How it showed** In a working directory that was reached through a link, `software add`, task files and submit files took `../lib` from beside the link, and jobs committed with that code.

**Cause** `filepath.Abs`, `Join`, `Dir` and `Clean` remove `..` by text.

**Fix** Package `localpath` resolves each link that `..` follows, as the kernel does. Paths that users give to send, add or fetch into go through it. So do those in a site's file, and the folders and mounts of `tess up` and of pilots.

**Test** `TestAbsNamesWhatTheKernelOpens`, `TestDotDotLeavesTheFolderThatALinkLeadsTo`, `TestATaskFileSendsWhatItsPathsMean`.

**Cost** One `lstat` for each `..`.
