package stock_test

import (
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/control/queue"
	"example.org/tess/internal/control/stock"
)

func TestAHandoutThatMayHaveReusedARevokedSitesWorkIsRefused(t *testing.T) {
	j := &queue.Job{Task: &queue.Header{}, Plan: &queue.Plan{ReusedTokens: []string{"faulty"}}}
	for report, refused := range map[*api.Report]bool{
		{}: true,
		{Usage: &api.Usage{OfferedNothing: true}}:                                              false,
		{Outcome: api.Outcome_OUTCOME_SUCCEEDED, Usage: &api.Usage{Reused: []*api.Reused{{}}}}: true,
		{Outcome: api.Outcome_OUTCOME_SUCCEEDED}:                                               false,
	} {
		for _, revoked := range []string{"faulty", "another"} {
			op := stock.Adoption(nil, []string{revoked}, &api.Sighting{Report: report}, j)
			if why := op.GetAdopt().GetRefusal(); (why != "") != (refused && revoked == "faulty") {
				t.Errorf("with %s revoked, the refusal of %v is %q", revoked, report, why)
			}
		}
	}
}
