# Apptainer in `~/bin` showed the pilot's home

**Found by** an independent model tester of the known limits.

**How it showed.** Any job with an image read the pilot's token, `~/.ssh`, a `--hide` folder and another user's running job.

**Cause.** The folder two levels above the program was shown whole, and nothing was hidden in mounts that a job brought.

**Fix.** Of a home, a `.local` or a folder above a home, only the program and Apptainer's own `etc`, `libexec` and `var` folders are shown. Secrets are hidden in whatever is shown.

**Test.** `TestApptainerInAHomeBringsOnlyItsOwnFiles`, `TestASecretStaysHiddenWhateverBecomesOfIt`.

**Cost.** An Apptainer that needs other files of a home, such as `~/lib`, needs a `--mount` of those.
