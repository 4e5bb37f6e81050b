# An empty option meant none

**Found by** an independent model tester of the clients.

**How it showed** `--software "$s"` with `s` empty ran the machine's program, and committed.

**Cause** An empty text was the flag's default.

**Fix** The commands that name work refuse any flag that is given empty, but for `--name` and `--config`. Empty arguments are refused too, outside a job's command.

**Test** `TestWhatIsGivenEmptyIsRefused`.

**Cost** A script that passed an empty flag must leave it out.
