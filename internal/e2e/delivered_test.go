package e2e

import (
	"os"
	"testing"

	"example.org/tess/client"
	"example.org/tess/internal/platform/bugtest"
)

func TestGetLeavesADeliveredManifestAlone(t *testing.T) {
	t.Parallel()
	ann := startDepot(t, 0).as(t, "ann")
	task, folder := ann.submit("echo 1 >o", "--deliver", "disk:skim"), ann.disk+"/user/ann/skim/"
	ann.Run("wait", task)
	before := string(must(os.ReadFile(folder + client.ManifestName)))
	ann.Try("get", task, folder, "stdout")
	after := string(must(os.ReadFile(folder + client.ManifestName)))
	bugtest.Shows(t, after != before, "3331: get into a delivered folder replaces its manifest", after)
}
