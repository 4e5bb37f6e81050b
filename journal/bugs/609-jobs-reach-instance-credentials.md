# Jobs on EC2 could reach the instance's credentials

**Found by** an independent model tester of the known limits, by reading.

**How it showed.** It was never run: jobs share the machine's network, and the metadata service answers any local process.

**Cause.** Nothing told a job's connections from the pilot's, which needs that service for its notice.

**Fix.** The user data adds a routing rule that prohibits the service's two addresses to `nobody`, as whom a root pilot's jobs run. If that fails, no pilot starts. Such a rule was tried on a documentation address in a private network, and never on EC2. Still open: pilots on clouds that the `ec2` back end did not start, and jobs that are not isolated.

**Attempts that failed,** on a documentation address in a private network. The pilot adding that rule itself: an ordinary account gets `Operation not permitted`, from a user namespace too. A network namespace for the job: it has only loopback, so jobs lose every server, and joining it to the host's takes root or a network stack in user space. By reading, seccomp cannot see an address, Landlock knows only ports, and the service's is 80. Without namespaces a job has the pilot's account and can do whatever that can, so no rule tells them apart. Not tried: a root pilot changing the routing of a machine that tess did not start, which would also bind its other users of `nobody`.

**Since 0.7.** [The supervisor makes each connection](../metadata-fence.md), on any pilot that isolates its jobs, and the routing rule has gone (`TestAJobReachesNeitherTheMetadataServiceNorWhatIsBarred`).

**No silent fallback.** A pilot that cannot raise the fence now exits, unless its site gives `--lend-metadata` or `--allow-unguarded`. Jobs that are not isolated are fenced too (`TestAProgramThatIsNotIsolatedIsFencedToo`), and with `--cloud` their pilot is refused.

**Still open.** Without `--cloud`, such a job can on purpose have another process of its account connect, or [close its memory](4732-undumpable-process-could-not-connect.md). It has all that account's rights, so no rule tells it from the pilot. `TestAJobThatIsNotIsolatedHasAnotherProcessConnect` is expected to fail.

**Since 0.9.** Such a pilot [refuses to start](../account-secrets.md) unless its site has said that jobs may reach the service.
