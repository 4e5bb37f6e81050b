# What the testers of 0.7.0 and its fixes found

Independent model testers each took one part. The first three had release 0.7.0 for up to an hour. The others had the fixes, for 10 to 30 minutes.
Rank 1 loses data, gives a wrong result, opens a hole or stops work under plain use or an ordinary fault. Rank 2 needs a rarer trigger, and rank 3 is the rest. The ranks are model-labelled.

| Part | Bugs | Rank 1 | Rank 2 | Rank 3 | Caused by a fix |
|---|---|---|---|---|---|
| The core, with a checked record | 4000 to 4010 | 3 | 7 | 1 | |
| Clients and connectors | 4020 to 4032 | 3 | 10 | 0 | |
| Operators' tools | 4040 to 4057 | 0 | 9 | 9 | |
| Fixes to stores | 4060 to 4063 | 0 | 2 | 2 | 2 |
| Fixes to pilots | 4080 to 4086 | 1 | 2 | 4 | 3 |
| Fixes to saves and dispatch | 4100 to 4105 | 1 | 4 | 1 | 5 |
| Fixes to analyses | 4120 to 4128 | 2 | 4 | 3 | 5 |
| Fixes to stores, under load | 4140 to 4146 | 1 | 3 | 2 | 2 |
| Fixes to access and deliveries | 4160 to 4170 | 1 | 6 | 4 | 5 |
| The mends of those finds | 4180 to 4185 | 0 | 2 | 4 | 6 |

4005 and 4040 are one bug. The finds are not yet falling. Over half of what the testers of fixes found came from a fix, and most of the rest was another route to the bug that had been fixed.
Those testers only read many of the fixes.

Three more then had `196a37fc`, which holds those fixes, for about 45 minutes. All that they found is in 0.7.0 too. The others had the next fixes, for 10 to 30 minutes.

| Part | Bugs | Rank 1 | Rank 2 | Rank 3 | Caused by a fix |
|---|---|---|---|---|---|
| The core, with a checked record | 4320 to 4325 | 0 | 5 | 1 | |
| Clients and connectors | 4340 to 4354 | 1 | 12 | 2 | |
| Operators' tools | 4360 to 4371 | 0 | 9 | 3 | |
| Fixes to restores and the log | 4400 to 4409 | 0 | 5 | 5 | 5 |
| Fixes to stores and deliveries | 4415 to 4419 | 2 | 2 | 1 | 1 |
| Fixes to saves and dispatch | 4430 to 4435 | 1 | 5 | 0 | 3 |
| Fixes to analyses | 4445 to 4454 | 1 | 3 | 6 | 7 |
| Fixes to pilots | 4460 to 4467 | 0 | 5 | 3 | 3 |
| Fixes to access and datasets | 4475 to 4483 | 0 | 3 | 6 | 4 |
| The mends of those finds | 4490 to 4492, 4494 | 0 | 4 | 0 | 3 |

The first three rows fell from 42 finds to 33, and from six of rank 1 to one. Fixes still cause about half of what their testers find.
The core's tester used the earlier checkers, and wrote none. Their one alarm was the checker's own fault: a held merge's root shows as queued until its parts are done, and is then held before it can run.

A third three had `bf86acd5` for about 50 minutes. The others had the fixes that followed, for 10 to 30 minutes.

| Part | Bugs | Rank 1 | Rank 2 | Rank 3 | Caused by a fix |
|---|---|---|---|---|---|
| The core, with a checked record | 4620 to 4627 | 1 | 3 | 4 | |
| Clients and connectors | 4640 to 4648 | 2 | 6 | 1 | Not tried on 0.7.0 |
| Operators' tools, and earlier mends | 4660 to 4671 | 0 | 12 | 0 | 2 |
| Fixes to stores and deliveries | 4680 to 4686 | 0 | 4 | 3 | 3 |
| Fixes to the log and to budgets | 4695 to 4701 | 0 | 3 | 4 | 2 |
| Fixes to analyses | 4715 to 4721 | 1 | 5 | 1 | 5 |
| Fixes to pilots | 4730 to 4737 | 0 | 4 | 4 | 8 |
| Fixes to access | 4745 | 0 | 0 | 1 | 1 |
| Fixes to saves and dispatch | 4760, 4761 | 0 | 2 | 0 | 2 |

The first three rows fell from 33 finds to 29, but those of rank 1 rose from one to three. Fixes caused two thirds of what their testers found.
The core's tester wrote a checker of its own. In 56 runs of 20,753 jobs in all, that found no broken promise, and caught the seven faults that were planted in each record. It does not judge P4, P6, deliveries or quotas.
All of that tester's finds came from reading the code.

A last three had `984cb14f` for 30 to 45 minutes. The others had the fixes that followed, for 10 to 30 minutes.

