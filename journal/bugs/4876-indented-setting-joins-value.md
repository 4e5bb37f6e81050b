# 4876: an indented `B=2` became part of the value above it

**Found by** an independent model tester of the operator's tools.

**How it showed.** Under `env`, `A: 1` with `B=2` below it gave A the value `1 B=2`.

**Cause.** The check of [4479](4479-settings-in-a-list-join.md) passed over mappings.

**Fix.** An unquoted value is refused if a further line of it starts with `NAME=`.

**Test.** `TestATaskFileMeansWhatItSaysOrIsRefused`.

**Cost.** Such a value needs quotes.
