package archive

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.org/tess/internal/data/remote"
	"example.org/tess/internal/data/remote/remotetest"
)

// anyFile serves the same three bytes under every name.
func anyFile(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(w, r, "", time.Time{}, strings.NewReader("abc"))
}

func readable(t *testing.T, a Archive, name string) error {
	_, _, err := read(t, a, name, 0, 1)
	return err
}

func says(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) || errors.Is(err, ErrMissing) {
		t.Errorf("got %v, want an error that may pass, with %q", err, want)
	}
}

func openWithProxy(t *testing.T, s remotetest.Server) Archive {
	return open(t, Config{Location: s.Url, Access: remote.Access{CA: s.Ca, Cert: s.Cert}})
}

func TestRealXRootDTakesAProxyThatIsRenewed(t *testing.T) {
	t.Parallel()
	server := remotetest.XRootDForProxies(t, "unix")
	writeSample(t, server.Data)
	says(t, readable(t, open(t, Config{Location: server.Url, Access: remote.Access{CA: server.Ca}}), "run2"), "403")
	a := openWithProxy(t, server)
	conforms(t, a)

	check(t, os.Truncate(server.Cert, 100)) // half written
	check(t, readable(t, a, "run2"))
	server.WriteProxy(t, "stranger", time.Hour)
	says(t, readable(t, a, "run2"), "403") // so no connection has outlived its certificate
	server.WriteProxy(t, "robot", time.Hour)
	check(t, readable(t, a, "run2"))

	server.WriteProxy(t, "robot", -time.Minute)
	_, err := Open(Config{Location: server.Url, Access: remote.Access{Cert: server.Cert}})
	says(t, err, "expired at")
}

func TestRealXRootDWithOnlyGSIServesNamedFiles(t *testing.T) {
	t.Parallel()
	server := remotetest.XRootDForProxies(t, "gsi")
	writeSample(t, server.Data)
	a := openWithProxy(t, server)
	check(t, readable(t, a, "run2"))
	says(t, readable(t, a, "run/absent"), "may have files that cannot be seen")
	if files, err := list(t, a, "run2"); err != nil || len(files) != 1 {
		t.Errorf("a named file lists as %v, %v", files, err)
	}
	_, err := list(t, a, ".")
	says(t, err, "name the files or take them from Rucio")
}

func TestTokensAreRenewedThroughAnOutageOfTheProvider(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider := &remotetest.Provider{Life: time.Hour}
		access := remotetest.InMemory(t, provider.Guard(http.HandlerFunc(anyFile)))
		access.OAuth = provider.Client(t, "https://example.com/token")
		a := open(t, Config{Location: "https://example.com", Access: access})
		readFor := func(minutes int) {
			t.Helper()
			for range minutes {
				check(t, readable(t, a, "f"))
				time.Sleep(time.Minute)
			}
		}
		var crowd sync.WaitGroup
		for range 20 {
			crowd.Go(func() { _ = readable(t, a, "f") })
		}
		crowd.Wait()
		if readFor(121); provider.Given.Load() != 5 {
			t.Errorf("two hours took %d tokens, and should take one for each half hour", provider.Given.Load())
		}
		provider.Down.Store(true)
		readFor(59)
		err := readable(t, a, "f")
		if says(t, err, `get a token from https://example.com/token: it answers "503`); strings.Contains(fmt.Sprint(err), "s3cret") {
			t.Errorf("the error has the secret: %v", err)
		}
		provider.Down.Store(false)
		time.Sleep(time.Minute)
		readFor(2)

		provider.Revoke()
		says(t, readable(t, a, "f"), "401")
		_ = readable(t, a, "f")
		synctest.Wait()
		readFor(1)
	})
}

func TestATokenFollowsARedirectOnlyToADataServer(t *testing.T) {
	for target, sent := range map[string]bool{
		"/data/f": true, "/f?dcache-http-uuid=1": true, "/login": false, "/f?X-Amz-Date=1&X-Amz-Signature=2": false, "/f?authz=x": false,
	} {
		var got atomic.Bool
		access := remotetest.InMemory(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Host == "example.com" {
				http.Redirect(w, r, "https://127.0.0.1"+target, http.StatusFound)
				return
			}
			got.CompareAndSwap(false, r.Header.Get("Authorization") == "Bearer s3cret")
			anyFile(w, r)
		}))
		access.Credentials = t.TempDir() + "/token"
		put(t, access.Credentials, "s3cret")
		if _ = readable(t, open(t, Config{Location: "https://example.com", Access: access}), "f"); got.Load() != sent {
			t.Errorf("%s was sent the token: %v", target, got.Load())
		}
	}
}

func TestS3ThatIsBusyOrHasArchivedAnObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int64
		a := open(t, Config{Location: "s3+https://example.com/bucket", Access: remotetest.InMemory(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch page, _ := strconv.Atoi(r.FormValue("continuation-token")); {
			case r.URL.Path == "/bucket/cold":
				http.Error(w, `<?xml version="1.0" encoding="UTF-8"?><Error><Code>InvalidObjectState</Code></Error>`, http.StatusForbidden)
			case calls.Add(1)%3 > 0:
				http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
			default:
				_, _ = fmt.Fprintf(w, "<ListBucketResult><Contents><Key>%d</Key></Contents><IsTruncated>%v</IsTruncated><NextContinuationToken>%d</NextContinuationToken></ListBucketResult>", page, page < 19, page+1)
			}
		}))})
		if files, err := list(t, a, "."); err != nil || len(files) != 20 {
			t.Errorf("listed %d of 20 pages: %v", len(files), err)
		}
		says(t, readable(t, a, "cold"), "until it is restored")
	})
}

func TestADoorThatHangsUpWhileItWaitsForTapeIsAskedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		arrival := time.Now().Add(12 * time.Minute)
		check(t, readable(t, open(t, Config{Location: "https://example.com", Access: remotetest.InMemory(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if time.Sleep(min(time.Until(arrival), 5*time.Minute)); time.Now().Before(arrival) {
				panic(http.ErrAbortHandler)
			}
			anyFile(w, r)
		}))}), "f"))
	})
}

func TestBadAccessIsRefusedAtOnce(t *testing.T) {
	dir := t.TempDir()
	put(t, dir+"/junk", "x")
	put(t, dir+"/misspelt", "client_id: a\nclient_secrt: b\n")
	provider := &remotetest.Provider{}
	client := provider.Client(t, "https://example.com/token")
	for want, cfg := range map[string]Config{
		"must hold a proxy":         {Location: "https://example.com", Access: remote.Access{Cert: dir + "/junk"}},
		"holds no PEM certificate":  {Location: "https://example.com", Access: remote.Access{CA: dir}},
		"line 2":                    {Location: "https://example.com", Access: remote.Access{OAuth: dir + "/misspelt"}},
		"line 1: token_url must":    {Location: "https://example.com", Access: remote.Access{OAuth: provider.Client(t, "http://example.com/token")}},
		"not both":                  {Location: "https://example.com", Access: remote.Access{OAuth: client, Credentials: dir + "/junk"}},
		"tokens go only to":         {Location: "http://example.com", Access: remote.Access{OAuth: client}},
		"shown only to an https://": {Location: "http://example.com", Access: remote.Access{Cert: dir + "/junk"}},
		"S3 takes keys":             {Location: "s3+https://example.com/b", Access: remote.Access{OAuth: client}},
		"is a folder":               {Location: dir, Access: remote.Access{OAuth: client}},
	} {
		_, err := Open(cfg)
		says(t, err, want)
	}
}
