# One attempt, in packages that do not know it

## The problem

`site/job` had 7,781 lines in 51 files. `Attempt` had 36 fields and 108 methods, and the inputs, the watcher and the saver each held a pointer to it and reached back in.
Each method of the inputs asked which of two forms they had, so a third form had nowhere to go. When to ask for a save was spread over six files, between calls of `time.Now`, and could be tested only with real programs and real seconds.
Two reference-counted caches, for inputs and for software, had each their own holding, eviction, spoiling and rereading.

## What was done

In three commits. The tests changed only in names, and in how they reach a guard.

1. **Cut the pointers back, inside the one package.** The compiler and the unchanged tests then checked the only step that rewrote logic.
2. **Merge the caches** into `local.Store`.
3. **Move the files**, by a throwaway program on `go/types` that exported what crossed a boundary and listed the edges. There were no cycles left to break.

| Package | Builds on |
|---|---|
| `pace`, `fault` | nothing of `job`'s |
| `local`, `plan` | `fault` |
| `meter`, `workdir` | `local` |
| `inputs`, `outputs`, `image`, `stayup` | those above, and not each other |
| `saves` | `outputs`, `meter` |

`layering_test.go` holds that order, and holds `pace` to the rules of the queue: no clock, goroutine or I/O. Its stories now run in milliseconds. `record.go` stayed in `job` as the one gate, since it is the one thing that must ask every part.

## Numbers

| | Before | After |
|---|---|---|
| Methods of `Attempt` | 108 | 67 |
| Lines in `job` itself, without tests | 7,781 | about 2,450 |
| Lines in all, without tests | 7,781 | 8,311 |
| Of those, neither blank, comment nor import | 5,938 | 6,099 |
| The pilot's CPU for a job with a sent file and a staged input of 1 kB | 7.0 ms | 7.0 ms |
| With an input of 100 MB | 101 ms | 96 ms |

The times are medians of three runs of 25 jobs in the tests' harness, on a very busy 32-core AMD EPYC VM. They show no change.

**The aim was to delete 500 lines, and the code grew by 530.** The two caches shared their idea but little of their text: one store is about as long as both were, once it has the hooks by which other packages' tests play a failing device.
Eleven packages need imports, and comments on what they export. An interface and a state machine cost lines that direct calls did not.

## The store

An item has one life: it is fetched in the background for as long as anyone holds it, checked, spoilt, and shelved when nobody does. What differs is data. A shelf says how long an unused item stays, and a wish says how to look at one that is there already, and whether another job's failure is this one's too.

Software used to be fetched by the job that came first, and the next began again if that one left. Now the fetch goes on, as an input's did. The price is that it goes on with the first job's patience, so a job that may give up its slot can wait behind a departed one that might not.

## What was not merged

Three ways to notice a changed file looked like one too many. They answer different questions.

- A **stamp** (size and date) is for outputs and state, which are hashed when they are packed. Giving them sums would read each once more.
- A **guard** (change time, and CRC-32 on a reread) is for what stays from job to job, against a failing device. Inputs and software now share its one set of calls.
- The **sums of sent files** ask whether the program changed a file, which makes it an output and is no fault. They are read only on tmpfs, and use a seeded hash, because a file that ends in its own CRC-32 keeps the same CRC-32 whatever is written to it.

## What went wrong

Exporting `Finished.Outputs` put it into the JSON note of every save, so a resumed job had each output twice. The compiler had no objection, and many tests had. `TestANoteHoldsOnlyWhatItsFormatNames` now pins the note's text.

The rewrite found one fault of its own accord. Whether a run was only for timing the program's start was asked once before a series of runs, and again inside each. A series that came to need such a run half way would have been steered for timing and judged as real. It is now asked once for each run.