| Part | Bugs | Rank 1 | Rank 2 | Rank 3 | Caused by a fix |
|---|---|---|---|---|---|
| The core, with a checked record | 4780 to 4785 | 0 | 4 | 2 | 1 in part |
| Clients and connectors, and earlier mends | 4800 to 4816 | 3 | 11 | 3 | 3 |
| Operators' tools, and earlier mends | 4820 to 4830 | 0 | 5 | 6 | 1 in part |
| Fixes to caches, saves and stock | 4900, 4901 | 0 | 1 | 1 | 1 |
| Fixes to pilots | 4910 to 4912 | 0 | 2 | 1 | 3 |
| Fixes to analyses | 4920 to 4926 | 2 | 3 | 2 | 6 |
| Fixes to the log | 4940 | 0 | 0 | 1 | 0 |
| Fixes to deliveries and origins | 4950 to 4958 | 0 | 6 | 3 | 6 |
| The mends of the analyses' finds | 4960 to 4963 | 0 | 2 | 2 | 1 |
| The last check, and the last mends | 4970 to 4973 | 0 | 2 | 2 | 2 |
| The fixes after the last check | 4990 | 0 | 1 | 0 | 1 |

The first three rows rose from 29 finds to 34, with three of rank 1 again, all in the Python package. **So the finds are not falling,** though the core's tester found none of rank 1. Fixes again caused about two thirds of what their testers found.
Grids of 0.6.0 and 0.7.0 were upgraded under load, with and without faults, and all 715 tasks kept whole outputs.

## The last check

A tester who wrote none of the code ran users under load and faults, and checked the record: twelve loads on `8628bb6d`, and eight on `332bfc74`, each once with a fresh seed. No promise was broken, and the checker caught the twelve faults that were planted in each record.
It judges P1 to P3, linearizable reads, deliveries and repair. It allows P4 two more fetches for each fault, and judges P6 only for checkpoint jobs outside cuts. It does not judge P5, eviction, fair share, upgrades, isolation, tokens or factories.
The fixes of 4971 to 4973 came after it. Another tester tried them for ten minutes, and found no regression.

Once, on an overloaded machine, a grid whose leader was killed every 5 s had no leader for 5 minutes. Its logs were lost, a member that had failed to start would look the same, and 290 more kills did not repeat it.

## What the fixes cost

`taskset -c 0-11 tessbench jobs --jobs 10000` ran on a quiet machine of 32 AMD EPYC cores, on 0.7.0 and on `21acfa5d` in turn.

| | 0.7.0 | With the fixes |
|---|---|---|
| Trivial jobs a second | 1,589; 1,692; 1,536 | 1,595; 1,653; 1,349 |
| A pilot's CPU for each, in ms | 3.7; 3.5; 3.8 | 3.7; 3.6; 4.3 |

A second comparison, with `bf86acd5`, gave 1,448, 1,623 and 1,568 jobs a second for 0.7.0, and 1,640, 1,675 and 1,605 with the fixes.

In the table the medians are equal. In the worst run every role was slower, and the machine waited longest for its host's cores.
These jobs send no files and save nothing, so they show neither the new checksums nor the new syncs.

A third comparison, with `dd5a7b29`, and one of a night, with `140e8e7f`, ran in turn with 0.7 on a quiet machine. Each cell has all three runs in order.

| Measure | 0.7 | 0.8 (earlier) |
|---|---|---|
| A night's finish over its bound | 1.27, 1.31, 1.22 | 1.25, 1.35, 1.36 |
| The machine's CPU seconds for that night | 1,020, 970, 967 | 1,027, 1,077, 1,104 |
| Trivial jobs a second | 1,436, 1,380, 1,751 | 1,561, 1,538, 1,719 |
| Whole files from a cache, in GB/s | 4.57, 4.55, 5.37 | 2.44, 2.49, 3.20 |
| Ranges of 64 KiB from a cache, in GB/s | 2.25, 2.64, 2.83 | 1.79, 1.99, 2.08 |

The night was a replay of `night 18201 --divisible 0.7 --scale 0.12 --length 0.75 --data 0.5`, and no run broke a promise. Its CPU was measured by the machine's host.
The caches' loss there fits the fix of 3412, which encrypts each reply again. The night's extra CPU was not profiled.

## The rules of 0.9

Independent model testers each had some of the new rules for 40 to 55 minutes, before any release had them.

| Part | Bugs | Wrong answers or losses among them |
|---|---|---|
| Ranges, friends, reuse, seeds, logs and custody | 5001, 5002, 5010 to 5015 | 5001, 5002 and 5010 to 5014 |
| Stores, the log and grants, with a [checked record](promises-0.9.md) | 5030 to 5037 | 5030 and 5037 |
| [Fifty Python functions](fifty-functions.md) | 5050 to 5054 | 5050 to 5053 |
| The scripts of earlier bugs | 5070 | |

So a rule did not end its kind at the first try: most of these are another route to the bug that the rule was for. The authors' own tests had passed.
The testers also found that about a dozen replaced tests were weaker than those they replaced, and restored them.
