package dispatch

import (
	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// admits reports whether a relay speaks for a pilot that a leader has let in. It drops the proof, so that a site's sessions are alike.
func (s *Service) admits(session *api.Claims) bool {
	admitted := s.cfg.Node.Keys.Admitted(session)
	if session != nil {
		session.Proof = nil
	}
	return admitted
}

// grantOrders adds the capabilities that a cache needs for what it is to fetch from a store or from another region.
// The loop keeps the orders, to send them again.
func (s *Service) grantOrders(orders *api.OrdersResponse) *api.OrdersResponse {
	if len(orders.GetStage()) == 0 {
		return orders
	}
	orders, grants := proto.CloneOf(orders), s.cfg.Node.Keys.Batch()
	defer grants.Flush()
	for _, order := range orders.GetStage() {
		if file := order.GetFile(); file.GetObject() != "" || order.GetFromRegion() != "" {
			grants.Sign(&file.Capability, auth.Data, auth.ReadsFile(file, 0))
		}
	}
	return orders
}
