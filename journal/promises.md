# Checking the promises under load

The replay and its checker were written by a model that wrote none of the product, from the promises' wording and the public API.
`docs/reference/promises.md` lists what is checked. This is what the checks found, and where they themselves were wrong.

## Found in the product

| Seen | Cause | Fix |
|---|---|---|
| P4 broke in 5 of the baseline's 30 runs, by up to 4.2 times (`baseline.md`). | A cache kept the window that it had measured while being warmed over an unlimited link. On the slow link, hundreds of fetches then timed out and were sent again. The replay's warming provoked it, but any link that slows down would. | `ddc25e9`. The same scenario, seed and policy then gave 1.000 in every region, and finished. |
| With too little CPU, a night stopped for good: at most a dozen commits in 110 s on several machines. | Timeouts caused reconnections, takeovers and staging again, which took more CPU. | Back-offs in pilots, and `e323e65` in caches. |
| Sound jobs lost tries: 35 attempts in one small night. | The signal for a save reached a restarted program before it had a handler. | `13a024e` |
| P6 broke in a full-size night on a quiet machine: 7 of 685 interruptions cost up to two intervals. | In the rush at time 0, some 540 programs were killed by their first save signal and rerun with twice the interval. Only an exit 85 reset that, so those that save on a signal kept it for life. Small nights have no such rush. | `13678f8`: the first save restores the interval. The next full-size night had 1 in 680, lost within its one longer interval. |
| 7 to 18 sound jobs failed in each of the first 12 runs of the final check. | The machine was so short of CPU that programs took over 2 s to start. Killed by the signal to save, they were blamed for having no handler. | `3b0db46`: 30 s to start, and no `--save-signal` meanwhile for a program without a handler. |
| A link ran at a third to two thirds of its rate while its region's slots were stalled. | Each cache kept to its own share of the cap. | `9fe4d2d` |

A wrong guess about the first: that a slow transfer looked silent only because TLS delivers 16 kB at a time. The trouble was how many transfers there were.

## The check of the first release

`faults` seeds 1001 to 1020 and `storm` 1001 to 1004, all new, twelve at a time on 32 cores. That was meant to save time, and put the load
average near 1,000, which found the last bug above. On `6b3f270` the first twelve all failed for that one reason, and the others were
stopped. On `3b0db46`, with the same seeds and settings, all 24 passed, with 20,204 commits. The first attempt had the test suite running
beside it and the second did not.

In those runs 25 of 2,629 interruptions cost more than one save, up to 8 s at an interval of 0.6 s. Of the three worst, two
programs had been asked to save too seldom or never, so their pilots were presumably starved. The third had saved 14 times, moved to
another region with no fault near, and began again from nothing. Whether its saves never reached a cache, or loading them timed out, is not known.

Reading the loader showed one way for that to happen: any one cache's answer ended the search, even an empty cache's while both keepers
were slow. `15476e8` asks again when enough caches are silent to hide a save. Twenty new seeds followed; `docs/reference/promises.md` has the totals.
Six with room on the machine had no overrun. Fourteen at once, a heavier load than before, had 5% against the earlier 1%, so that cause was not
the main one. The guess was that starved pilots ask for and store saves late, while their programs only sleep and so keep pace.
That was one cause of three; `saves.md` has them.

## Found in the checks

No limit, seed or workload was changed to make a run pass. The checker did change, and a second model read each change:

| Change | Why |
|---|---|
| P4 became stricter (`e0209d6`). | An origin's fault had excused refetches of any block. The five fault histories recorded until then still passed. |
| Executions end at their pilot's kill (`5b17101`), and work done after a pause is not counted as lost (`e884647`). | Both had been reported as lost saves. |
| Two caches failing one just after the other excuse a lost save (`5876d75`). | Both copies were gone, which P6 does not cover. The reader found this too loose, since long-dead caches counted; `fa8d741` tightened it. |

The lease in replays went from 1 s to 2 s (`4804225`), because of the collapse above and not of a failed check.

`faults` lets the faults of one kind take turns, so `storm` was added to strike two matchmakers, a store, both origins, a region's relays and a
region's caches at once.

## Scenarios that the generator would not write

