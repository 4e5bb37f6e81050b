// Package logtail has the stores keep the matchmakers' log, so that the loss of matchmakers' disks forgets nothing that anybody was told.
// Package tail is the stores' end. The decisions are in office.go, roster.go, witness.go, choose.go and verdict.go, which have no clock or socket.
//
// # The rule
//
// An entry is committed when a majority of the matchmakers has it. The leader then sends it to three stores, and it is
// confirmed when two of them have synced it. No answer leaves before every entry that it can reflect is confirmed.
// If the stores are at three sites or more, the two must be at different ones.
//
// # The invariant
//
// Every confirmed entry is on two stores, and earlier confirmed entries name both. So whoever starts from any backup, asks
// the stores that it names, and then asks those that their logs name, has heard of every confirmed entry, even if one store is lost.
// A store that has lost its disk makes up for that when it reports again: it gets the directory, which a restore reads too.
//
// # A store, as the leader sees it
//
//   - Untried or failed: it has not answered, or its history contradicts the leader's.
//   - Approved: it has answered, and the leader's log has all that the store knows to be committed.
//   - Claimed: it has promised to take nothing from an earlier leader. The claim fails if it has changed or restarted since it was approved.
//     An old disk forgets that promise, so a leader counts on a store's process only after a majority has confirmed that it still leads.
//   - Chosen: it is one of the three claimed stores that are sent the log, after the state if it needs that.
//
// Only stores on the roster are chosen. The roster is in the log, and a store is put on it once the stores that are already on
// it have the entry that names it. While those are silent, new stores therefore cannot take over behind their backs. If they are
// lost, an operator says so, which takes them off the roster.
//
// # A leader in doubt
//
// A leader normally knows from its election that it has every committed entry. It does not if the group has only one or two
// members, since all their disks may be old, or if it was elected on the stores' word (see package core). Such a leader sends
// nothing until the stores that it has claimed must know of every confirmed entry, even if one zone's disks are old (witness.go).
//
// # A restore
//
// A restore hears every store that has not been declared lost, and replays the furthest log. That founds a new group, which
// claims all those stores before it says a word. A claim fails if the old group has gone on meanwhile, so a drill is harmless.
// It vouches for no more than the stores that have kept running can show (verdict.go), and any server's word counts against it (bystanders.go).
package logtail
