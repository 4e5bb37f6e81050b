# 8491 to 8496 and 8498: what a drain still gets wrong (open)

**Found by** an independent model tester, in a check of [who has a say](../who-has-a-say.md). Release 0.9.0 has all but 8496. No fix was tried, and the designs below are untested.

## 8492 to 8496: a drain never records that the new origin showed the file

After an archive's move, the catalogue has seen the files only at the origin that was removed. So the origin that took them over is not expected to have them:

- 8492: it has no say in an unread file's first read while its disk is away, so a damaged mirror decides the hash.
- 8493: while its disk is away, jobs fail at once and do not wait.
- 8494: an earlier `forget` for it still stands, so it can be removed with the only copy while its disk is away.
- 8495: a `forget` at any other origin ends the guard against short datasets.
- 8496: an unread file that has moved holds up the drain of an origin that never had it.

**Design.** Add a catalogue command, behind the release's gate, that says that an origin has shown some entries' files. It puts the origin in `Copies.Seen` and takes it out of `Gone`. It must not pass for a say in the hash, since `unasked` takes `Seen` for heard, and so it needs a mark of its own. The search logs it a page at a time for each staying origin on whose copy a verdict rests, and passes only once that is committed. `findLeads` should also heed only the marks of the origin in question.

**Why it waits.** That is a new logged command, and makes `grid --check` write. It also does nothing for archives that have already moved. There was no time to test it through elections and an upgrade.

## 8491: a rotted copy at the entry's first origin excuses a leaver

`inPlace` rests on a listing's size, so a leaver that the entry does not name is never compared, and can go with the only sound copy. The design is to ask every leaver that lists the file, whatever the entry says. That costs one more listing for each drain, and a reading of the shared files.

## 8498: a closed folder behind XRootD fails a whole lenient listing

Only a folder archive makes an `archive.Closed`. The design is to make one from an HTTP 403 and from XRootD's refusal too. It must first be told from a lapsed credential, which closes every path.