The runs of `faults` and `storm` above all shared the generator's habits: every fault is undone, a corrupted
matchmaker is wiped soon after, and no pilot is corrupted. A second model, which wrote neither product nor generator, wrote 25 small scenarios from the
folder format alone: odd names and sizes, faults that never end, long outages, 150 ms links, one cache, tiny caches, flapping nodes, moves
between regions. Three broke the first release.

| Scenario | Seen | Fix |
|---|---|---|
| `corrupt` on pilots | 6 of 92 jobs committed a wrong result: inputs were verified only on arrival. The docs had excluded this fault, which was no fix. | `15d94a0` |
| All of a region's caches die, or freeze, for good | 8 of 252 jobs were still running, stalled, 68 leases later, beside idle regions. | `2bc2646` |
| Two leaders' disks are corrupted 9 s apart, and a third leader restarts | The first two exited at each start. The third then waited at the gate for them, so there was never a leader again. | `1f363e2` |

`cmd/tessbench/unrepaired_test.go` has all three faults in one folder. On the first release it shows the first two, as timing allows; the third has its own test in `replica`.
`cmd/tessbench/testdata/hardships.py` writes most of the 25, merged into eleven.

One more broke P4's 1.3, with 1.65: caches of 12 MB under 12 slots that read random pairs of forty 1 MB files. The running jobs' inputs alone filled the
cache, so it is stated as a limit. One-file jobs over 96 MB, with 20 MB in each of four regions, gave 1.04.

## What the checker had been excusing

| Excuse | Why it was too wide | Now |
|---|---|---|
| P6: any loss, if the pilot had been partitioned during the attempt or two caches had failed near its end | A partition that had long healed, or caches that restarted with their disks, excused a whole job. Its last three changes had each patched one case. | `f7f88b7` walks back to the last moment at which a save was sure to be stored and found again, and excuses only the work since. |
| P2: a commit by an attempt that had one later rival, taken for a race | The scheduler never races, so this was exactly the stale commit that P2 forbids. | Any later binding makes the winner stale. |
| P4: a warm or borrowed block that came again counted as distinct | A cache that dropped what it had would pass. | `ff6d3ba`, in regions under 80% full. |

The first mattered. Six runs of the first release had no overrun by the old rule and two by the new. One was a job that had saved 19 times and began again from
nothing, 7 s after its region's partition had healed. The other two rules found nothing in the product.

A wrong guess: that P4's 30% allowance hid refetches, since generated nights always fill their caches. In three runs of `faults`, the bytes that no fault explained were 0 to 3% in each of 18 regions.

## Planted bugs

Spoiled histories show that the checker reads a history rightly, not that a replay would record the breach. So each of these was built into `tess` and replayed with `--tess`.

| | Bug | Caught by |
|---|---|---|
| P1 | Every other task's key is not stored | `faults`: 22 repeats made a second task |
| P2 | Stores never repair | **Not by `faults`**, on a seed that drew the same store for all three disk faults. With each store wiped or rolled back in turn: 543 of 961 outputs lost. |
| P3 | The reader flips a bit in one block in 2,000 | `faults`: 6 wrong answers |
| P4 | A cache keeps only 6 MiB | **Not by `faults`**, whose small caches were full anyway and so had the 30%. With roomy caches: all three regions. |
| P5 | No `Retry-After` | `faults`: 569 refusals |
| P6 | One job in four ignores its checkpoints | `faults`: 12 of 73 interruptions, against 0 or 1 in the other runs |

So `faults` alone is a weak check of repair and of P4's "once", and the full check includes `stores-in-turn` and `roomy`. No stale commit was planted; only a spoiled history shows that check.

## The check of the second release

Commit `19f578b`, on a 32-core AMD EPYC virtual machine, with seeds that had not been run before. No run was repeated or left out. Generated
scenarios were at `--scale 0.12 --regions 6 --length 0.5`, replayed with `--exit-on-save 10 --max-queued 300`. The machine was saturated in every run.

| | `faults` 3001 to 3020 and `storm` 3001 to 3004, twelve at once | `faults` 3021 to 3028, eight on 14 cores | `hardships.py`, seed 3000, eleven on 18 cores |
|---|---|---|---|
| A sleeper woke late by, at p99 | 141 to 229 ms | 207 to 318 ms | 32 to 75 ms |
| Violations of P1 to P5, counts or cache sizes | 0 | 0 | 0 |
| Jobs committed | 19,794 | 6,704 | 3,127 |
| Stale results rejected | 159 | 132 | 66 |
| Submissions refused with a time | 30,336 | 13,813 | no limit set |
| Tries charged to sound jobs | 0 | 0 | 0 |
| Interruptions; moves by the scheduler | 3,147; 5,285 | 1,410; 1,209 | 382; 434 |
| Those that broke P6 | 0 | 0 | 0 |
| Those that cost more than a save, within P6's limits | 309 | 105 | 42 |

