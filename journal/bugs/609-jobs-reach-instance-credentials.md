# Jobs on EC2 could reach the instance's credentials

**Found by** an independent model tester of the known limits, by reading.

**How it showed.** It was never run: jobs share the machine's network, and the metadata service answers any local process.

**Cause.** Nothing told a job's connections from the pilot's, which needs that service for its notice.

**Fix.** The user data adds a routing rule that prohibits the service's two addresses to `nobody`, as whom a root pilot's jobs run. If that fails, no pilot starts. Such a rule was tried on a documentation address in a private network, and never on EC2. Still open: pilots on clouds that the `ec2` back end did not start, and jobs that are not isolated.

**Test.** `TestAnInstanceStartsItsPilotOnlyOnceJobsAreKeptFromItsMetadata`.

**Cost.** The image needs iproute2, and jobs can no longer use the instance's role.
