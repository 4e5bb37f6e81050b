package datasets

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.org/tess/api"
)

// certified answers every request as the server of this name.
type certified string

func (name certified) RoundTrip(*http.Request) (*http.Response, error) {
	state := &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{Subject: pkix.Name{CommonName: string(name)}}}}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody, TLS: state}, nil
}

func TestNoServerAnswersForTheOriginWhoseAddressItHas(t *testing.T) {
	ls := &lister{Service: &Service{origins: &http.Client{Transport: certified("origin-1")}}, silence: time.Minute}
	_, err := ls.listOrigin(t.Context(), &api.Node{Name: "origin-0", Address: "127.0.0.1:1"}, []string{"data"}, nil, nil)
	if err == nil || !strings.Contains(err.Error(), "the server at its address is origin-1") {
		t.Errorf("got %v", err)
	}
}