In the first column, nearly all of the last row followed a fault of a whole region, which takes its checkpoints with it. On the most starved machine leaders
were often replaced, commits paused for up to 10 s, and the replay twice found no leader to strike.

The test of users passed on six seeds. So there was no violation, and no overrun of P6 in 11,867 interruptions and moves.
The first release had 74 overruns in 1,489 under a like load, by a looser rule.

Zero overruns could mean only that the excuses are wide, so the losses were sorted a second way, without the checker. In the 24 main runs, 304 losses exceeded
1 s, and 296 of them came within 5 s of a fault of the whole region that the job left or went to. That is P6's stated limit, and a real cost: checkpoints stay in their region, so a
region that is reclaimed with its caches takes its jobs back to their start. 42 of the 304 were jobs that the scheduler had just moved. Waiting for the region, or keeping a copy
outside it, was not tried.

Changes that the product's authors made to the instrument, each read by the model that ran the check:

| Change | Why it hides nothing |
|---|---|
| A killed job's last sleep is read from the kernel (`e5a5b4a`). | Pilots now stop programs, and a stopped one had been taken to sleep on. If the reading fails, the sleep counts in full. |
| An attempt that starts after it was replaced is passed over (`bd6f6bb`). | The attempt before it is judged against the real successor, which it had not been. |
| A link makes up 50 ms of a late wake-up (`2252316`). | It never passes its rate over time. It does speed up replays on a busy machine, so compare commits with one `tessbench`. |

That model's own changes were read by the author of the pilot's saves, who found one case that had become looser: a cache that the next pilot could not reach for any
instant of its load excused everything. It must now have been away for half of the load, for a lease, or still at its end. The first two conditions alone made one
overrun in the 43 histories, a job whose old region was killed 1 s into a load of 1.75 s and stayed down. That is the stated limit, so the third was added.

### The repeat was not clean

Commit `ecff71d`, with the same settings and new seeds: `faults` 4001 to 4010 and `storm` 4001 and 4002, twelve at once and saturated; then `hardships.py` 4000,
with room. There was no violation of P1 to P5 in 13,229 commits, and no try was charged. The test of users passed on seeds 4001 to 4006.

**The checker counted 6 of 6,063 interruptions and moves as breaking P6**, beside 130 within its limits:

| Cases | What happened |
|---|---|
| 4 | The job's old region had been killed and restarted, and its caches still refused connections. The pilot gave up at once and began again. |
| 1 | Both caches with the save died for good, after another attempt had loaded it and before that one had saved. |
| 1 | 1.6 intervals were lost on the saturated machine, soon after one cache had restarted and behind a partition. The cause is not known. |

The first five are the stated limit of caches that cannot be reached at the resume. The last may be a breach.

The checker was left as it was.
It gives a restarted cache a quarter of a lease to serve, which a starved machine exceeded, and it looks for a save only in the last attempt's region. Widening either
after seeing the result would have hidden a real weakness: when caches refuse connections, the loader spends its three rounds without a pause. Those four jobs
had 9 to 14 s between their binding and their start, and their caches were restarted within the first 1.2 s of it.

`de717a1` makes the loader wait out its rounds. The same seeds were then run once more; `docs/reference/promises.md` has the result. The four did not recur, nor did the unexplained one.
But sleepers woke 74 to 92 ms late, against 156 to 194 before, so that run alone does not prove the fix; `checkpoint.TestALoadWaitsForCachesThatAreRestarting` holds it.

## Small caches: which nights may be held to 1.3

The 1.65 above had been written down as a limit, with the reason that the running jobs' inputs filled the cache. That was no excuse: a scheduler
may run fewer jobs, or other ones. But some workloads do defeat every schedule, such as one user who goes round a dataset larger than all caches, one task at a time. So a
night counts only with a witness. `small_caches.py` runs each through a greedy scheduler of 60 lines, written by a model that had not read the planner. It knows only the
jobs that have arrived, uses three quarters of the caches, borrows nothing, and never evicts a bound job's blocks. It ignores faults, and takes a region's caches as one pool.

