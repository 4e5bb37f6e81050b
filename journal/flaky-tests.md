# Hunting flaky tests

One test in about 1,900 failed in most runs of the whole suite, and seldom the same one.

## Method

Each test was run alone, again and again, from binaries built once, newer and cheaper tests more often: over 21,000 runs on 32 cores at loads of 70 to 480. The seeded simulations were left out.
In a third to a half of the runs the test's process was also stopped for 0.1 to 0.7 s about every 3 s. Most failures came in those runs.
The race detector, over most of the servers' packages, found no race; under it `store` ran out of time, and three tests of `rootfile` lost their helper process.

## The product's faults

| What showed | Cause | Now |
|---|---|---|
| The dispatcher panicked with "pebble: closed" | We guessed a closed database. It was a closed snapshot: a job that was read ahead kept its view. | A job holds a type that cannot read. |
| A leader whose reads hung did not hand over | The checker of tables rested a hundred times its last reading's wall time, stalls included. | It rests by the tables' size. |
| Two stores at one WebDAV server failed 14 runs of 100 | Each met the other's locks. The first fix retried at every level of the path, and the tries multiplied. | A locked folder's parents are left alone. None of 100 failed. |
| Two factories spent twice their budget | A grant lapsed with a slow factory's offer. | [It counts for ten leases more](shared-budget.md). |
| Reads stopped with one store up | Any entry that only one store had. | [They get the last state told](log-tail.md). |
| A late upload was not raced in time | A sample just after the last bytes had left could show nothing, and put the next off threefold. | The sample waits. On one busy core 12 MB took 11 to 15 s, against 13 to 27 s, in three runs each. |
| A slow link was not named after the hand-over | Probably an echo that showed nothing, which counted as a recovery. | It is skipped. |

## The tests' faults

- Others' writes held syncs up for seconds, so stores rightly took sound disks for slow. With their folders in memory, none of 32 runs failed, against 3 of 16.
- Readers raced the order whose staged bytes were counted, a first sweep dropped an unlisted cache, and a site's cache had time for only one sample.
- Pebble met damage just as `Open` returned, and the test no longer listened for that, as a member does.
- Three causes are inferred from the code, since none of these failed twice: a survey's repairs pass the ration of a store's last room, a relief that begins early ends early, and a fork's `TMPDIR` changes if mounts appear under `/tmp`.

`TestNoWayOfStreamingCommitsAShortAnswer` failed if its process stood still for half a second, since a pilot's freeze spoils a run whose inputs are not yet open. Freezes now count only in the run that is to be spoilt, and stalls in all three as before. That run's bytes come when its reader has given up, and no longer 2 s after its limit.

## The four that were left

Each was run in several copies on one to four pinned cores, or with its servers paused at random for 0.1 to 15 s.

| Test | How it came back | Cause | Afterwards |
|---|---|---|---|
| `TestLimitsHoldForAProgramThatStaysUp` | It took 48 s of its 60 with no fault. | [The test's program was slow](bugs/2664-slow-test-of-memory.md). | 0.4 s |
| `TestWorkOnOutputsRunsInTheRegionThatStoresThem` | 12 of 204 runs on pinned cores. None of 122 with pauses. | [The product's](bugs/4201-new-cache-dropped.md): a new cache was dropped for 10 s. | None of 109 |
| `TestOverlappingColumnsLeaveTheOriginOnce` | Always, with one cache of two paused through the election. | The test's measure. See below. | Its wrong count in none of 64, but bug 4200 in two |
| `TestAStartThatIsJustUnderAnInterval...` | 3 of 38 runs on a pinned core. | The test's. See below. | Replaced |

For the second, we first guessed busy slots, slow stores and the planner of idle links. Printing why the scheduler found the region unfit settled it in one run.

**Columns.** A new leader passes by a cache that is over a second late, and orders its files from the neighbour. That fetches them through the owner, so the origin still sends each block once and no job starts early.
But the owner counts the neighbour as a waiting reader, and the test took that counter for proof that jobs had waited. It now asks each job of all four tasks whether it missed, and reads the counter before the election.
Waiting for the late cache was rejected: a dead one would then stop its files for two leases after every election.

**The timed start.** The test needed each save of 2 s to stop its program for over 1 s. A pilot that has woken late asks for saves earlier, so the program rightly went on, and the script then slept until the test's end.
The sequence of runs and the measured start are now tested in `pace`, with no clock and to the second. `TestNothingIsKeptOfARunThatTimesTheStart` keeps the real processes, and has no interval that can pass.

## The tests that 0.7.0 had eased

An independent model reviewer listed the tests that had become laxer since 0.6.0. This is what became of each.

| What had been eased | Now |
|---|---|
| The test of the stores' ration waited for surveys. | It has its first form again, since [2663](bugs/2663-survey-passes-ration.md) is fixed. |
| A restore's slow links were mended after 20 s. | [2391](bugs/2391-state-starts-again.md) is fixed, and has tests of its own. |
| Outputs were fetched only once a second store was up. | See [2392](bugs/2392-new-leader-refuses-reads.md). |
| Three tests failed when starved. | Their causes are above. |
| The checker did not count work that was lost across a cut. | It does. |
| Stores' test disks are in memory, where syncs cost nothing. | They stay there, since a real disk that other tests share is at times rightly taken for a hung one. [3110](bugs/3110-rename-not-synced.md) tests the syncs on a model of a power cut. |
| A handout's test had no lower bound on repeated steps. | It has that bound again. |
| Test grids kill their matchmakers at the end. | `TestMatchmakersThatAreStoppedTogetherExitCleanlyAndKeepAll` tries the clean stop, and checks the exit codes, which the old endings never did. |
| Race tests no longer expect attempt 2. | They expect the racer's own number, which is as strict. |
| A test of surplus copies allows a third good one. | It stays so. A repair may rightly make one, and no promise forbids it. |
| A relief is awaited only until the reserve is free, a Python case masks `TMPDIR`, staged bytes are counted with no reader, and the control benchmark's outputs have one byte. | They stay so. By reading, what each leaves out breaks no promise. |
| CI runs fewer tests at once. | It stays so. Overload has [its own account](overload.md). |

`test_a_session` in `test_checks.py` failed once with `KeyError: 'PYTEST_CURRENT_TEST'`. Its threads copied `os.environ` while pytest removed that variable. The fixture now copies it once, before they start.
