# 7204 and 5460: a site's bar changed answers, and used up tries

**Found by** an independent model tester, with two sites of which one had `--network grid-only`.

**How they showed.** `curl -s URL | wc -l` committed 3 at one site and 0 at the other. A program that did heed the refusal failed in 22 of 24 jobs, while the other site ran it well.

**Cause.** The fence answered `EACCES` and told nobody. And a job avoided a site only after three failures there, which are all its tries.

**Fix.** The fence tells the pilot before it answers, whether or not the job is traced. The run ends with a new cause, `CAUSE_BARRED`, which costs no try and blames no pilot, and the job then prefers every other site.
It does the same after two tries at one site, whatever failed there, unless the second saved more than the first.
The first version lacked that condition, and a simulated night of jobs that crash twice between saves took 47 s in place of 40, since each moved for its last try.
[What counts as a bar](../what-counts-as-a-bar.md) has the choices.

**Tests.** `job.TestARunThatHasMetItsSitesBarIsNotKept`, two stories in `retry/testdata/faults.txt`, `state.TestASiteThatIsAvoidedAsAWholeComesAfterEveryOther`, and the pilot's two tests of confinement.

**Costs.** A program that only tries an address, and would do as well without it, no longer runs at a site that bars it. A job that fails everywhere waits for another site for its last try, for up to 240 leases.
In the table of nights, which has one seed for each, 17 rows changed. Their finish over the bound moved by -0.11 to +0.18, and by +0.02 on average, so the rule probably costs a little.
Untried, and cheaper: let the last try run at the same site, and do not count it if it fails there while another site fits.
The new cause is logged only once every matchmaker knows it.

**For UDP, one more way was designed, and not built.** The fence could hand out a real socket that is shut for writing and drops all that comes, and answer its `connect` without making it.
glibc's sorting of addresses would then be harmless, while any send or `bind` gives the socket a port, which the fence can see before the run commits. But the fence must then keep every such socket open until the run ends,
and a site's bar would rest on `shutdown` in place of a filter. That needs a tester of its own. To tell glibc's call by its return address would fail Go, Java and gRPC, which do the same.

**Still open.** A confined program is refused a UDP socket by a filter, unseen (`job.TestARunThatIsRefusedADatagramSocket`). And a site that only fails a task's jobs is still given its new ones.
