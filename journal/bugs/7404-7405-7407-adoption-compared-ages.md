# 7404, 7405 and 7407: adoption compared ages

**Found by** an independent model tester.

**How it showed.** After a cut, a handout of eight leases was stopped for a binding that had never reached its pilot (7404). One that had just begun was kept in place of a far better save (7405).
One that had finished, and parked its output, was refused because its job had been cut into pieces (7407).

**Cause.** The log decided, and it knows only when attempts were bound. By the same rule, an old running handout could displace a parked output.

**Fix.** The leader decides by what pilots have told (`dispatch/adoption.go`), and logs its verdict in two gated fields. A binding that its pilot does not list has done nothing, and is logged as never started.
A dead pilot's attempt has only its saves. Saves win if they are a lease further on. A parked output has finished. While the other attempt's pilot has yet to be heard, as under a new leader, the verdict waits.

**Tests.** `dispatch/adoption_test.go`, and `TestAFinishedHandoutTakesThePlaceOfItsJobsPieces` in `queue`. The tester's three scripts failed before, and pass.

**Cost.** A pilot whose handout awaits a verdict gets no new job, usually for a third of a lease at most, and for five leases if the other pilot's region has just fallen silent.
If a parked output is lost after it has displaced pieces, their work is lost too. A handout that still runs is refused beside pieces, as before (5320).
