# A saved token took the mode of the file that it replaced

**Found by** an independent model tester of access.

**How it showed.** `tess login` with the file that the operator hands out, and `--save` over any file, left a token at mode 644.

**Cause.** `renameio.WriteFile` keeps the mode of an existing file, whatever mode it is given.

**Fix.** Tokens, identities and backups are written by `durable.Create`, which never looks at the old mode. `TestRenamesAreDurable` forbids `renameio` elsewhere.

**Test.** `client.TestATokenSavedOverAPublicFileIsPrivate`.

**Cost.** A token file that was opened to a group on purpose must be opened again after it is replaced. Files that were saved earlier keep their mode, so the changelog tells users to check them.
