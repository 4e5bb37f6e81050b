# Two machines of one name could write one server's folder

**Found by** an independent model reviewer of the journal, by reading.

**How it showed.** A test shows a second server taking the folder of a paused one, on a shared file system whose locks reach no other machine.

**Cause.** A silent holder with this host's name was taken for this machine before a restart.

**Fix.** The lock's mark also names the machine, and only a holder that is known to have been on this one is displaced. The name is a hash of `/etc/machine-id` if that lies on a local disk, and otherwise of the kernel's boot and the container.
The first fix let a holder with no such name be displaced, which left the bug in containers and on machines with no disk. Clones that share both a host name and a machine id on disk are one machine to tess.

**Test.** `TestAPausedServerOnAHostOfTheSameNameIsNotTakenForDead`, `TestAPausedServerInAContainerOfTheSameNameIsNotTakenForDead`.

**Cost.** Only on a shared file system: after a crash of a machine with no disk or of a container's host, or once a machine has been installed again, the old mark must be removed, as the message says. The mark's name has one more field, which older releases ignore.
