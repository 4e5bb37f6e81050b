# The stores' CPU for a gigabyte

The two stores of an output spent 6.6 CPU seconds on each GB, against 1.8 for the passes that cannot be avoided. The aim was 2.5, and **it was missed**: they still spend about 5.6.

In a profile, over half of the time was in system calls. TLS writes each 16 KiB by itself, and each write wakes the other end.

`go test ./internal/e2e -run xxx -bench Outputs -benchtime 1x`, on a quiet virtual EPYC of 32 cores, three runs of each build in turn, for an output of 2 GB:

| Change | Stores' CPU, s/GB | Wall, s |
|---|---|---|
| Wake a body's reader for four frames and not one, alone | 9.1, 9.1, 9.9 | 4.8 to 5.4 |
| One lane for each millisecond of the round trip, alone | 8.6, 9.0, 10.0 | 5.5 to 9.0 |
| Hash without starting goroutines, alone | 8.4, 8.5, 8.8 | 4.3 to 4.4 |
| Give a lane four frames, and write them at once, alone | 5.5, 5.7, 6.0 | 3.6 to 3.7 |
| All but the second | 5.6, 5.6, 5.8 | 3.6 to 3.7 |
| All four | 5.9, 6.5, 12.4 | 4.0 to 16.3 |

The last two changes of the four are kept. That run has no figure for release 0.6, which cannot open the folders that the benchmark makes. On a busy machine, three runs of each in turn with outputs of 1.5 GB gave 4.7, 6.9 and 7.1 for it, and 4.2, 5.7 and 5.7 now.

**A wrong guess:** that fewer lanes on a short path would keep bytes in the processors' caches. On the busy machine it seemed to bring 5.8 down to 4.1. On the quiet one it gained nothing, and made uploads slow and uneven, for a reason that I did not find.

`O_DIRECT` for large objects (3.4 to 5.2) and a read buffer under TLS (4.7 to 5.6) were tried only on the busy machine, beside 4.2 to 5.7 without them. That is within its noise, so neither was kept; they are the next to measure.

After the change, AES was 16% of a profile, copies in memory 15%, hashing 9%, and reads and writes 35%. A byte still passes through TLS's buffer, HTTP's chunks, a frame and the pack's buffer, on several goroutines.
Getting near 2.5 probably needs lanes that are not HTTP bodies, and that write their frames straight into the pack.

## Measured again for 0.9, and left

One output of 800 MB cost its two stores 7.3 s/GB, in one run on a busy Xeon VM. Of that, 19% was copies in eight places, none over 4%; 15% AES; 8% BLAKE3; 33% system calls; and the rest mostly waking goroutines.
So the aim of 2.0 is missed by over three times, and no small change gains more than a few percent. The real night writes 0.8 PB, which at this rate keeps about 200 cores busy over all regions, beside 500,000 slots.
Links limit uploads long before that does, so the lanes were not rewritten: they carry every output, and a mistake there loses one.
