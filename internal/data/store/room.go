package store

import (
	"net/http"
	"slices"

	"example.org/tess/api"
	"example.org/tess/internal/data/store/packs"
)

// underNearlyFull reports whether a store would stay under api.NearlyFull with so many bytes more.
func underNearlyFull(used, free, more int64) bool {
	return float64(used+more) <= api.NearlyFull*float64(used+free)
}

// leaveToOthers refuses an object that would make this store nearly full, while two others at different sites can take it
// and not be. Objects never move, so otherwise chance could leave one store raising the alarm beside half-empty ones.
func (s *server) leaveToOthers(id packs.ID, size int64) error {
	usage, err := s.disk.Usage()
	v := s.view.Load()
	if err != nil || v == nil || underNearlyFull(usage.Bytes, usage.Free, usage.Arriving+size) {
		return nil //nolint:nilerr // the write will report it
	}
	if _, err := s.disk.Find(id); err == nil {
		return nil
	}
	roomy := slices.DeleteFunc(slices.Clone(v.up), func(peer *api.Node) bool {
		status := v.statuses[peer.GetName()]
		return peer.GetDraining() || !underNearlyFull(status.GetUsedBytes(), status.GetFreeBytes(), size)
	})
	if len(roomy) < 2 || !slices.ContainsFunc(roomy, func(n *api.Node) bool { return n.GetSite() == "" || n.GetSite() != roomy[0].GetSite() }) {
		return nil
	}
	return refuse(http.StatusInsufficientStorage, "the store is nearly full, and others have room")
}
