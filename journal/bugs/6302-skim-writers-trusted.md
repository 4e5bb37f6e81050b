# 6302, 6303, 6305, 6306 and 8301: a skim trusted its writers

**Found by** an independent model tester of 0.9.0, from the libraries' own reports. The new property test found 8301. **Fixed.**

| Bug | How it showed | Cause | What avoids it |
|---|---|---|---|
| 6302 | 995 of 1,000 dates in a Parquet skim were wrong. | awkward hands days of 64 bits to Arrow's of 32. | Days go by way of seconds. |
| 6303 | ROOT cut texts short, and found 0 of 500 events. | uproot gives every text leaf the `fLen` of the last basket. | Every text leaf states 4,096. |
| 6305 | Nothing could read a column of which 16 MiB did not compress. | The block's length overflows its three bytes. | Blocks have 8 MiB. |
| 6306 | A branch named `w[3]` became `w[3][3]`. | The name is part of the leaf's description. | Such a name is refused. |
| 8301 | After an empty first job, `hadd` garbled every text. | uproot describes an empty text branch as one of a fixed size. | It is given room for offsets. |
| A lead | A timestamp lost its zone. | awkward has no zones. | The zone goes along as a parameter of the array. |

**Fix.** The merge reads its finished file back, as the next map would, and compares each column with the spools, bit by bit. It also checks the two sizes that ROOT relies on and uproot does not: a text leaf's length and a counter's maximum. A difference fails the job and names the column.

**A wrong guess** was that a text leaf should state its own longest text. `hadd` then overran the first file's buffer and crashed, so the size must be the same in every file. It is not larger because RDataFrame hands a text over as an array of that size.

Three of these set private fields of uproot. The reading back guards two of them if those change, and the property test the third.

**Cost.** Processor seconds of a job's merge, as the range of three runs on a busy machine:

| Skim | ROOT before | ROOT after | Parquet before | Parquet after |
|---|---|---|---|---|
| 1,000 events | 0.01 to 0.02 | 0.02 to 0.03 | 0.004 to 0.08 | 0.007 to 0.3 |
| 947 columns of NanoAOD, 20 ranges | 3.6 to 4.3 | 5.0 to 6.2 | 0.35 to 0.39 | 0.71 to 0.75 |
| 4.8 million events, 300 MB | 3.0 to 3.4 | 4.9 to 5.5 | 2.9 | 3.9 to 4.2 |

The slowest small Parquet runs include the imports. A ROOT skim refuses a text of 4,096 bytes or more, or with a zero byte.

**Not changed.** A partition's column, such as `year=2017` in a path, and a pandas index that lies only in a file's metadata are never given to the function, so a skim does not have them.

**Tests.** `python/tests/test_skim_files.py`, whose seeded test reads random jobs with uproot, pyarrow and ROOT, as a chain and after both kinds of `hadd`.
