package queue

import (
	"slices"

	"example.org/tess/api"
)

// What each release since the first has added to the log. A member stops at a command that it does not know, and ignores
// such a field. Members are upgraded one at a time, so a leader holds the new ones back until they are Known.
const (
	Abandoning = 1 + iota // Command.abandon, and the catalogue's commands of that release
	KeepUntold            // Batch.keep_untold
	Pieces                // Command.piece_batch and archive_visits, and the registry's Credentials
	Chains                // Command.start and register, the other fields numbered from 40, and the catalogue's Command.forget and Seal.version_floor
	Packs                 // Command.add_pack, add_software and remove_software, and the other fields numbered from 50
	Trimming              // Command.trim_tombstones
	OldUsage              // Command.archive_usage

	// Vocabulary is this build's.
	Vocabulary = OldUsage
)

// Known reports whether no matchmaker is known to lack an addition.
func Known(nodes []*api.NodeState, addition uint32) bool {
	return !slices.ContainsFunc(nodes, func(n *api.NodeState) bool {
		return n.GetNode().GetRole() == api.Role_ROLE_MATCHMAKER && n.GetStatus() != nil && n.GetStatus().GetVocabulary() < addition
	})
}
