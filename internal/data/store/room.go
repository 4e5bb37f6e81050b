package store

import (
	"net/http"

	"example.org/tess/api"
	"example.org/tess/internal/data/placement"
	"example.org/tess/internal/data/store/packs"
)

// leaveToOthers refuses an object that would make this store nearly full, while two others at different sites can take it
// and not be. That is cheaper than a relief afterwards.
func (s *server) leaveToOthers(id packs.ID, size int64) error {
	usage, err := s.disk.Usage()
	v := s.view.Load()
	if err != nil || v == nil || usage.BelowReserve() >= usage.Arriving+size {
		return nil //nolint:nilerr // the write will report it
	}
	if _, err := s.disk.Find(id); err == nil {
		return nil
	}
	var peers []*api.NodeState
	for _, peer := range v.up {
		peers = append(peers, &api.NodeState{Node: peer, Up: true, Status: v.statuses[peer.GetName()]})
	}
	if !placement.Apart(placement.Roomy(peers, size)) {
		return nil
	}
	return refuse(http.StatusInsufficientStorage, "the store is nearly full, and others have room")
}