Seed 1, on `93736d9`, one run each:

| Night | Witness: origin over distinct bytes | tess | Witness: end, s | tess |
|---|---|---|---|---|
| `mixed`: one or two of forty files, some streamed, half arriving later | 1.00 | **1.62** | 53 | 51 |
| `reclaimed`: long jobs, large checkpoints, pilots that come and go | 1.00 | **1.82** | 65 | 71 |
| `sparse`: overlapping parts of large files | 1.00 | 1.22 | 44 | 110 |
| `pairs`: 120 random pairs of forty files | 1.09 | 1.12 | 67 | 32 |
| `dense`: 220 pairs | 1.18 | 1.07 | 104 | 35 |
| `giants`, `scattered`, `splits`, `late`, `popular`, `lopsided` | 1.00 | 1.00 to 1.10 | | |

A wrong guess: that random pairs were the hard part. With all jobs there at the start, tess stayed under 1.13, and on `dense` it beat the witness. The earlier case
came back only in `mixed`, which also has late arrivals, streaming and reclaims. [The planner's journal](refetch.md) has what was done about it.

"Blocks of bound jobs are not evicted" had no check. From outside, an eviction shows only when the block comes again, and then the question is whether the region
had it at some moment since which a reader has always been bound. Two things show that it had: the block was sent in that time, or a program whose inputs are staged started.
Without the second, every job that is bound warm would be missed. On `93736d9` the check found 0.8 MB in each of two regions of `reclaimed`, and up to 0.6 MB in `sparse` and `mixed`.

On the redesign (`ebba1c4`), `mixed` gave 1.03 and `reclaimed` 1.01, on another seed. None of 44 replays failed. They included 20 nights whose whole shape was drawn, late arrivals in one or two
regions, wide and parked jobs, and wrong estimates; the worst without a fault of the caches was 1.16. But two passed only by the checker's 2%, so their evictions were read one by one. Streamed files were not
pinned at binding, and checkpoints had grown into a cache full of pins. The second came 0.75 s after a leader's death, and was first blamed on that. `c22bf53` fixes both.

## Faults that pile up

The test of users broke one node at a time and never filled a disk. A second one gives each node a tmpfs, shrinks that to what it holds, and has a node
of every role failing at once. Its first dozen seeds found these, none of which lost data or gave a wrong answer:

| Seen | Fix |
|---|---|
| A matchmaker with a deleted table or manifest exited at every start, since only a bad checksum counted as damage. Once another member restarted, there was never a leader again. | `4578dda` |
| A damaged matchmaker that started on a full disk hung for good, with the same result. | `4578dda`, `346dc84` |
| Stores panicked on a disk that something else had filled. After a kill they also reported removed objects as having no good copy. | `af49bf8` |
| A pilot that started on a full disk lent no disk for the rest of its life. | `4a64156` |
| A job that had met a fault on one pilot waited for ever beside it, since the region's other pilots counted as alternatives though it did not fit them. | `ebba1c4` |

Replays with any action on any kind of target (`anything` in `hardships.py`, 18 seeds) found nothing. The faults that the scenario format can express had been worked over
already; the ones it cannot had not.

## Changes to the checks in the third round

| Change | Why | Second reader |
|---|---|---|
| No brief cut during a load excuses a lost save (`e7eefe2`). | It had lacked a second reading. It is stricter than its parent in every case, but still excused caches that died in the last instant of a load. | The model that ran this round's check |
| A cache counts as missed only after 2.4 s away (`45d9fc9`). | The loader now waits at least 3 s. This closes that case. The first reader saw that it was looser at a lease of 60 s, so `3cd567c` keeps the old conditions too. | The planner's author, and the pilot's |
| A save is looked for in the attempt that made it (`555463b`). | An attempt that was lost before it could store a save had been taken to leave one in its region. This one is looser, for that case only: not if the attempt worked 1.25 intervals, or saved on notice. A resumed job now stores its save again at once, and a replay would not show if that broke; a test of `job` does. | The same two |
| Bound jobs' blocks (`bdbacf6`). | New. It lets 2% pass, and leaves out jobs of 75 to 95% of a cache, which the product pins. | The same two |
| No node may stop by itself in the test of users. | A damaged matchmaker no longer needs an operator. | None: it only removes an allowance |

The product's authors replaced two tests of checkpoints that asserted the old behaviour (`5b777b6`), took racing out of the queue's tests (`188be73`) and added a fault to the simulation
(`6f1eeac`). The model that ran the check read each, and found every old assertion kept or made stricter, apart from the two behaviours that changed on purpose: a first save now waits for a
frozen second cache, and a full cache refuses new jobs' saves instead of dropping running jobs'.

## The third check

The first attempt, on `2ffddb7`, failed in two ways. Neither broke P1 to P5 or charged a try.

**P6.** `faults` 9001 to 9020 and `storm` 9001 to 9004, twelve at once, had five overruns in 13,496 interruptions and moves: 0.75 to 0.86 s lost at an interval of 0.6 s, with sleepers
195 to 268 ms late. No cache had failed near any. They fit a sandbox that stops its program late, which was already a stated limit, but no log proves that. The checker was left alone, and `44c70ed` makes a
late machine save earlier. The three seeds with overruns and 22 new ones then had none in 15,157, with sleepers later still.

That fix seems to have a price on a starved machine, where more saves make it later yet. Those three nights took 361 to 368 s against 304 to 322. `reclaim-wave` 9003 took 340 s against 254, with
48% more CPU in pilots and jobs. Each is one run beside different neighbours, so this is a suspicion and not a measurement.

`82f6a7b` then took no margin until the pilot is an eighth of an interval late. The overruns came back: 3 in 13,401, on `faults` 9015 and 9041, at 0.79 to 0.88 s. Sleepers were later than in either earlier run,
290 to 411 ms, and the same three nights took 391 to 405 s. So the host was slowing as the runs went on, which undoes the suspicion above, and these runs cannot say whether the smaller margin or the slower host brought the overruns back.

**One night did not end in time.** The 26 small-cache nights and 12 hardships were first run all at once. Each went at about a third of its pace, with links a quarter to a third busy in the two that were looked at, and `sparse` 9001 had committed 147 of 166 jobs at
its limit. The batching was wrong, and it also made the faults strike before much was running. It was changed to thirteen at a time, which the planner's author checked; that night's folder and limit stayed. It then ended at
124 s of 149. That is still 3.3 times the witness's time: tess is slow on sparse reads through small caches, and was before the redesign.

On `2ffddb7` both tests of users passed on seeds 9001 to 9004, and `reclaim-wave` 9001 to 9003 gave retries 0, 0 and 1.9% of origin bytes. `docs/reference/promises.md` has the whole check on `44c70ed`.

## Changes to the checks in the fourth round

Each was read by the model that ran this round's check, except the last two, which it wrote.

| Change | How it was tried | Verdict |
|---|---|---|
| The test under Apptainer expects two saves of a resumed attempt, not one (`388c7bb`). | A planted bug sent a resumed program `SIGKILL` for `SIGTERM`. That left one save, so the test failed; the old count would have passed it. | As strict. |
| The replay's job sleeps in ticks of 50 ms. | Saves were planted at 1.5 times the interval, and both jobs replayed on one starved core, once each. The old job showed 1 overrun in 26 and the new 0 in 25, its worst 1.497 s against a limit of 1.5. Judged as twice the interval, 3 and 5. | It is what the scenario format asks for, and no limit moved. But a starved job earns about a tenth less each second, so the same late stop counts as less. The check therefore ran some seeds with the old job too. |
| The job earns nothing between a signal to save and its save (`7ef5b05`). | By its author, on starved nights side by side: 11 of 81,400 stretches between saves were over 1.25 intervals without it, 3 of those from a bug in the product, and 0 of 81,380 with it. | Accepted: the format's job saves at each interval, and no pilot can stop a program that has yet to save. But it is a change of workload that followed failures and removes some. The product gets no credit for those. |
| Tests of the cache, as readers stopped evicting without leave (`3eda5b7`). | Read line by line. | Stricter. Many readers with no leader are now left to the replay `headless`. |
| In simulation, reads pass through a cache that is full of pins (`48aceda`). | The old planner was judged on 1,000 nights under both models. | It follows the real cache. The table's totals did not move, and nights with pinned bytes evicted fell from 6 to 2. |
| An attempt is stale from the very next binding, even if that one never properly starts (`b635372`). | Work that a replaced attempt did after that binding had counted as lost, in two starved nights. | Looser in that case alone. The author of the relay's changes read it and agreed. The check ran the old checker on the same records too. |
| `headless`, in `small_caches.py`. | New. Its limit is the others', plus the time for which it has no leader. | |

The trial of the ticks also shows how blunt the check of P6 is. A kill falls anywhere between two saves, and the checker allows 1.25 intervals, so saves that come half as late again are seldom caught in 25 interruptions. It takes thousands.

The test of upgrades replaced the file from which a running factory starts its pilots, so new pilots met old relays, against the documented order. With a pause of 50 s put in, it failed; with the factory on the old
file, it passed. The author of the relay's changes read that change. The planner's author had the same test count a job's attempts before it names the next, which is as strict. That author's test of shares now holds slot time to the same ratios,
where it had held counts of jobs. Its jobs also went from 0.2 s to 1 s, so it no longer says anything of shares among shorter ones.

## The fourth check

The first attempt was on `a0d116f`: `faults` 9201 to 9220, three of `storm`, five more `faults` with the job of `388c7bb`, 12 hardships, 36 small-cache nights and eight runs of users. None broke P1 to P5 or charged a try, in 34,410 commits.
Within the checker's 2%, one block of a bound job came again for no known reason, and 0.85 MB in a region that had passed blocks through memory. The first seven runs shared the machine with other work.

**It did not pass.** In `faults` 9211 a move lost 1.26 intervals, the only overrun in 11,954 interruptions and moves of `faults` and `storm`. It led to something commoner: 498 of 6,994 moves in `faults` lost over 0.1 s, though a move is meant to wait for a save. `3d88c97` killed a program that had not answered a notice by
its interval's end, and a move is delivered as a notice. Three of the starved nights were replayed side by side on that commit and its parent, with one instrument:

| | Moves that lost over 0.1 s | Over 1.25 intervals |
|---|---|---|
| Before `3d88c97` | 5 of 1,126 | 0 |
| With it | 73 of 1,335 | 0 |

So that commit causes the common loss. That it caused the one overrun is likely, and no log proves it. `c992426` gives a moved job a lease to save. The check was then repeated on new seeds and 9211, without the old job: no overrun, and 20 of
6,980 moves lost over 0.1 s. `docs/reference/promises.md` has the figures. The checker of `388c7bb` gave the same verdicts on the 140 records of both attempts, so this round's change to it hid nothing.

The planner was judged on 1,000 nights of `late_tasks.py` that its author never ran:

| | Over 1.3, of 940 that the witness runs within it | Of the other 60 | Time over the witness's: all; one region |
|---|---|---|---|
| `388c7bb` | 12, worst 1.46 | 39, worst 2.12 | 0.98; 1.03 |
| `a0d116f`, `c992426` | 4, worst 1.39 | 24, worst 1.97 | 1.09; 1.27 |

A wrong guess: that the old job, which works on after a signal to save, would show overruns that the new one hides. It showed none in 1,989, which is too few to tell, and two of its five nights had a less loaded machine.

## Clocks on real machines

[Another entry](machines.md#earlier-runs-of-release-04) has the run. The record had to outlive the jumps first. A share's time 0 came from the command line, with no monotonic reading, so a jump would have fired all its events at once. The access logs carry
the product's wall clock; jumps were whole hours, which the share takes out again. The checker's times of binding and commit come from the log, so only one matchmaker's clock was moved at a time.

| Guess | What happened |
|---|---|
| Both of a region's relays and caches, 2 days ahead, would refuse all its pilots. | No pilot logged a refusal in 20 s. Presumably a session is checked only when a line opens. |
| The leader's clock is harmless, since the log takes the voters' median. | Sessions take the leader's own clock. Two days behind, it issued expired ones. |
| No promise rests on clocks. | P6 does, a little: pilots 100 days ahead refused their caches' certificates, and could not save. No interruption showed it. |

Sessions now take the voters' median, and a certificate passes by the wall clock or by the time since the process started. Neither change has run on separate machines.

## What a replay cannot show

A killed process keeps its page cache, so power loss is left to the simulation, the disk tests and runs on separate machines, as are clock jumps and slow disks.
Full disks, cancellations and removals are left to the tests of users, which have no partitions between servers. An origin or relay often has no file
large enough to corrupt, which the report says.
