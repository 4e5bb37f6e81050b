package e2e

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/data/filetree"
	"example.org/tess/internal/data/storeclient"
	"example.org/tess/internal/localgrid/gridtest"
)

// bundleText is all that a reader of a task's files learns from their list.
func bundleText(t *testing.T, g *gridtest.Grid, task string) []byte {
	t.Helper()
	shown := must(g.Admin.Tasks.Show(t.Context(), &api.ShowRequest{Task: must(strconv.ParseUint(task, 10, 64))}))
	transport, bundle := g.Admin.Dialer().Bulk(api.Role_ROLE_STORE), shown.GetBundle()
	defer transport.CloseIdleConnections()
	stores := storeclient.New(&http.Client{Transport: transport}, func() *api.Directory { return &api.Directory{Nodes: shown.GetStores()} })
	name := bundle.GetManifest().GetMembers()[0].GetName()
	list := must(stores.Contents(t.Context(), shown.GetBundleCapability(), bundle.GetStored(), name))[name]
	if strings.HasSuffix(name, filetree.Suffix) {
		return fmt.Append(nil, must(filetree.Decode(list, len(bundle.GetPacks()), filetree.Limits{Bytes: api.MaxSendBytes, Files: api.MaxSendFiles})))
	}
	return list
}

func TestOnlyItsSenderKnowsWhereATasksFilesCameFrom(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	for user, size := range map[string]int{"small": 1, "large": 2 * filetree.MaxInline} {
		u := g.As(user)
		u.Write(u.Work, "unannounced/lib/cuts.txt", []byte("old"))
		u.Write(u.Work, "unannounced/lib/table", make([]byte, size))
		task := u.Run("submit", "--send", "unannounced/lib", "--", "grep", "new", "lib/cuts.txt")
		u.Try("wait", task)
		u.Write(u.Work, "unannounced/lib/cuts.txt", []byte("new"))
		must(0, os.Symlink("unannounced/lib", u.Work+"/alias"))
		retry := u.Run("retry", "--send", "alias/cuts.txt", task) // only its origin says that this is lib/cuts.txt
		u.Run("wait", task)
		must(0, os.Remove(u.Work+"/alias"))
		for _, task := range []string{task, retry} {
			if text := bundleText(t, g, task); bytes.Contains(text, []byte("unannounced")) || !bytes.Contains(text, []byte("lib/table")) {
				t.Errorf("the %s bundle of task %s shows its sender's folders, or lacks a file", user, task)
			}
		}
	}
	key := func(user string) string {
		c := g.Admin.As(g.Token(&api.IssueTokenRequest{Role: api.Role_ROLE_USER, Name: user}))
		return string(must(api.NewSecretsClient(c.Connect()).GetPathKey(t.Context(), new(api.GetPathKeyRequest))).GetSecret())
	}
	own, other := key("small"), key("large")
	if g.Run("admin", "key", "rotate"); own != key("small") || own == other {
		t.Error("the key is not the user's alone, or does not last")
	}
}

// Anybody may read /metrics. So its labels name only the grid's own parts and states, and a new one must be judged here.
func TestMetricsShowNothingOfAUsers(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, gridtest.Small())
	g.Write(g.Work, "grid.yaml", []byte(g.Run("admin", "layout")+"\nlogin: {issuer: 'http://127.0.0.1:1/hush', client_id: hush, client_secret: hush, allow_groups: [hush]}\n"))
	g.Run("admin", "apply", "grid.yaml")
	u := g.As("hush-user", "hush-group")
	g.Write(g.Archive, "hush-folder/hush-file", []byte("hush"))
	u.Run("dataset", "add", "hush-dataset", "hush-folder")
	u.Run("submit", "--wait", "--name", "hush-task", "--dataset", "hush-dataset", "--output", "hush-output", "--", "cp", "{input}", "hush-output")
	u.Run("submit", "--require", "hush-tag", "--", "true")
	allowed := []string{"le", "quantile", "version", "site", "region", "server", "state", "check", "outcome", "waits_for", "step"}
	for _, role := range []string{"matchmaker", "relay", "cache", "origin", "store"} {
		text := ""
		for _, name := range named(g, role) {
			text += get(t, g, name, "/metrics")
		}
		if !strings.Contains(text, "tess_") || strings.Contains(text, "hush") || strings.Contains(text, "tess1.") {
			t.Errorf("the metrics of a %s are missing, or show a name or a token:\n%s", role, text)
		}
		for _, label := range regexp.MustCompile(`[{,](\w+)="`).FindAllStringSubmatch(text, -1) {
			if !slices.Contains(allowed, label[1]) {
				t.Errorf("a %s has the label %s", role, label[1])
			}
		}
	}
}
