package userapi_test

import (
	"testing"

	"example.org/tess/api"
)

func TestAMisspeltLabelOfAChainIsRefusedBeforeItsSourceEnds(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	first := g.Run("submit", "--each", "mass=1,2", "--output", "n", "--", "sh", "-c", "sleep 1000; echo {mass} > n")
	second := g.merge(g.Run("submit", "--input-task", first, "--each", "syst=up,down", "--output", "n", "--", "fit", "{input}", "{mass}", "{syst}"))
	g.refuses("misspelling of {mass}", "submit", "--input-task", second, "--", "fit", "{input}", "{mas}")
	g.refuses("misspelling of {input}", "submit", "--input-task", second, "--", "fit", "{input}", "{imput}")
	g.Run("submit", "--input-task", second, "--", "fit", "{input}", "{mass}", "{syst}", "p_{T}")
}
