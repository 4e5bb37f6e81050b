# With three copies, one full disk held every user

**Found by** an independent model tester of the stores.

**How it showed.** Something else filled the disk of one store of three. A user with a few kB was held, though two stores had 67 GB free. With that store killed, jobs ran.

**Cause.** The room was what fits on as many stores as the settings ask copies, though a commit needs two.

**Fix.** The room is the most that fits with any number of the fullest stores left out, as if they were down. Counting two copies of everything was rejected: it overstates the room of three equal stores by half.

**Test.** A row of `TestRoomCountsEachObjectOnSeveralStores`.

**Cost.** Outputs get two copies while that disk is full, as they do while it is down. The check says so.
