package remotetest

import (
	"encoding/json"
	"fmt"
	"hash/adler32"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
)

// A RucioFile has a replica under /pnfs/RSE/rucio/ at each of its storage elements. Only the one named TAPE is no disk.
type RucioFile struct {
	Name, Content string
	RSEs          []string
	Folders       map[string]string // by storage element: what comes before Name there
}

// Rucio answers four calls of Rucio's REST API as its server does, for the account "tess" and the scope "data".
type Rucio struct {
	Collections map[string][]RucioFile
	// Short is the end of the path of a call whose stream ends cleanly one line early.
	Short atomic.Value
}

// RucioToken is what Rucio gives for any certificate.
const RucioToken = "tess-token"

func (m *Rucio) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	refuse := func(code int, class, message string) {
		w.Header().Set("ExceptionClass", class)
		w.Header().Set("ExceptionMessage", message)
		w.WriteHeader(code)
	}
	if r.URL.Path == "/auth/x509_proxy" && len(r.TLS.PeerCertificates) > 0 && r.Header.Get("X-Rucio-Account") == "tess" {
		w.Header().Set("X-Rucio-Auth-Token", RucioToken)
		return
	} else if r.Header.Get("X-Rucio-Auth-Token") != RucioToken {
		refuse(http.StatusUnauthorized, "CannotAuthenticate", "no valid credentials")
		return
	}
	var asked struct {
		DIDs    []struct{ Scope, Name string }
		RSE     string `json:"rse_expression"`
		Schemes []string
	}
	name, call := strings.TrimPrefix(r.URL.Path[:strings.LastIndex(r.URL.Path, "/")], "/dids/data/"), r.URL.Path[strings.LastIndex(r.URL.Path, "/"):]
	if r.Method == http.MethodPost && r.URL.Path == "/replicas/list" && json.NewDecoder(r.Body).Decode(&asked) == nil {
		name = asked.DIDs[0].Name
	}
	files, found := m.Collections[name]
	out := json.NewEncoder(w)
	switch {
	case !found:
		refuse(http.StatusNotFound, "DataIdentifierNotFound", "no such data identifier")
		return
	case call == "/status" && r.FormValue("dynamic_depth") == "FILE":
		_ = out.Encode(object{"scope": "data", "name": name, "type": "CONTAINER", "open": true, "length": len(files)})
		return
	case call == m.Short.Load():
		files = files[:len(files)-1]
	}
	kind := map[bool]string{false: "DISK", true: "TAPE"}[asked.RSE == "TAPE"]
	for _, f := range files {
		line := object{"scope": "data", "name": f.Name, "bytes": len(f.Content), "md5": nil, "adler32": fmt.Sprintf("%08x", adler32.Checksum([]byte(f.Content)))}
		if pfns := (object{}); call == "/list" {
			if line["pfns"] = pfns; slices.Contains(f.RSEs, asked.RSE) && slices.Contains(asked.Schemes, "root") {
				pfns["davs://door.example.org:443/other/"+f.Name] = object{"rse": asked.RSE, "type": kind}
				pfns["root://door.example.org:1094//pnfs/"+asked.RSE+"/rucio/"+f.Folders[asked.RSE]+f.Name] = object{"rse": asked.RSE, "type": kind}
			}
		}
		_ = out.Encode(line)
	}
}
