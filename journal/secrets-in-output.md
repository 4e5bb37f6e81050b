# No command prints a secret

A model reviewer found that `tess admin apply` printed the login's old and new secret. `tess admin layout` printed it too. So did the errors for a token that was typed where a file belongs, and for a proxy's URL with a password.

Mending each message would leave the next one. There are two rules instead, in `internal/platform/secret`.

- A field is marked with protobuf's own `debug_redact`. The leader hides marked fields before it answers an admin, so no client can print them. A test fails for a field of the directory that is named like a secret and is not marked.
- Every error of the command line, every line of a server's log and a factory's dry run lose their tokens and their URLs' passwords on the way out. A line that has neither `tess1.`, `tessjoin1.` nor `@` costs three searches.

`layout` must stay good for editing and applying, so `(hidden)` keeps the stored secret. It does so only for the same issuer and client, or a slip would send the secret to another server.
Leaving the line out was simpler, but applying that file would have deleted the secret. The leader hides nothing while a matchmaker of 0.8 is left, since that one would store the word itself.

# A pod keeps its user namespace

Kubernetes 1.32 drops `hostUsers: false` in silence, and keeps the unconfined profiles. Asking for the server's version would be a guess, since a feature gate or a webhook decides.
The factory makes a dry run, reads what would be stored, and refuses if the field has gone. It checks the real answer too, and deletes that pod, since servers behind one address can differ. That is one more call for each pod.
