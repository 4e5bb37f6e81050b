package gridtest

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"

	"example.org/tess/internal/localgrid"
)

// LossyProxy tunnels to the grid's servers, and cuts connections in place of what a server says, so that requests
// take effect and their replies are lost. accept is called for each connection, and its result after each read from the server.
func (g *Grid) LossyProxy(accept func() (cut func() bool)) (url string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !slices.ContainsFunc(g.Processes(), func(p localgrid.Process) bool { return p.Address == r.Host }) {
			http.Error(w, "not a server of this grid", http.StatusForbidden)
			return
		}
		far, err := net.Dial("tcp", r.Host)
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		defer far.Close()
		near, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return
		}
		defer near.Close()
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(far, near); far.Close() }()
		for cut, buffer := accept(), make([]byte, 32<<10); ; {
			n, err := far.Read(buffer)
			if err != nil || cut() {
				return
			}
			if _, err := near.Write(buffer[:n]); err != nil {
				return
			}
		}
	}))
	g.t.Cleanup(server.Close)
	return server.URL
}
