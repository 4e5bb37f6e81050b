# Two machines of one name could write one server's folder

**Found by** an independent model reviewer of the journal, by reading.

**How it showed.** A test shows a second server taking the folder of a paused one, on a shared file system whose locks reach no other machine.

**Cause.** A silent holder with this host's name was taken for this machine before a restart.

**Fix.** The lock's mark also has a hash of `/etc/machine-id`, if that lies on a local disk. A holder with another is never displaced.

**Open** for containers, machines with no disk, and clones with one id. Nothing there tells a paused namesake from this machine's last start, and to refuse both would stop every unattended restart after a crash.

**Test.** `TestAPausedServerOnAHostOfTheSameNameIsNotTakenForDead`. `TestAPausedServerInAContainerOfTheSameNameIsNotTakenForDead` is expected to fail.

**Cost.** After a crashed machine has been installed again, the old mark must be removed, as the message says. The mark's name has one more field, which older releases ignore.
