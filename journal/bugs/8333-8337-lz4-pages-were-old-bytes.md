# 8333 and 8337: a Parquet friend in LZ4 was compared by another file's numbers

**Found by** an independent model tester, before the comparison of Parquet friends was released.

**How they showed.** A sorted friend with LZ4 and no dictionary passed in five jobs of six (8337). Sound friends with LZ4, or with whole numbers in `BYTE_STREAM_SPLIT`, were called unreadable (8333).

**Cause.** parquet-go 0.28 dropped a decoded page if its codec had used a buffer of its own. It then read what a pooled buffer had held before, which could be the input's column. It had that encoding only for floats.

**Fix.** parquet-go 0.34.3 has neither fault. It also skips a field of type bool rightly, so tess's wrapper for that is deleted.

**Tests.** `rootfile.TestAFriendInLZ4IsComparedByItsOwnNumbers`, and `split` in `TestFriendsAreComparedInEitherFormat`.

**Cost.** Five more modules move to newer versions, among them the one for zstd.
