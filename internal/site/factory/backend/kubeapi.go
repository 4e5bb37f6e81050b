package backend

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	"example.org/tess/internal/syntax/textfile"
)

// kubeAPI calls the core API in one namespace. Four calls do not repay the time that the official client takes to build.
type kubeAPI struct {
	client    *http.Client
	base      string
	tokenFile string // is read for each call, since tokens are rotated
}

func newKubeAPI(cfg KubernetesConfig) (*kubeAPI, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: 8}
	if cfg.CAFile != "" {
		pem, err := textfile.Read(cfg.CAFile)
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem) {
			return nil, errors.Join(fmt.Errorf("%s must hold a certificate in PEM", cfg.CAFile), err)
		}
	}
	return &kubeAPI{&http.Client{Transport: transport}, strings.TrimSuffix(cfg.Server, "/") + "/api/v1/namespaces/" + url.PathEscape(cfg.Namespace) + "/", cfg.TokenFile}, nil
}

// A kubeError is an answer of the API server's.
type kubeError struct {
	status  int
	Message string
}

func (e *kubeError) Error() string {
	return fmt.Sprintf("Kubernetes answers %s: %.500s", http.StatusText(e.status), e.Message)
}

// Is tells the answers after which nothing can have been made.
func (e *kubeError) Is(target error) bool {
	if e.status == http.StatusTooManyRequests {
		return target == ErrThrottled
	}
	return target == ErrRefused && e.status/100 == 4 && e.status != http.StatusRequestTimeout && e.status != http.StatusConflict
}

func hasStatus(err error, status int) bool {
	answer, ok := errors.AsType[*kubeError](err)
	return ok && answer.status == status
}

// call sends in and decodes the answer into out. Either may be nil. A PATCH makes the object if need be.
func (k *kubeAPI) call(ctx context.Context, method, path string, in, out any) error {
	token, err := textfile.Read(k.tokenFile)
	var body []byte
	if err == nil && in != nil {
		body, err = json.Marshal(in)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	req, err := http.NewRequestWithContext(ctx, method, k.base+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	req.Header.Set("Content-Type", "application/json")
	if method == http.MethodPatch {
		req.Header.Set("Content-Type", "application/apply-patch+yaml")
		req.URL.RawQuery = "fieldManager=tess&force=true"
	}
	resp, err := k.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode/100 != 2 {
		answer := &kubeError{status: resp.StatusCode}
		_ = json.NewDecoder(io.LimitReader(resp.Body, 1<<20)).Decode(answer) // a proxy's page has no message
		return answer
	}
	return json.NewDecoder(resp.Body).Decode(&out)
}
