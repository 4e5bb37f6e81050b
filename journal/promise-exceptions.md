# The exceptions to P4 and P6

## The problem

Both promises gained exceptions after runs had failed, until P6 had ten. An exception that a better system would not need is a bug. So each was taken in turn, and either ended or shown to be needed.
The arguments below are from reasoning, unless they name a run.

## P6

A program's work is safe only once the program has written its state and a server has stored it. tess can stop a program, but cannot make it save. So wherever a save is late, there are two choices: stop the program, or let it work unsaved.

| Exception | Verdict | Why |
|---|---|---|
| The program works on after the signal. | Needed | A stopped program never reaches its save. Stopping it at the interval would keep the letter of P6, and the job would never end. |
| A notice in the last sixteenth | Needed | The extra work is done only to reach a save. If the program were stopped instead, the job would resume from the same save, or from an earlier one. |
| A move, with no save within a minute | Needed while jobs are moved | The same holds for that minute. Only a job that has saved before is moved, and whether its next save will be slow is not known until it has been signalled, which cannot be taken back. |
| One thread works while another's read stalls. | Needed | A save that is made while a read is out may hold a reader that has given up, so it cannot be kept. Stopping the whole program at each read would end all reading ahead. |
| Seven saves lost to held-up reads | A bug | It is 1130, which is open. |
| A starved machine | Needed | Stopping a program takes a core. A pilot without root has no timer that the kernel applies by itself, so it is late when its supervisor is. |
| No server takes its saves for 5 minutes. | Needed | With nowhere to store, a job waits or works unsaved. One that waits is, at the reclaim, exactly where one that worked resumes. That a save can be too large for servers with room is bug 803, which is open. |
| Both copies are lost, or out of reach. | Needed | More copies only raise the number that must go. A dead cache looks like a cut-off one, so the wait must end, and ending it when it equals the work at stake costs at most twice the best choice. If the caches return, the job now goes back to that save. |
| The job is started on both sides of a cut. | Partly ended | Nothing crosses a cut, and its end is not known. But the lead was also lost once the cut was over, which was [bug 3610](bugs/3610-lead-lost-after-a-cut.md). What is left of it is [4431](bugs/4431-one-slot-for-two-saves.md). |
| A finished piece's outputs are lost. | Needed | As for both copies of a save. |
| A step's first 7.5 seconds | A choice | The next step could wait until the last is stored. A reclaim meanwhile would lose that last step all the same, so the job would resume from the same save, and every step would be slower. |
| 20 minutes for a factory's steady machines | Needed | A batch system may never start them, which was [bug 1225](bugs/1225-rare-saver-waits.md). The job takes a steady machine as soon as one is idle. |

A save's spare copy leaves its region in 3% of the link, so 100 MB can take hours. At the size that tess is built for, a region of 20,000 slots that saves 100 MB every 5 minutes makes 53 Gb/s of saves. Its link carries about 10 Gb/s, so no system could copy them all.

## P4

| Exception | Verdict | Why |
|---|---|---|
| Caches that cannot reach each other | Needed | Neither can get the other's block. |
| A cache that is full of bound jobs' files | Needed | A further reader must evict a bound job's block, wait, or not keep its own. [Waiting was tried](bugs/805-refetch-through-memory.md), and can last for ever. |
| A full cache with no leader | Needed while a relay is down too | Otherwise a block passes through memory only once. With a relay down, nobody knows which blocks are bound, so each choice may cost a second fetch. |
| Inputs over 95% of a cache, or a lower `--size` | Needed | They do not fit. |
| Checkpoints outgrow their room. | A choice | Either a block is fetched again or a save is refused, and a block can be had again. |
| No bound on refetching with small caches | Needed | A user who goes round a dataset that is larger than all the caches forces it. The nights on which it could have been avoided are bug 807, which is open. |
