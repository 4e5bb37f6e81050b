# The copies of an origin that was resumed were never compared

**Found by** a model developer, when `TestAMirrorThatWasDrainedAtFirstIsComparedWhenItIsBack` failed once on a busy machine.

**How it showed.** A file was first read while an origin was drained. If that origin was resumed more than a few leases later, its different copy went unnoticed until the leader changed, and `get` gave the results. With a pause of 20 s before the resumption, the test failed.

**Cause.** The background comparison passed over a draining origin, and went through a dataset again only if it had put a file off. The same held for a third origin that joined.

**Fix.** It begins again whenever an origin joins or is resumed.

**Test.** `TestDatasetsAreGoneThroughAgainForAnOriginThatIsResumed`. The test that failed is unchanged.

**Cost.** One more pass over the catalogue. Copies that this leader has compared are not read again.
