package e2e

import (
	"os"
	"testing"

	"example.org/tess/client"
)

func TestGetLeavesADeliveredManifestAlone(t *testing.T) {
	t.Parallel()
	ann := startDepot(t, 0).as(t, "ann")
	task, folder := ann.submit("echo 1 >o", "--deliver", "disk:skim"), ann.disk+"/user/ann/skim/"
	ann.Run("wait", task)
	before := string(must(os.ReadFile(folder + client.ManifestName)))
	ann.says(1, "another folder", "get", task, folder, "stdout")
	ann.Run("get", task, folder)
	ann.says(1, "another folder", "get", task, folder, "stdout")
	if after := string(must(os.ReadFile(folder + client.ManifestName))); after != before {
		t.Errorf("the manifest has become %s", after)
	}
}
