package node

import (
	"errors"
	"io"
	"net/http"
	"time"
)

// Unstalled returns r's body, whose reading fails once the caller has sent nothing for limit.
// A caller that is frozen, or whose machine is gone, would otherwise keep what was set aside for it.
func Unstalled(w http.ResponseWriter, r *http.Request, limit time.Duration) io.Reader {
	return unstalled{r.Body, http.NewResponseController(w), limit}
}

type unstalled struct {
	body    io.Reader
	control *http.ResponseController
	limit   time.Duration
}

func (u unstalled) Read(p []byte) (int, error) {
	_ = u.control.SetReadDeadline(time.Now().Add(u.limit)) // without deadlines, the read ends with its connection
	n, err := u.body.Read(p)
	if errors.Is(err, io.EOF) {
		_ = u.control.SetReadDeadline(time.Time{}) // HTTP/1.1 would cancel the request at the deadline
	}
	return n, err
}
