package remotetest

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// XRootDForProxies starts a server on which only the certificate /CN=robot may do anything over HTTP. Its Ca is a folder,
// and its Cert has a proxy of that certificate. login is what its own protocol asks for: unix or gsi.
func XRootDForProxies(t testing.TB, login string) Server {
	etc := XRootDFolder(t)
	write := func(name, text string) { check(t, os.WriteFile(etc+"/"+name, []byte(text), 0o644)) }
	write("map", `"/CN=robot" robot`+"\n")
	write("rights", "u robot / a\nu tess / lr\n")
	folder := etc + "/certificates"
	check(t, os.Mkdir(folder, 0o755))
	check(t, os.Symlink("../cert.pem", folder+"/ce275665.0")) // OpenSSL's hash of /CN=localhost
	check(t, os.Symlink("retired.pem", folder+"/0a12b607.0"))
	if login == "gsi" {
		const request = "openssl req -x509 -days 1 -addext subjectAltName=DNS:localhost,IP:127.0.0.1 " // gsi wants a certificate that is no authority's
		sign := exec.Command("sh", "-ec", request+"-newkey rsa:2048 -nodes -subj /CN=localhost -keyout key.pem -out cert.pem\n"+
			request+"-key key.pem -CA cert.pem -CAkey key.pem -subj /O=host/CN=localhost -addext basicConstraints=CA:false -out host.pem")
		sign.Dir = etc
		check(t, sign.Run())
		login += " -cert:" + etc + "/host.pem -key:" + etc + "/key.pem -certdir:" + folder + " -crl:0 -gmapopt:0"
	}
	s := xrootdIn(t, etc, "ofs.authorize\nacc.authdb "+etc+"/rights\nhttp.gridmap "+etc+"/map\nxrootd.seclib libXrdSec.so\nsec.protocol "+login)
	s.Ca, s.Cert = folder, t.TempDir()+"/proxy"
	s.WriteProxy(t, "robot", time.Hour)
	return s
}

// WriteProxy replaces the server's Cert with a proxy as of RFC 3820, laid out as voms-proxy-init leaves it.
func (s Server) WriteProxy(t testing.TB, user string, life time.Duration) {
	top := filepath.Dir(s.Data)
	authority, err := tls.LoadX509KeyPair(top+"/cert.pem", top+"/key.pem")
	check(t, err)
	issue := func(parent *x509.Certificate, signer any, life time.Duration, extensions []pkix.Extension, names ...string) (*x509.Certificate, *rsa.PrivateKey) {
		cert := &x509.Certificate{NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(life), KeyUsage: x509.KeyUsageDigitalSignature, ExtraExtensions: extensions}
		for _, name := range names {
			cert.Subject.ExtraNames = append(cert.Subject.ExtraNames, pkix.AttributeTypeAndValue{Type: asn1.ObjectIdentifier{2, 5, 4, 3}, Value: name})
		}
		key, err := rsa.GenerateKey(rand.Reader, 2048)
		check(t, err)
		der, err := x509.CreateCertificate(rand.Reader, cert, parent, key.Public(), signer)
		check(t, err)
		cert, err = x509.ParseCertificate(der)
		check(t, err)
		return cert, key
	}
	inheritAll, err := asn1.Marshal([][]asn1.ObjectIdentifier{{{1, 3, 6, 1, 5, 5, 7, 21, 1}}})
	check(t, err)
	own, ownKey := issue(authority.Leaf, authority.PrivateKey, 24*time.Hour, nil, user)
	proxy, key := issue(own, ownKey, life, []pkix.Extension{{Id: asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 14}, Critical: true, Value: inheritAll}}, user, "1234")
	block := func(kind string, der []byte) []byte { return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}) }
	check(t, os.WriteFile(s.Cert, slices.Concat(block("CERTIFICATE", proxy.Raw), block("RSA PRIVATE KEY", x509.MarshalPKCS1PrivateKey(key)), block("CERTIFICATE", own.Raw)), 0o600))
}
