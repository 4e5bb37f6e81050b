# Journal

One entry for each design decision: the problem, the options with their numbers, the choice, and what failed. An entry speaks of the code
as it was then; [names](names.md) says what has been renamed since. The [manual](../README.md#documents) describes tess as it is.

[`bugs/`](bugs) has a file for each cause of a bug that was fixed: who found it, how it showed, the fix, its test and its cost.
Many entries end with the exact rules and thresholds of release 0.7, which the manual leaves out. The [full notes of earlier releases](releases-to-0.6.md) are here too.

## Scheduling

- [The baseline](baseline.md)
- [Matching without scans](matching.md)
- [Displacing jobs that save](displacing.md)
- [Planning the links](planner.md)
- [A planner built on one plan](planner-rewrite.md)
- [Three factorial trials of the planner](planner-trials.md)
- [When to cut a job](pieces-planning.md)
- [Where a link gets its bytes](sources.md)
- [Refetching less: whole jobs, and waiting for a lull](frugal.md)
- [Keeping P4 when the caches are too small](refetch.md)
- [Not evicting bound jobs' blocks](pins.md)
- [Pricing steady cores, and two other causes of bad nights](steady-cores.md)
- [Long unsaved runs on reclaimable machines](exposed-runs.md)
- [Priorities among one user's tasks](priority.md)
- [One vector for cores, memory and disk](resource-vector.md)
- [Planning by sets of blocks](block-sets.md)
- [Placing data by day](placing-by-day.md)
- [A price for each scarce thing](prices.md)
- [A budget that follows the plan](shared-budget.md)
- [Stragglers](stragglers.md)
- [What ends the heavy night](heavy-tail.md)
- [The heavy night at full size](full-size.md)
- [Late regions, and what medium tasks wait for](late-regions.md)
- [Where the time goes](where-the-time-goes.md): the night at full size, and on many machines
- [One turn for each task](turns.md)
- [Long jobs first: forecasts, speeds and races](long-jobs-first.md)
- [Small stampedes, and why insuring long jobs failed](last-jobs.md)
- [Reading once for many jobs](kept-inputs.md)
- [Learning what caches and sites deliver](read-rates.md)
- [Second copies, and idle links](second-copies.md)
- [Planning for programs that their pilots save](auto-save-planning.md)
- [Where the links' night ends, and solving the placement each minute](links-end.md)
- [What is left of the night](what-is-left-of-the-night.md): ordering long jobs by their peril, insuring them, and what each fault costs
- [Links that stood idle after an election](idle-links-after-an-election.md)
- [Parked outputs after a cut, and writers on thin links](parked-outputs.md)
- [What a piece really costs](what-a-piece-costs.md)
- [Three rules for the scheduler](three-rules.md)
- [The tail, traced job by job](the-tail.md)

## The queue and the matchmakers

- [The queue's layout: a byte for each job, and readers that never touch memory](queue-layout.md)
- [The queue's timers run on its own age](queue-time.md)
- [Pieces in the log](pieces-in-the-log.md)
- [Chains that wait on the grid](chains.md)
- [A merge is one task whose jobs wait for each other](merge-trees.md)
- [When two listings are the same file](shared-entries.md)
- [Who ran where, and usage, outside the log](visits.md)
- [Overload: read a request at once, or refuse it](overload.md)
- [What one caller can cost the leader](request-memory.md)
- [250,000 pilots on one loop](control-plane.md)
- [What a commit costs the leader](leader-speed.md)
- [When is a region back?](region-return.md)
- [A member that returns with an old or empty disk](gate.md)
- [Matchmakers on slow and rotten disks](bad-disks.md)
- [Failover on a starved host](starved-failover.md)
- [What `tess grid --check` may rest on](grid-check.md)
- [Keeping faith with the first release](upgrades.md)
- [Tokens: one HMAC key per audience](tokens.md)
- [The stores keep the log's tail](log-tail.md)
- [One user's 400,000 tasks](many-tasks.md)
- [One judge for failed attempts](retry-policy.md)
- [Which old releases may run beside this one](old-peers.md)
- [Several live attempts of the same steps](racing-in-the-log.md)
- [Demoting members that have long been silent](demotion.md)
- [Datasets that a group keeps](group-datasets.md)
- [Progress, and the time left](progress.md)
- [Reusing steps](reuse.md)
- [A leader with a slow link](slow-leader.md)
- [A region's stock, and reports that outlive the centre](stock.md)
- [One rule for the log's copy](log-rule.md)
- [The stores answer for silent matchmakers](testimony.md)
- [Catching up with a large state](catching-up.md)
- [Leases and bindings on a thin link](thin-links.md)
- [A server can do only what the leader has granted it](granted-rights.md)
- [Seeds that do not repeat](seeds.md)
- [Old tasks' records move to the stores](old-tasks.md)
- [Sites renew their tokens, and changes leave a trail](token-renewal.md)
- [Recording where the hours went](hours.md)
- [A history is given up only on proof](history-on-proof.md)

## Caches, origins and stores

- [Ownership: readers may go anywhere, and caches decide who fetches](cache-ownership.md)
- [The cache's disk: a file per segment, and an index that is only a hint](cache-disk.md)
- [Sealed blocks: encrypt once, not for every reader](sealed-blocks.md)
- [The cache's window on the link, and the operator's cap](link-window.md)
- [What a full link does to timeouts, samples and windows](full-links.md)
- [The CPU of a replayed night, and its gap from the model](replay-cpu.md)
- [Lending: a cache answers another as an origin would](lending.md)
- [When an origin condemns a replica](origin.md)
- [Reading the archive once, and waiting for slow files](slow-archives.md)
- [How a store lays objects on its disk](store-layout.md)
- [How stores know what to repair, and which of them is frozen](store-repair.md)
- [One detector of silence, and one list of failed servers](liveness.md)
- [Moving bytes across 150 ms](distance.md)
- [Absence is never proof](absence.md)
- [One file under two names](equal-inputs.md)
- [Repair, its reserve, and surplus copies](surplus-copies.md)
- [Rationing the stores' last room](rationing.md)
- [Turns at the disk](disk-turns.md)
- [Processor time on the way from an origin to a job](byte-path.md)
- [A cache on many disks, hard disks and flash](cache-disks.md)
- [Delivering outputs](delivery.md)
- [Finding a file's columns, and staging only those](finding-columns.md)
- [Stores in regions](regional-stores.md)
- [A cache at a site](site-cache.md)
- [Blocks of 16 KiB](small-blocks.md)
- [One store, many disks](store-disks.md)
- [Uploads in turn, and late ones twice](uploads-in-turn.md)
- [The stores' CPU for a gigabyte](store-cpu.md)
- [Caches that are cut off from a source](cut-off-caches.md)
- [Reaching grid storage](grid-storage.md)
- [Hashing ahead of need](hashing-ahead.md)
- [Slow is no worse than dead](slow-parts.md)
- [Moving copies off nearly full stores](store-relief.md)
- [A store exists only once it has been made](made-stores.md)
- [An output commits only when two sites hold it](two-sites.md)
- [Three copies, and a scrub of a week](three-copies.md)
- [Custody ends at a verified delivery](custody.md)
- [Trees by day](trees-by-day.md)
- [Plain blocks, encrypted once](plain-blocks.md)
- [Storing each piece of a save once, and sealing it](saves-once.md)
- [Filling links while caches serve](links-while-caches-serve.md)
- [A delivery counts only where it was done](moves.md)
- [Who has a say in a file's hash](who-has-a-say.md)
- [Whose folder it is](whose-folder.md)
- [Who has taken a file over](takers.md)

## Pilots and jobs

- [Isolation: a cell that is used again](cells.md)
- [Saves: what a signal may cost a job](saves.md)
- [What a piece leaves for the merge](parts.md)
- [One copy of an input for a machine](shared-inputs.md)
- [Whose fault an unexplained error is](blame.md)
- [Why tests of saves failed on two busy cores](job-priority.md)
- [An idle pilot's memory](idle-pilot.md)
- [How a factory keeps its limits, and how full its pilots are](factory.md)
- [Ranges of entries](entries.md)
- [Programs that stay up, and tess.map](stay-up.md)
- [Jobs are traced](tracing.md)
- [The supervisor connects for its programs](metadata-fence.md)
- [Mounts are shown whole](mounts.md)
- [Locks on folders that machines share](shared-folders.md)
- [A file's other objects, which every range would count](copied-trees.md)
- [Sparse reads against a local disk](fetching-ahead.md)
- [The tracer finishes the calls that it cuts short](finished-calls.md)
- [Learning which columns a task reads](learning-columns.md)
- [A small range is tried whole](small-ranges.md)
- [One rule for HTTP, xroot and files](three-ways.md)
- [GPUs: device files in the sandbox, and the batch system's word](gpus.md)
- [What a trivial job costs](cost-of-a-job.md)
- [What a command costs](cost-of-a-command.md)
- [Back ends for the sites that had none](back-ends.md)
- [How a pilot gets its program](releases.md)
- [What operators see](monitoring.md)
- [A million pilots, and large commands](million-pilots.md)
- [A new leader over half a million jobs](new-leader.md)
- [What makes two files friends](friends.md)
- [What `--reuse` does with a job's number](job-number.md)
- [The logs of resumed and cancelled jobs](kept-logs.md)
- [Waits that an ignored signal interrupts](ignored-signals.md)
- [What a job can reach through its pilot's account](account-secrets.md)
- [Which of a cloud's words are notice](cloud-notices.md)
- [Pilots that the factory could not see, or took for waiting](batch-states.md)
- [Checking only what a run has used](checking-what-was-used.md)
- [Saving unmodified programs](saving-unmodified-programs.md)
- [Confining jobs: ranges, the grid only, and pinned cores](confinement.md)
- [A downtime is the end of a pilot's time](downtimes.md)
- [One walk for every name](one-walk-for-every-name.md)
- [What counts as meeting a site's bar](what-counts-as-a-bar.md)

## Commands and clients

- [Software by content](software.md)
- [Values in shell scripts, and what a job keeps](shell-values.md)
- [HTCondor submit files run through a script](htcondor-files.md)
- [Fetching many jobs' outputs](fetching-outputs.md)
- [The web page is a client](web-page.md)
- [A bundle records where its files came from](sending-again.md)
- [How tess.map knows that a job computed what the caller would have](map-checks.md)
- [Repeating a failed step](failed-step.md)
- [An answer that sharpens](partial-results.md)
- [The wheel, futures, law and coffea](python-tools.md)
- [Metadata, seeds and second inputs](second-inputs.md)
- [Every value of a map says how it is joined](declared-joins.md)
- [Randomness comes from a seed that the call is given](randomness.md)
- [One way in, and one comparison with the session](one-comparison.md)
- [Sending a function, or running the script again](script-again.md)
- [No command prints a secret](secrets-in-output.md)
- [One device flow for logins](device-flow.md)
- [From an edit to its plot: pools](pool.md)
- [A client for laptops: macOS and `tess://`](laptops.md)
- [Selecting tasks by name](campaigns.md)
- [Skims from Python, and Parquet](skims.md)
- [A map has one verdict](one-verdict.md)

## Testing and measuring

- [The replay: judging the grid from outside](replay.md)
- [Replaying steps](replaying-steps.md)
- [Getting to the first night, and onto separate machines](first-night.md)
- [Separate machines against virtual time](machines.md)
- [The heavy night on separate machines](heavy-machines.md)
- [Lossy links, power cuts and moving programs, on separate machines](lossy-machines.md)
- [Hunting flaky tests](flaky-tests.md)
- [What the testers of 0.7.0 and its fixes found](finds.md)
- [From one job's exit to the next one's start](turnover.md)
- [Checking the promises under load](promises.md)
- [Where the promises fall short of the first aims](aims-and-promises.md)
- [What the checker's warnings were](warnings.md)
- [Figures up to release 0.4](figures-0.4.md)
- [Figures from releases 0.5 to 0.7](figures-0.7.md)
- [Checking what users and operators do while nodes fail](users-check.md)
- [The test suite on two cores, and the faults that overlap found](test-suite.md)
- [The heavy night: its scenarios, its model, and where its time goes](heavy-night.md)
- [Why the heavy night's bounds hold](bounds.md)
- [The model against real processes](model-check.md)
- [A real peer runs the night](peer-night.md)
- [Twelve nights beside a mended peer](peer-twelve-nights.md)
- [The independent check of release 0.7](promises-0.7.md)
- [The exceptions to P4 and P6](promise-exceptions.md)
- [An independent check of columns, streams and caches](promises-columns.md)
- [An independent check of the promises about outputs](promises-outputs.md)
- [An independent check of cuts, outages, demotion, slow servers and the upgrade](cuts-check.md)
- [An independent check of a whole analysis](analysis-check.md)
- [The real night](real-night.md)
- [A small night of real programs](real-programs.md)
- [Why real spreads of job lengths cost a sixth of the bound](real-spreads.md)
- [Fifty everyday functions, by someone who had read only the manual](fifty-functions.md)
- [The real servers run in virtual time](virtual-time.md)
- [Checking the promises of 0.9](promises-0.9.md)
- [What the rules of 0.9 cost](cost-of-0.9.md)
- [The cost of waking cores](waking-cores.md)
- [Trying to get a wrong answer from saves](testing-saves.md)
- [What should we buy?](what-to-buy.md)
- [The tail, the time of a match and a long cut, on many machines](tail-on-machines.md)
- The load at which each role gives way: [the leader](limits-leader.md), [a relay](limits-relay.md), [a cache](limits-cache.md), [an origin](limits-origin.md), [a store](limits-store.md) and [a factory](limits-factory.md)

## The code

- [Names and folders](names.md)
- [Guides that a newcomer can follow](manual.md)
- [Exact rules that the manual of 0.9 leaves out](exact-rules.md)
- [One attempt, in packages that do not know it](job-packages.md)
- [The dispatcher's parts](dispatcher-parts.md)
