# Three matchmakers of five elect nobody if two of them were demoted

**Found by** a model's review of [demotion](../demotion.md). **Open,** with no fix possible while members are demoted at all.

**How it shows.** D and E are demoted. A and B are then lost, and D and E return. C, D and E wait until an operator declares both lost. Release 0.6 went on, if none of the three had restarted.

**Why it stays.** The three cannot tell that A and B are only cut off. Suppose that they go on, and acknowledge an entry. C then restarts from an old disk beside A and B, while D and E are silent. Those three see just what they would if C had only restarted during the demotion, which is the case that demotion exists to heal. They elect a leader, and the entry is lost to one old disk.

So only one of the two cases can do without an operator. A restart while a site is lost is routine, and the loss of four members of five is not.

**Test.** `TestTheDemotedCannotGoOnWithOneOtherByThemselves` plays this both ways. The test before it is expected to fail.

**In release 0.9** [a rule](../testimony.md) has replaced what is described here.
