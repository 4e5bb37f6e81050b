package datasets_test

import (
	"crypto/rand"
	"path/filepath"
	"strings"
	"testing"

	"example.org/tess/api"
)

func (g grid) stored(name string) (bytes int64) {
	for _, row := range must(g.Admin.Outputs.Quota(g.Context(), &api.QuotaRequest{All: true}))(g).GetRows() {
		if row.GetName() == name {
			bytes += row.GetStoredBytes()
		}
	}
	return bytes
}

func TestAFormerMemberPaysForNoUploadOfTheGroups(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	member, former := g.as("erin", "higgs"), g.as("erin", "exo")
	member.Run("dataset", "upload", "calib", g.file("gain", strings.Repeat("1", 100_000)), "--group", "higgs")
	g.set(func(s *api.Settings) { s.OutputQuotaBytes = 100_000 })
	member.refuses("quota", "dataset", "upload", "calib", g.file("gain", "2"))
	former.refuses("belongs to the group higgs", "dataset", "rm", "calib")
	former.Run("submit", "--wait", "--", "true")
	before := g.stored("erin")
	if g.Run("dataset", "rm", "calib"); before >= 100_000 || g.stored("erin") != before {
		t.Errorf("she was charged %d bytes, and after the removal %d", before, g.stored("erin"))
	}
}

func TestUploadsAndSoftwareCountAgainstAGroupsQuota(t *testing.T) {
	t.Parallel()
	g, noise := start(t, func(*api.Settings) {}), make([]byte, 60_000)
	_, _ = rand.Read(noise)
	alice, folder := g.as("alice", "higgs"), t.TempDir()
	g.Write(folder, "f", noise)
	alice.Run("dataset", "upload", "first", filepath.Join(folder, "f"))
	g.Run("admin", "apply", g.file("grid.yaml", g.Run("admin", "layout")+"\ngroups: [{name: higgs, quota: 150kB}]\n"))
	g.Eventually("the earlier upload counts", func() bool { return g.stored("higgs") >= 60_000 })
	alice.Run("software", "add", "second", folder)
	alice.refuses("the group higgs stores", "dataset", "upload", "third", filepath.Join(folder, "f"))
	alice.Run("software", "rm", "second")
	alice.Run("dataset", "rm", "first")
	if got := g.stored("higgs") + g.stored("alice"); got != 0 {
		t.Errorf("%d bytes are still charged", got)
	}
}

func TestAGroupsQuotaHoldsAsSoonAsItIsSet(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	alice, file, layout := g.as("alice", "higgs"), g.file("f", rand.Text()), g.Run("admin", "layout")
	set := func(quota string) {
		g.Run("admin", "apply", g.file("grid.yaml", layout+"\ngroups: [{name: higgs, quota: "+quota+"}]\n"))
	}
	for range 2 { // a chore may come in between by chance
		set("10B")
		alice.refuses("the group higgs stores", "dataset", "upload", "d", file)
		set("1GB")
		alice.Run("dataset", "upload", "d", file)
		alice.Run("dataset", "rm", "d")
	}
}

func TestAKeyIsForOneListOfFiles(t *testing.T) {
	t.Parallel()
	g := start(t, func(*api.Settings) {})
	add := func(first string, size int64) error {
		files := []*api.File{{Path: first, Size: size}, {Path: "z", Size: 1}}
		_, err := g.Admin.Datasets.AddDataset(g.Context(), &api.AddDatasetRequest{Name: "d", Key: "k", Files: files})
		return err
	}
	if first, repeat := add("a", 1), add("a", 1); first != nil || repeat != nil {
		t.Fatal(first, repeat)
	}
	if add("b", 1) == nil || add("a", 2) == nil {
		t.Error("another list was answered with the first dataset")
	}
}
