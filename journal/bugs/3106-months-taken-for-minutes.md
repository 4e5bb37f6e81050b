# `--keep 6M` was six minutes

**Found by** an independent model tester of typed input.

**How it showed.** A task submitted with `--keep 1M`, meant as a month, was gone after 62 s. `keep:` in a task file and `keep_outputs:` in grid.yaml did the same.

**Cause.** `units.ParseDuration` lowered the case before it read the unit. In systemd, rclone and Grafana a capital `M` is months.

**Fix.** Every time in tess is read there, so the refusal is there too: it covers `max_wait` and a token's life as well. `1H30M` and `2M30S` can mean only one thing, and still pass.
A dry run shows the expiry and the destination, and an expiry of minutes is spelt out.

Reading `M` as months was rejected, since `--time 90M` would then be seven years in silence. Refusing a small `m` for `--keep` was considered, since restic and borg use that for months.
It was left alone because the manual defines `m` as minutes, and `tess admin layout` prints it so.

**Test.** `units.TestParseDuration`, `cli.TestATimeToKeepThatCouldBeMonthsIsRefused` and `cli.TestASettingOfTheGridThatCouldDeleteMustBeClear`.

**Cost.** A script that wrote `90M` for minutes must write `90m`.
