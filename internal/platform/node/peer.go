package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"example.org/tess/api"
	"example.org/tess/internal/platform/auth"
)

// A server shows its token to others, any of which may have been broken into. The token therefore counts only together with the key of
// that server's certificate, which the handshake proves and nobody is shown. Matchmakers need not ask: a control token goes only to them.

type peerKey struct{}

// certificate is what this node shows when it calls another. It has none until it has joined.
func (n *Node) certificate(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
	if c := n.current.Load(); c != nil {
		return &c.certificate, nil
	}
	return new(tls.Certificate), nil
}

func (n *Node) authority() *x509.Certificate {
	root, _ := x509.ParseCertificate(n.invitation.GetCa()) // the dialer has
	return root
}

// askingServers asks callers for a certificate of this grid, so that a browser offers none of its own.
func (n *Node) askingServers(config *tls.Config) *tls.Config {
	if n.Role != api.Role_ROLE_MATCHMAKER {
		config.ClientAuth, config.ClientCAs = tls.RequestClientCert, x509.NewCertPool()
		config.ClientCAs.AddCert(n.authority())
	}
	return config
}

// withPeer notes how to find the certificate of the server that has made a connection. Its dates do not matter, since the token is what lapses.
func (n *Node) withPeer(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, peerKey{}, sync.OnceValue(func() *x509.Certificate {
		if chain := conn.(*tls.Conn).ConnectionState().PeerCertificates; len(chain) > 0 && chain[0].CheckSignatureFrom(n.authority()) == nil {
			return chain[0]
		}
		return nil
	}))
}

// CheckCaller refuses a server's token in a request that another has made, unless that is a matchmaker, which could make any.
// Its error is a Connect error.
func (n *Node) CheckCaller(request context.Context, claims *api.Claims) error {
	if auth.Audiences(claims.GetRole()) == nil {
		return nil
	}
	if find, ok := request.Value(peerKey{}).(func() *x509.Certificate); ok {
		if peer := find(); peer != nil && (peer.Subject.CommonName == claims.GetName() || slices.Contains(peer.DNSNames, auth.ServerName(api.Role_ROLE_MATCHMAKER))) {
			return nil
		}
	}
	return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("the token of %s counts only with its certificate", claims.GetName()))
}

// CheckGranted refuses a cache's request for a file, unless the entry has a capability to read it.
func (n *Node) CheckGranted(entry *api.File) error {
	claims, err := n.Authorize(entry.GetCapability(), auth.Data, api.Role_ROLE_CAPABILITY)
	if err == nil && !bytes.Equal(claims.GetFileDigest(), entry.Digest()) {
		err = errors.New("its capability is for another file")
	}
	if err != nil {
		// It has no class: another reader may share the fetch, and that one's capability may be good.
		return fmt.Errorf("the leader has not granted file %d: %s", entry.GetId(), err.Error())
	}
	return nil
}
