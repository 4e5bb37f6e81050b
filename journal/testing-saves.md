# Trying to get a wrong answer from saves

## The question

`--auto-save` promises that a program resumes exactly or starts again, and that no clock shows the gap. It was to become the default for long jobs if a tester who tried hard found no wrong answer.
A model that wrote none of it tried for half an hour, and found several. **So it stays an option.**

## Method

Each program ran twice on one grid of one machine, with the real client: undisturbed, and with `--auto-save --save-every 1s` on pilots that lived 1.5 to 9 s. All outputs and logs were compared.
Up to a quarter of those pilots ended by `SIGKILL`, and their folders were on ext4 or tmpfs at random. Later ones had host names, sets of cores and users of their own. The machine's load was 50 to 100.

About 100 programs ran, most through 2 to 10 resumes. The small ones are in [`testing-saves/`](testing-saves): `t.c`, `u.c` and `w.c` take the name of a case.
Most finds came from reading the saver and asking what a program could learn twice. No whole application showed one.

## What was found

| Bug | Case | What happened | Now |
|---|---|---|---|
| 5260 | `order.py` | Results were paired with a second `glob`. Nine of ten got the wrong name, with exit 0. | Fixed |
| 5271 | `scan.py` | The first fix of that let a listing go on into files made since the move. The job read its own outputs, and had not ended when it was cancelled. | Fixed |
| 5272 | `>> part.$(hostname)` | The result had 1 line of 20, with exit 0. | Fixed |
| 5273 | Work shared out by `sched_getaffinity` | A sum was 567,982 for 499,500, with exit 0. | Fixed |
| 5261 | `t threadtimer` | A budget of a thread's processor time never ran out. | Declined |
| 5263 | `t random` | `pread` of `/dev/zero` and `readv` of `/dev/urandom` came back short. | Fixed |
| 5264 | `t oneshot` | An epoll told 8 events for 2. | Declined |
| 5265 | `t overrun` | A timer counted 1 period for 8. | Declined |
| 5266 | `t cpulimit` | A limit of 2 s that was set after a resume allowed 3. | Starts again |
| 5269 | `u mfdseal` | A file made with `O_TMPFILE` could not be linked, so an output was lost, with exit 0. | Fixed |
| 5262 | `t sparseshared` | Saving touched unused shared memory, and the job lost two tries to its limit. | Fixed |
| 5267 | `u tscrace` | A sound job failed with no reclaim, when `rdtsc` took its `SIGSEGV` handler away. | Starts again |
| 5268 | `u grow` | A mapping of a deleted file that grew after a resume gave `SIGBUS` in all three tries. | Costs two tries, since the last now runs unsaved |
| 5270 | `u tscspeed` | 300,000 `rdtsc` took 3.9 s. | Open, and in the manual |
| 5274 | A loop with `clock()` or `fstat` | In a budget of 2 s it made 48,000 or 55,000 toys, for 135,000 or 144,000, with no save at all. | Open, and in the manual |
| 5275 | `u maplock`, `u tscmask` | An `flock` that only a mapping holds is lost, and `rdtsc` unblocks `SIGSEGV`. | Open |
| 5276 | `Cpus_allowed_list` in `/proc/self/status` | It shows the new machine's cores. | Open |

The saver's author made [the fixes](saving-unmodified-programs.md), and each was tried again on the grid.
I drafted another for 5260, [`listings-by-name.patch`](testing-saves/listings-by-name.patch), which orders every listing by a hash of the names from the program's start.
It needs nothing in the image, but every listing of every saved job pays for it. It passed the tests of images, and was not measured or run on a grid.

## What held

| Area | Tried |
|---|---|
| Clocks | Thirteen kinds of wait, time left after a handler, alarms, timers on the process's time, `ps`, `make`, and seven clocks read by two threads. None showed a gap or went back. |
| Processes | Storms of `fork`, `vfork` and threads, 200 threads at a barrier, robust mutexes, queued signals, `sigsuspend`, a handler on its own stack, orphans, AVX-512 and rounding modes. |
| Files | Large writes to pipes and sockets, appends, holes, mappings, locks, renamed folders, named pipes, odd names, and logs past their limit. |
| Programs | ROOT, Java, Go, OpenMP, SQLite with three writers, `multiprocessing` in three ways, bash and static binaries. |
| Other options | Slices, entries, pieces, merges, the three streams, `--software`, `--with`, `--stay-up`, `--reuse`, `--skip-failed`, `--time`, hold and release, a stopped pilot, `tess.map` and `partial()`. |
| The new saves | Checkpoints whose files grow, shrink and repeat across the bounds of chunks, and steps. Caches were killed and wiped, and leaders and relays killed, on a grid upgraded from 0.8.0 that kept a cache and some pilots of that. |
| Cancelling | 32 jobs that were running, held, reclaimed or lost, with the leader killed before or after. All showed the logs of finished steps. They were read by eye. |
| A rotten disk | A byte of an input, of software or of a sent file changed on a loop device, before a save. The only wrong answers came when the disk then healed, which is [bug 3219](bugs/3219-brief-bad-read.md) and happens without saves too. |

Two runs did not end in time. In one I had put a cache of 0.8.0 into a grid made by 0.9, which refuses it; the job then waited for an input that this cache kept failing to fetch, though two sound caches were up.
In the other, two ROOT jobs with images of 85 and 118 MB had not ended after 120 s on pilots that lived under 3 s, at a load of 100. On pilots of 3 s or more they ended and matched.

**Not tried:** Fortran, a second machine or kernel, cgroups, images over 120 MB, and a race that was made on purpose.

## Verdict

The saves' format showed no fault, and no clock showed a gap. Yet the saver should not be the default:

- Three of the wrong answers needed only a few ordinary lines of shell or Python, and each had been on the list of what a program can still see. That list still has free memory, `/proc` and files that it has not opened.
- The finds had not stopped: four of the first five rounds of new programs gave a wrong answer or a loss, and one came from a fix.
- A program with a budget of its own and `clock()` in its loop does a third of the work, and exits 0. A default must not do that to somebody who did not ask.

It could become the default once `clock()`, `fstat` and `rdtsc` are cheap or end saving when they are frequent, jobs have moved between real machines, and a fresh tester has found nothing.
