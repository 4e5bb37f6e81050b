package matchmaker

import (
	"net/http"
	"runtime"
)

// turnstile lets a crowd of small requests in only as fast as this process gets through its work.
//
// Go has no priorities. Behind thousands of runnable goroutines, one that carries a heartbeat can wait for
// seconds, and the leader is taken for dead. So a request holds one of a few turns while it goes once through the run
// queue: the longer that is, the fewer come in. No turn is held over I/O, so a slow caller delays nobody.
func turnstile(h http.Handler) http.Handler {
	turns := make(chan struct{}, 16)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case turns <- struct{}{}:
			runtime.Gosched()
			<-turns
			h.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	})
}
