# A removed cache went on reading the archive

**Found by** an independent model tester of the known limits.

**How it showed.** A cache that was cut off from the matchmakers and then removed still got blocks from the origin.

**Cause.** The token that a server makes for its peers had no id, and removal revokes an id.

**Fix.** It carries the id of the token with which the server joined. Matchmakers are left out, since their group says who is a member. A server whose machine is stolen still holds keys with which a changed program could sign: only `key rotate` and `retire` end that.

**Test.** `TestARemovedServerHasNoTokenLeft`.

**Cost.** One decoding for each such token; not measured. A cache of 0.5.0 sends no id.
