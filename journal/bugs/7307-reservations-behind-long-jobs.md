# A wide job idled a machine for the whole of a long job

**Found by** an independent model tester of the scheduler.

**How it showed** Three wide jobs left nine slots of twelve idle beside another user's `true`. A wide job waited ten minutes while another machine could have made room in seconds.

**Cause** The first pilot that asked was reserved, took nothing else, and was never exchanged.

**Fix** A reserved pilot takes jobs that should end in half of the wait, and the sweep moves a reservation to a pilot that would have room in half the time (`matching/reserve.go`). While the room is far off, the wide job's user does not pay for the pilot. The random test showed the need for that: the user had been charged for every core, and then got none.

**Test** `TestTheRulesHoldBesideEachObstacle`, `TestAReservationMovesToTheMachineThatHasRoomSoonest`, and the two tests whose names begin with `TestAReservedPilot`.

**Cost** A job that was wrongly thought short delays the wide one.
