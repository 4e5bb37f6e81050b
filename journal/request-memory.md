# What one caller can cost the leader

The gate charged a request for the bytes that it announced, or 64 MiB if it announced none. Four callers who sent a byte every 20 s
held all 256 MiB. And bytes on the wire are no measure of memory: an empty listed job is 2 B there and about 120 B decoded.

## Slow callers

| Option | Verdict |
|---|---|
| Charge what has arrived | Needed, and not enough: four callers can send 64 MiB each and then slow down. |
| A least rate | Not built. At any rate that a home line meets, those four hold the gate for minutes, and can come back. |
| When room is short, take it from the largest body that has been arriving for over a second | Chosen. It costs a slow caller nothing while there is room. |

The same fault was in two other places. A caller who did not take its answer kept its turn, which is now given up at the first byte
written. One user could hold both turns for large plans, and may now hold one.

## Decoded size

The gate walks the wire format with the message's descriptor, or counts braces and commas in JSON, before anything is decoded. It
decompresses first, since a compressed request was weighed at eight times its size and could be a thousand. Decoding listed jobs one at
a time would lower the peak for honest requests too. It was not built: files, words and members blow up alike and need the estimate anyway.

Peak resident memory of the leader, one run each, on a busy 32-core machine:

| Request | Before | After |
|---|---|---|
| 57 MiB, 30M empty jobs | 4,176 MiB, refused after 8.4 s | 186 MiB, refused after 1.4 s |
| Then 5 MiB, 3M empty jobs, which is accepted | 5,268 MiB | 927 MiB |

The second is near the limit of 512 MiB decoded, and such requests pass one at a time. A lower limit would refuse a million jobs with labels.

## Jobs of 10,000 inputs

64 such jobs over 640,000 files were bound at once, and their bindings built, encoded and relayed in one message. A pull now ends at
10,000 inputs, and the rest follow in the next.

| Peak, MiB | Leader | Busier relay | Time to finish |
|---|---|---|---|
| Before | 1,174 and 1,200 | 469 and 474 | 10.5 and 12.9 s |
| After | 999 and 829 | 82 and 95 | 9.3 and 7.0 s |

The guess that bindings were most of the leader's peak was wrong. The collector's trace shows the live heap rising from 55 MB to
over 190 MB as the scheduler takes the jobs into its window, and the leader lets garbage grow to several times what is live.
