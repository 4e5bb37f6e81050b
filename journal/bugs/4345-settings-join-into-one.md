# 4345: several `NAME=VALUE` in a task file became one value

**Found by** an independent model tester of the clients and connectors.

**How it showed.** `env:` over the lines `YEAR=2018` and `CUT=25` set no `CUT`, and the job committed with its default.

**Cause.** YAML joins such lines into one text.

**Fix.** An unquoted text under `env`, `labels` or `each` with a second `NAME=` is refused, as is a name with a space.

**Test.** `TestATaskFileThatWouldRunOtherwiseIsRefused`.

**Cost.** A single value of that form needs quotes, or the form `NAME: VALUE`.
